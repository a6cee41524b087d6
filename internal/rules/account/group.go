package account

import (
	"errors"

	"tallybrook.example/leasekeeper/api"
)

// Group is an account's key group while one operation has it to itself. Reads see the operation's
// own writes. After an error the caller must drop those.
type Group interface {
	// Get may keep key. The value lasts as long as the operation.
	Get(key []byte) (Stored, error)
	// Put may keep key and value.
	Put(key, value []byte, writer uint64) error
	// Delete may keep key.
	Delete(key []byte) error
	// HasAny reports whether there is a key from start up to end.
	HasAny(start, end []byte) (bool, error)
	// Room returns an empty slice of the given capacity, which lasts as long as the operation.
	Room(capacity int) []byte
}

// Stored is what a key has. It is zero if the key is missing.
type Stored struct {
	Exists bool
	Value  []byte
	// Writer is as in api.Put.
	Writer uint64
}

// ErrNotNumbers means that a head holds something else, as it does while its account is suspended.
var ErrNotNumbers = errors.New("the account's head does not hold the ledger's numbers")

// accountKeys builds the keys of one account.
type accountKeys struct {
	Group
	// stem is REGION/{NNNNNNNN.
	stem []byte
}

func keysOf(g Group, op *api.LedgerOp) accountKeys {
	return accountKeys{g, op.Account[:len(op.Account)-len("}")]}
}

// key returns the key that has the given name, with room for more bytes.
func (k accountKeys) key(name string, more int) []byte {
	return append(append(k.Room(len(k.stem)+len(name)+more), k.stem...), name...)
}

func (k accountKeys) withID(place string, id []byte) []byte {
	return append(k.key(place, len(id)), id...)
}

func (k accountKeys) numbered(place string, n int64, width, more int) []byte {
	return AppendPadded(k.key(place, maxNumberBytes+more), n, width)
}

// counters reads a key that holds so many numbers, which stay 0 if it is missing. It reports false if the key holds anything else.
func (k accountKeys) counters(name string, into []int64) (ok bool, _ error) {
	found, err := k.Get(k.key(name, 0))
	return !found.Exists || parseCounters(found.Value, into), err
}

func (k accountKeys) putCounters(key []byte, counters ...int64) error {
	return k.Put(key, appendCounters(k.Room(len(counters)*maxNumberBytes), counters...), 0)
}

// Balance returns the sum of the entries of op's account.
func Balance(g Group, op *api.LedgerOp) (int64, error) {
	k := keysOf(g, op)
	found, err := k.Get(k.key(HeadKey, 0))
	var head [HeadFields]int64
	// Format 1 had only the balance there.
	if err == nil && found.Exists && !parseCounters(found.Value, head[:]) && !parseCounters(found.Value, head[:1]) {
		return 0, ErrNotNumbers
	}
	return head[BalanceField], err
}

// EntrySpan appends to buf the bounds of the keys that op, which reads entries, asks for.
func EntrySpan(buf []byte, op *api.LedgerOp) (start, end []byte) {
	stem, read := op.Account[:len(op.Account)-len("}")], op.GetEntries()
	start = AppendPadded(append(append(buf, stem...), Entries...), read.First, SeqDigits)
	end = AppendPadded(append(append(start[len(start):], stem...), Entries...), read.Last+1, SeqDigits)
	return start[:len(start):len(start)], end
}
