package batch

import "tallybrook.example/leasekeeper/internal/base/keys"

// Record is what is stored under a key. The zero Record is a missing key.
type Record struct {
	Value                       []byte
	CreateRevision, ModRevision int64
	Version                     int64
	// Writer is as in api.Put.
	Writer uint64
}

// Exists reports whether r is a key's record and not its absence.
func (r Record) Exists() bool { return r.Version != 0 }

// Size returns the bytes of key and its value, or 0 if the key is missing.
func (r Record) Size(key []byte) int64 {
	if !r.Exists() {
		return 0
	}
	return int64(len(key) + len(r.Value))
}

// View is one key space at one instant. The memory that it hands out need only
// last until its next call, or the end of the visit.
type View interface {
	Get(key []byte) (Record, error)
	// Scan visits the keys of a non-empty span in order, until visit returns false.
	Scan(span keys.Span, reverse bool, visit func(key []byte, r Record) bool) error
}
