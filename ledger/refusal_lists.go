package ledger

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"hash/maphash"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// In the archive, a refusal of a lost history looks like any other, and can make up the count for one that
// is missing. So the refused IDs are listed before they leave the group. Each list names the one before it,
// and the group names the last. A list of a lost history is not in that chain, whenever it arrives.

// idsPerList bounds a list at 52 KB, and the reads that its check has in flight.
const idsPerList = 200

// listName is the group's revision and a part's number, or empty before the first list. No two lists
// have one name, in any history, and names rise along a chain.
type listName string

const partDigits = 3 // For roundIDs / idsPerList.

func nameList(revision int64, part int) listName {
	return listName(account.AppendPadded(append(account.AppendPadded(nil, revision, stampDigits), '.'), int64(part), partDigits))
}

// lastList reads the result of getting listedKey.
func lastList(found *client.OpResult) listName {
	if len(found.Kvs) == 0 {
		return ""
	}
	return listName(found.Kvs[0].Value)
}

// unlisted has refused IDs that the chain is not known to reach.
type unlisted struct {
	// fresh ones have never been archived, so only lists named from since on can have them.
	fresh idSet
	since listName
	// returned ones have a copy in the archive, and may be in any list.
	returned idSet
}

type idSet map[string]bool

// refusedAmong must come before the records are copied. A wrong guess that one is fresh only lists it twice.
func (v move) refusedAmong(ctx context.Context, records []*client.KeyValue) (unlisted, error) {
	k, oldest := v.m.keys(), int64(math.MaxInt64)
	u := unlisted{fresh: idSet{}, returned: idSet{}}
	for _, kv := range records {
		if v.m.isRefusal(kv) {
			u.fresh[k.nameIn(liveIDs, kv.Key)], oldest = true, min(oldest, kv.ModRevision)
		}
	}
	u.since = nameList(oldest, 0)
	if v.asOf == 0 {
		return u, nil // Records return to the group only after a recovery: see confirmed.
	}
	var mu sync.Mutex
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(idsPerList)
	for _, id := range slices.Collect(maps.Keys(u.fresh)) {
		looks.Go(func() error {
			result, err := v.get(ctx, k.id(archiveIDs, id))
			if err == nil && len(result.Ops[0].Kvs) > 0 {
				mu.Lock()
				defer mu.Unlock()
				delete(u.fresh, id)
				u.returned[id] = true
			}
			return err
		})
	}
	return u, looks.Wait()
}

// dropListed takes from ids those that the chain has from last back to since.
func (v move) dropListed(ctx context.Context, ids idSet, last, since listName) error {
	if len(ids) == 0 {
		return nil
	}
	for list, err := range v.chain(ctx, v.m, last, since) {
		if isDamage(err) {
			break // That is for a check to report. The IDs that are left get a new list.
		} else if err != nil {
			return err
		}
		for _, id := range list {
			delete(ids, id)
		}
		if len(ids) == 0 {
			break
		}
	}
	return nil
}

// listRefusals returns once the chain has each of u. That holds for the history in which the round
// began, which is the only one in which its purges apply.
func (v move) listRefusals(ctx context.Context, u unlisted) error {
	for len(u.fresh)+len(u.returned) > 0 {
		found, err := v.get(ctx, v.m.keys().of(listedKey))
		if err != nil {
			return err
		}
		last := lastList(found.Ops[0])
		if err := cmp.Or(v.dropListed(ctx, u.fresh, last, u.since), v.dropListed(ctx, u.returned, last, "")); err != nil {
			return err
		}
		ids := slices.AppendSeq(slices.Sorted(maps.Keys(u.fresh)), maps.Keys(u.returned))
		if len(ids) == 0 {
			break
		}
		// An attempt fails only if another archiver's has succeeded.
		if linked, err := v.linkLists(ctx, ids, last); linked || err != nil {
			return err
		}
	}
	return nil
}

