package retired

import (
	"fmt"
	"slices"
	"sort"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

// Fanout is how many pointers a block of pointers has. An index has fewer than that of each level, at about 60 bytes each.
const Fanout = 16

// maxLevel is never reached, since Fanout to that power is more entries than an account can have.
const maxLevel = 12

// Pointer leads to the entries from First to Last.
type Pointer struct {
	First, Last int64
	// Level is 0 for a block of entries. Any other block has pointers of the level below.
	Level int
	Place
}

// Pointers are in the order of their entries, with no gap. Their levels never rise.
type Pointers []Pointer

// Find returns the position of the pointer that leads to an entry, if any does.
func (ps Pointers) Find(seq int64) (int, bool) {
	i := sort.Search(len(ps), func(i int) bool { return ps[i].Last >= seq })
	return i, i < len(ps) && ps[i].First <= seq
}

// Append encodes ps.
func (ps Pointers) Append(b []byte) []byte {
	for _, p := range ps {
		b = wire.Append(wire.Append(wire.Append(wire.Append(b, p.Last-p.First), p.Level), p.Offset), p.Length)
		b = wire.AppendBytes(b, slices.Concat(p.Object[:], p.Key[:]))
	}
	return b
}

func readPointers(r *wire.Reader, first int64) (ps Pointers) {
	for r.More() {
		p := Pointer{First: first}
		wire.Read(r, &p.Last)
		wire.Read(r, &p.Level)
		wire.Read(r, &p.Offset)
		wire.Read(r, &p.Length)
		fixed := r.Bytes()
		if len(fixed) != len(p.Object)+len(p.Key) || min(p.Last, p.Offset, p.Length, int64(p.Level)) < 0 ||
			max(p.Last, p.Offset, first) > 1<<50 || p.Length > MaxBlockBytes || p.Level > maxLevel {
			r.Fail()
			return nil
		}
		copy(p.Key[:], fixed[copy(p.Object[:], fixed):])
		p.Last += first
		ps, first = append(ps, p), p.Last+1
	}
	return ps
}

// Children decodes the block of a pointer whose level is above 0.
func (p Pointer) Children(block []byte) (Pointers, error) {
	r := wire.NewReader(block)
	ps := readPointers(&r, p.First)
	if len(ps) == 0 || ps[len(ps)-1].Last != p.Last || slices.ContainsFunc(ps, func(child Pointer) bool { return child.Level != p.Level-1 }) {
		return nil, fmt.Errorf("%w: it is not a block of pointers to the entries from %d to %d", wire.ErrMalformed, p.First, p.Last)
	}
	return ps, nil
}

// Index has an account's entries from the first up to Last. The zero Index has none.
type Index struct {
	Summary
	Pointers Pointers
}

// Summary has what posts need to know of the retired entries, so that they need not read them.
type Summary struct {
	// Balance and Latest are as in the last of them.
	Balance, Latest int64
	// MovedHash is the fingerprint of those from MovedFirst on, which is 0 if the account's fingerprint has none of them.
	MovedFirst, MovedHash int64
	// Receipts adds up a hash of each one's ID and receipt.
	Receipts uint64
	// Mimics means that one is a plain post whose data starts like a leg's.
	Mimics bool
}

// Last returns the number of the last entry that has been retired, or 0.
func (x *Index) Last() int64 {
	if len(x.Pointers) == 0 {
		return 0
	}
	return x.Pointers[len(x.Pointers)-1].Last
}

// Add stores a block of the next count entries, and any blocks of pointers that it completes.
func (x *Index) Add(block []byte, count int64, store func(content []byte) Place) {
	first := x.Last() + 1
	x.Pointers = append(x.Pointers, Pointer{First: first, Last: first + count - 1, Place: store(block)})
	for n := len(x.Pointers); n >= Fanout && x.Pointers[n-Fanout].Level == x.Pointers[n-1].Level; n = len(x.Pointers) {
		full := x.Pointers[n-Fanout:]
		parent := Pointer{First: full[0].First, Last: x.Last(), Level: full[0].Level + 1, Place: store(full.Append(nil))}
		x.Pointers = append(x.Pointers[:n-Fanout], parent)
	}
}

const indexVersion = 1

// Encode returns the value of the index's key.
func (x *Index) Encode() []byte {
	b := []byte{indexVersion}
	for _, n := range [...]int64{x.Balance, x.Latest, x.MovedFirst, x.MovedHash} {
		b = wire.AppendSigned(b, n)
	}
	return x.Pointers.Append(wire.AppendBool(wire.Append(b, x.Receipts), x.Mimics))
}

// DecodeIndex is the inverse of Encode.
func DecodeIndex(value []byte) (x Index, _ error) {
	if len(value) == 0 || value[0] != indexVersion {
		return Index{}, fmt.Errorf("%w: it is not an index of version %d", wire.ErrMalformed, indexVersion)
	}
	r := wire.NewReader(value[1:])
	x.Balance, x.Latest, x.MovedFirst, x.MovedHash = r.Signed(), r.Signed(), r.Signed(), r.Signed()
	wire.Read(&r, &x.Receipts)
	x.Mimics = r.Bool()
	x.Pointers = readPointers(&r, 1)
	return x, r.Err()
}
