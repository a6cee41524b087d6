package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func (s *shop) replay(i int, req *api.Request) {
	data, err := req.MarshalVT()
	must(s.t, errors.Join(err, s.w.Replay(data, s.states[i]), s.w.Commit()))
}

func (s *shop) stores(key string) bool {
	return s.dump(dataPrefix)[string(dataKey(nil, api.Space_SPACE_USER, []byte(key)))] != ""
}

// givesIDs reports whether a salvage would take the range's request IDs from this copy.
func (s *shop) givesIDs(i int) bool {
	snap := s.Snapshot(*s.states[i], 7)
	defer snap.Close()
	p, err := snap.Piece(nil)
	must(s.t, err)
	return len(p.Next) > 0 && p.Next[0] == dataPrefix
}

// An entry of format 1 is evaluated by each replica, so one that cannot read must not stop the rest.
func TestOldEntryOverABadBlockCostsOnlyItsGroup(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.spoil(3)
	for serial, i := range []int{3, 3, 6} {
		s.replay(i, request(id(clock.Wall(1e18), serial), put(shopKey(i), s.values[i]), put(merchant(10*i)+"/new", "")))
		s.awaitMended()
	}
	s.expectLost(s.node, 3)
	if !s.lost(merchant(30)+"/new") || s.givesIDs(3) {
		t.Errorf("the key and the ID that the entry could not write are not lost: %v", s.Losses())
	}
	if !s.stores(merchant(60)+"/new") || !s.givesIDs(6) {
		t.Errorf("range 7 should be written, and whole: %v", s.Losses())
	}
}

func TestOldEntryBesideALostKeyLosesNothingMore(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	must(t, s.NoteLost(api.Space_SPACE_USER, keys.Span{Start: []byte(shopKey(3)), End: keys.Next([]byte(shopKey(3)))}))
	beside := merchant(30) + "/new"
	s.replay(3, request(id(clock.Wall(1e18), 1), put(beside, "")))
	if !s.stores(beside) || s.lost(beside) || !s.givesIDs(3) {
		t.Fatalf("the entry read no lost key, and the losses are %v", s.Losses())
	}
	s.replay(3, request(nil, add(shopKey(3), 1), put(beside, "")))
	if !s.lost(beside) || s.lost(merchant(31)) {
		t.Errorf("an entry that read the lost key should cost its group alone: %v", s.Losses())
	}
}

// If every replica did this for another key, the group would be sound on none.
func TestOldEntryOverALostKeyKeepsTheRestOfItsGroup(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	bad := []byte(merchant(30) + "/bad")
	must(t, s.NoteLost(api.Space_SPACE_USER, keys.Span{Start: bad, End: keys.Next(bad)}))
	s.replay(3, request(id(clock.Wall(1e18), 1), put(string(bad), "")))
	var err error
	if s.lost(shopKey(3)) {
		err = errors.New("a key that the entry does not name is lost")
	}
	known.Failure(t, "damage-in-a-crashed-upgrade", err)
}
