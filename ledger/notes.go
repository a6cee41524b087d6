package ledger

import (
	"context"
	"errors"
	"strings"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A note is something other than a first answer that an account must remember for good, such as the end of a hold. It is
// stored like a refused post, which also uses up an ID and makes no entry. So archiving and the checks after a recovery
// cover it, in releases 0.2 and 0.3 too. Unlike a decline, a note goes back with its account in a recovery: see confirmed.

// notePrefix starts the ID of every note, and may start no post's. Holds had the first notes.
const notePrefix = account.NotePrefix

func isNote(id string) bool { return strings.HasPrefix(id, notePrefix) }

// note returns the operations that store a new note of one word.
func (k keys) note(id, word string) []client.Op {
	return []client.Op{client.Put(k.id(liveIDs, id), declined.record(account.DigestOf(0, []byte(word)))), client.Add(k.of(refusedKey), 1)}
}

// readNote returns which of words a note has, or nothing if m has no such note.
func readNote[Word ~string](ctx context.Context, l *Ledger, m Merchant, id string, words ...Word) (Word, error) {
	record, err := l.history(m).recordOfID(ctx, id)
	if errors.Is(err, ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	for _, word := range words {
		if record.content == account.DigestOf(0, []byte(word)) {
			return word, nil
		}
	}
	return "", m.damaged("the record of %q cannot be read", id)
}
