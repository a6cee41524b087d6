package auth

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Right is a way in which keys may be used. Its value is its name in certificates and flags.
type Right string

// Writing implies reading. The ledger's rights apply only to its calls.
const (
	Read        Right = "read"
	Write       Right = "write"
	LedgerRead  Right = "ledger-read"
	LedgerWrite Right = "ledger-write"
)

// AllRights lists those that a certificate can grant.
var AllRights = []Right{Read, Write, LedgerRead, LedgerWrite}

// Grant is a right to the keys that start with a prefix. For the ledger's rights, those are
// the key groups of accounts, such as east/{00000042}.
type Grant struct {
	Right  Right  `json:"right"`
	Prefix string `json:"prefix"`
}

// Rights is all that a restricted client may do. It never changes.
type Rights struct {
	grants                               []Grant
	read, write, ledgerRead, ledgerWrite *keys.Set
	all                                  *keys.Set
}

// NewRights returns the sum of the grants. With none, it allows nothing.
func NewRights(grants []Grant) *Rights {
	with := func(rights ...Right) *keys.Set {
		var spans []keys.Span
		for _, g := range grants {
			if slices.Contains(rights, g.Right) {
				spans = append(spans, keys.Prefix([]byte(g.Prefix)))
			}
		}
		return keys.NewSet(spans...)
	}
	return &Rights{slices.Clone(grants), with(Read, Write), with(Write), with(LedgerRead, LedgerWrite), with(LedgerWrite), with(AllRights...)}
}

// Keys returns those to which r gives any right.
func (r *Rights) Keys() *keys.Set { return r.all }

// Grants returns what r was made from, or nothing if r is nil.
func (r *Rights) Grants() []Grant {
	if r == nil {
		return nil
	}
	return slices.Clone(r.grants)
}

func (r *Rights) keysWith(right Right) *keys.Set {
	switch right {
	case Read:
		return r.read
	case Write:
		return r.write
	case LedgerRead:
		return r.ledgerRead
	case LedgerWrite:
		return r.ledgerWrite
	}
	return nil
}

func (r *Rights) hasKey(right Right, key []byte) bool {
	_, found := r.keysWith(right).Find(key)
	return found
}

// hasSpan judges a span that has no keys by its start, since the range that has that key still answers.
func (r *Rights) hasSpan(right Right, span keys.Span) bool {
	granted, found := r.keysWith(right).Find(span.Start)
	return found && (!span.Contains(span.Start) || granted.ContainsBefore(span.End))
}

// hasEnd reports whether the grant that has a span's start also has the keys just below its end.
func (r *Rights) hasEnd(right Right, span keys.Span) bool {
	granted, found := r.keysWith(right).Find(span.Start)
	return found && granted.ContainsBefore(span.End)
}

// hasPrefix is hasSpan for the keys that start with prefix, without allocating their span. A
// granted span that has the first of them can end among them only at a key with that prefix.
func (r *Rights) hasPrefix(right Right, prefix []byte) bool {
	granted, found := r.keysWith(right).Find(prefix)
	return found && (len(granted.End) == 0 || !bytes.HasPrefix(granted.End, prefix))
}
