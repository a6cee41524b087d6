package state

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// leavePart stores the record of a part, without counting it.
func (n *node) leavePart(group string) (key string) {
	var r reader
	record := &txn.Record{Standing: txn.Committed, Group: []byte(group)}
	r.savePart(api.Space_SPACE_USER, record)
	n.w.Store(r.effects)
	must(n.t, n.w.Commit())
	return string(new(reader).partKey(api.Space_SPACE_USER, record))
}

// behindBadBlock returns a node on which a bad block of another range's request IDs comes before a part
// of the range st. Nothing mends the block until the test scrubs.
func behindBadBlock(t *testing.T) (_ *node, st *replica.State, part string) {
	n := newNode(t)
	st = n.create(2, "m", "z")
	for i := range 4 {
		n.w.set(idKey(nil, api.Space_SPACE_USER, []byte("b"), id(now, i)), []byte(noise(blockBytes)))
	}
	part = n.leavePart("n")
	must(t, n.Flush())
	n = n.crashed()
	n.bad.stopWatching()
	for _, path := range n.files(tableSuffix) {
		if len(contents(t, n.fs, path)) > blockBytes {
			flip(t, n.fs, path, 2000, 1)
		}
	}
	return n, st, part
}

func TestASnapshotThatMeetsDamageReplacesEverythingOrNothing(t *testing.T) {
	sender := newNode(t)
	snapshot := sender.snapshot(sender.create(2, "m", "z"))
	n, _, part := behindBadBlock(t)
	if _, err := n.install(snapshot); !errors.Is(err, ErrNotInstalled) {
		t.Errorf("while damage hid what the range had, the install gave %v", err)
	}
	n.scrub()
	_, err := n.install(snapshot)
	if _, left := n.dump(idPrefix)[part]; err != nil || left {
		t.Errorf("once the block was mended the install gave %v, and left the part: %v", err, left)
	}
}

func TestDamageHidesNoPartFromAClear(t *testing.T) {
	n, st, part := behindBadBlock(t)
	n.w.Clear(st.Desc.Space, st.Desc.Span)
	must(t, n.w.Commit())
	if n.scrub() != 1 {
		t.Fatal("no block was bad")
	}
	if _, left := n.dump(idPrefix)[part]; left {
		t.Error("the part was left")
	}
}

func TestAPartThatItsRangeDoesNotCountIsNoticed(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "a", "z")
	sum := func() Sum {
		snap := n.Snapshot(*st, 7)
		defer snap.Close()
		sum, err := snap.Sum()
		must(t, err)
		return sum
	}
	sound := sum()
	if n.leavePart("b"); sum() == sound {
		t.Error("the checksum is that of a replica without the part")
	}
	n.leavePart("c")
	for counted, damaged := range map[int]bool{1: true, 2: false, 3: false} {
		st.Parts = counted
		if _, err := n.NewEvaluator(st).Parts(); IsDamage(err) != damaged {
			t.Errorf("a holder that counts %d parts and finds 2 got %v", counted, err)
		}
	}
}
