package replica

import (
	"bytes"
	"reflect"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

// endOfLease returns the last state under a lease, in a history that has ten entries under each.
func endOfLease(seq lease.Sequence) *State {
	term := uint64(seq) + 1
	return &State{Head: Position{Index: 10 * term, Term: term}, Lease: lease.Lease{Holder: lease.Holder{Replica: 1, Process: 7}, Term: term, Sequence: seq}}
}

func lineageOf(from, through lease.Sequence) (l Lineage) {
	for seq := from; seq <= through; seq++ {
		l = l.With(endOfLease(seq))
	}
	return l
}

func TestWhatALineageShows(t *testing.T) {
	const now, oldest = 200, 200 - MaxLineage
	full, same := lineageOf(1, now-1), func(*State) {}
	for name, tc := range map[string]struct {
		lineage Lineage
		seq     lease.Sequence
		change  func(*State)
		want    Descent
	}{
		"the end of an earlier lease":       {full, 150, same, Descends},
		"the middle of it":                  {full, 150, func(s *State) { s.Head.Index-- }, Descends},
		"a write past its end":              {full, 150, func(s *State) { s.Head.Index++ }, Diverges},
		"another replica's lease":           {full, 150, func(s *State) { s.Lease.Holder.Replica++ }, Diverges},
		"another process's lease":           {full, 150, func(s *State) { s.Lease.Holder.Process++ }, Diverges},
		"another term's lease":              {full, 150, func(s *State) { s.Lease.Term++ }, Diverges},
		"the present lease":                 {Lineage{}, now, same, Descends},
		"a write past the present one":      {Lineage{}, now, func(s *State) { s.Head.Index++ }, Diverges},
		"a lease that is yet to come":       {full, now + 1, same, Diverges},
		"the oldest that is listed":         {full, oldest, same, Descends},
		"the one before":                    {full, oldest - 1, same, TooOld},
		"the same with no write since":      {full, oldest - 1, func(s *State) { s.Head = endOfLease(now).Head }, Descends},
		"the same with no write at all":     {full, oldest - 1, func(s *State) { s.Head = Position{} }, Descends},
		"before the lineage was begun":      {lineageOf(190, now-1), 189, same, Unrecorded},
		"after it was last kept":            {lineageOf(1, 150), 151, same, Unrecorded},
		"before leases that are not listed": {lineageOf(1, 150).With(endOfLease(now - 1)), 150, same, Unrecorded},
	} {
		earlier := endOfLease(tc.seq)
		tc.change(earlier)
		if got := tc.lineage.Trace(endOfLease(now), earlier); got != tc.want {
			t.Errorf("%s: the descent is %d, not %d", name, got, tc.want)
		}
	}
}

func FuzzAnAnnexLeavesItsDescriptorReadable(f *testing.F) {
	desc := &ranges.Descriptor{ID: 5, Generation: 3}
	f.Add([]byte{})
	f.Add(EncodeAnnexed(desc, []byte("more")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, _, err := DecodeAnnexed(data); d == nil && err == nil {
			t.Error("there is neither a descriptor nor an error")
		}
		encoded := EncodeAnnexed(desc, data)
		if d, annex, err := DecodeAnnexed(encoded); err != nil || d.ID != desc.ID || !bytes.Equal(annex.Rest(), data) {
			t.Errorf("it reads back as %v: %v", d, err)
		}
		// This is how release 0.2 reads it.
		if d, err := DecodeDescriptor(encoded); err != nil || !bytes.Equal(EncodeDescriptor(d), EncodeDescriptor(desc)) {
			t.Errorf("without its annex it reads as %v: %v", d, err)
		}
	})
}

func FuzzReadLineage(f *testing.F) {
	f.Add([]byte{})
	f.Add(lineageOf(1, 3).Append(nil))
	f.Add(lineageOf(1, 2*MaxLineage).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		l := ReadLineage(&r)
		if r.Err() != nil {
			return
		}
		again := wire.NewReader(l.Append(nil))
		if got := ReadLineage(&again); again.Err() != nil || !reflect.DeepEqual(got, l) {
			t.Errorf("%v reads back as %v: %v", l, got, again.Err())
		}
		if got := l.With(endOfLease(4)).Trace(endOfLease(5), endOfLease(4)); got != Descends {
			t.Errorf("the descent from the lease that was just added is %d", got)
		}
	})
}