// linkLists adds lists of ids to the chain, if that still ends with last.
func (v move) linkLists(ctx context.Context, ids []string, last listName) (bool, error) {
	k := v.m.keys()
	unchanged := client.Missing(k.of(listedKey))
	if last != "" {
		unchanged = client.Value(k.of(listedKey), client.Equal, []byte(last))
	}
	revision, err := v.touch(ctx)
	if err != nil {
		return false, err
	}
	var lists []*client.KeyValue
	for chunk := range slices.Chunk(ids, idsPerList) {
		value := []byte(last)
		for _, id := range chunk {
			value = hex.AppendEncode(append(value, ' '), []byte(id))
		}
		last = nameList(revision, len(lists))
		lists = append(lists, &client.KeyValue{Key: []byte(k.list(last)), Value: value})
	}
	copies := copyKeys{}
	if err := v.copyAll(ctx, lists, func(kv *client.KeyValue) string { return string(kv.Key) }, copies); err != nil {
		return false, err
	}
	if err := v.stillHave(ctx, copies); err != nil {
		return false, err
	}
	results, err := v.purge(ctx, revision, client.Nested(client.Batch{
		If: []client.Condition{unchanged}, Then: []client.Op{client.Put(k.of(listedKey), []byte(last))},
	}))
	if err != nil || results[0].Batch.Succeeded {
		return err == nil, err
	}
	// Only a refused link shows that the chain will never reach these. After an error it may.
	_, err = v.kv.DeleteRange(ctx, client.Span{Start: string(lists[0].Key), End: k.list(last) + "\x00"})
	return false, err
}

func (k keys) list(name listName) string { return k.of(refusalLists) + string(name) }

// chain yields the IDs of each list from next back, as far as the names are from since on.
// It ends after an error, which is damage if a list is missing.
func (l *Ledger) chain(ctx context.Context, m Merchant, next, since listName) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		k, ended := m.keys(), func() bool { return next == "" || next < since }
		if ended() {
			return
		}
		for kv, err := range l.kv.All(ctx, client.Span{Start: k.list(since), End: k.list(next) + "\x00"}, client.ScanOptions{Reverse: true}) {
			var ids []string
			if err == nil {
				if string(kv.Key) != k.list(next) {
					continue
				}
				next, ids, err = m.parseList(kv)
			}
			if !yield(ids, err) || err != nil || ended() {
				return
			}
		}
		yield(nil, m.damaged("%q is missing, so the declines that it lists may be too", k.list(next)))
	}
}

func (m Merchant) parseList(kv *client.KeyValue) (previous listName, ids []string, _ error) {
	words := strings.Split(string(kv.Value), " ")
	for _, word := range words[1:] {
		id, err := hex.DecodeString(word)
		if err != nil {
			return "", nil, m.damaged("%q is not a list of IDs", kv.Key)
		}
		ids = append(ids, string(id))
	}
	return listName(words[0]), ids, nil
}

// findListed returns ErrNotFound unless the chain from last back has id, as it does if that has left the group.
func (l *Ledger) findListed(ctx context.Context, m Merchant, last listName, id string) error {
	for ids, err := range l.chain(ctx, m, last, "") {
		if err != nil || slices.Contains(ids, id) {
			return err
		}
	}
	return ErrNotFound
}

// listedNotes has the hashes of the notes' IDs in the chain from last back, in order.
type listedNotes struct {
	last   listName
	hashes []uint64
}

func (l *Ledger) listedNotes(ctx context.Context, m Merchant) (*listedNotes, error) {
	found, err := l.get(ctx, m.keys().of(listedKey))
	if err != nil {
		return nil, err
	}
	notes := &listedNotes{last: lastList(found.Ops[0])}
	for ids, err := range l.chain(ctx, m, notes.last, "") {
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			if isNote(id) {
				notes.hashes = append(notes.hashes, maphash.String(hashSeed, id))
			}
		}
	}
	slices.Sort(notes.hashes)
	return notes, nil
}

// lacks reports whether id is that of a note which is surely not listed. A nil n is sure of nothing.
func (n *listedNotes) lacks(id string) bool {
	if n == nil || !isNote(id) {
		return false
	}
	_, found := slices.BinarySearch(n.hashes, maphash.String(hashSeed, id))
	return !found
}

// checkLists checks that the chain from last back is whole, and that each ID in it is still refused. It shows visit each ID.
func (l *Ledger) checkLists(ctx context.Context, m Merchant, last listName, visit func(id string)) error {
	for ids, err := range l.chain(ctx, m, last, "") {
		var checks errgroup.Group
		for _, id := range ids {
			visit(id)
			checks.Go(func() error { return l.checkRefused(ctx, m, id) })
		}
		if err := cmp.Or(err, checks.Wait()); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) checkRefused(ctx context.Context, m Merchant, id string) error {
	r, err := l.idRecord(ctx, m, id)
	if errors.Is(err, ErrNotFound) || err == nil && r.refusal == "" {
		return m.damaged("the record that ID %q was declined is missing", id)
	}
	return err
}
