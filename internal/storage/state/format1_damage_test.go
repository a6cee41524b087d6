package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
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
func TestOldEntryOverABadBlockCostsOnlyItsKeys(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	s.spoil(3)
	for serial, i := range []int{3, 3, 6} {
		s.replay(i, request(id(now, serial), put(shopKey(i), s.values[i]), put(merchant(10*i)+"/new", "")))
		s.awaitMended()
	}
	s.expectLost(s.node, 3)
	if !s.lost(merchant(30)+"/new") || !s.givesIDs(3) {
		t.Errorf("range 4 should have lost the key that the entry could not write, and no IDs: %v", s.Losses())
	}
	if !s.stores(merchant(60)+"/new") || !s.givesIDs(6) {
		t.Errorf("range 7 should be written, and whole: %v", s.Losses())
	}
}

func TestOldEntryBesideALostKeyLosesNothingMore(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	must(t, s.NoteLost(api.Space_SPACE_USER, keys.Span{Start: []byte(shopKey(3)), End: keys.Next([]byte(shopKey(3)))}))
	beside := merchant(30) + "/new"
	s.replay(3, request(id(now, 1), put(beside, "")))
	if !s.stores(beside) || s.lost(beside) || !s.givesIDs(3) {
		t.Fatalf("the entry read no lost key, and the losses are %v", s.Losses())
	}
	s.replay(3, request(nil, add(shopKey(3), 1), put(beside, "")))
	if !s.lost(beside) || s.lost(merchant(31)) {
		t.Errorf("an entry that read the lost key should cost its own keys alone: %v", s.Losses())
	}
}

// upgraded returns five replicas with the keys g}0 to g}4, each of which has been harmed and has then replayed the log.
func upgraded(t *testing.T, harm func(c copyOf, i int), log ...*api.Request) (copies []copyOf) {
	for i := range 5 {
		n := newNode(t)
		c := copyOf{n, n.create(1, "", "")}
		for k := range 5 {
			c.replay(request(id(now, k), put(groupKey(k), "1")))
		}
		harm(c, i)
		for _, req := range log {
			c.replay(req)
		}
		copies = append(copies, c)
	}
	return copies
}

func groupKey(i int) string { return fmt.Sprint("g}", i) }

func loseOwnKey(c copyOf, i int) { c.lose(groupKey(i)) }

func (c copyOf) replay(req *api.Request) {
	c.st.Applied.Index++
	data, err := req.MarshalVT()
	must(c.t, errors.Join(err, c.w.Replay(data, c.st), c.w.Commit()))
}

func TestAGroupIsSalvagedThoughEachReplicaFailedAnOldEntry(t *testing.T) {
	var log []*api.Request
	for k := range 5 {
		log = append(log, request(id(now, 10+k), add(groupKey(k), 1)))
	}
	for name, harm := range map[string]func(copyOf, int){
		"each has lost a key": loseOwnKey,
		"each has lost a request ID": func(c copyOf, i int) {
			lost := idKey(nil, api.Space_SPACE_USER, []byte("g}"), log[i].Id)
			must(t, c.losses.add(owed(extent{lost, keys.Next(lost)})...))
		},
	} {
		copies := upgraded(t, harm, slices.Concat(log, log)...)
		mended := copies[0]
		if !mended.salvage(copies...) {
			t.Errorf("%s: the range is stranded", name)
			continue
		}
		for k, retry := range log {
			resp := mended.write(mended.st, retry)
			if got := mended.value(mended.st, groupKey(k)); got != "2" || resp.Error != nil && resp.Error.Code != api.Code_CODE_ID_TOO_OLD {
				t.Errorf("%s: after a retry that gave %v, key %d is %s", name, resp, k, got)
			}
		}
	}
}

// The first attempt's ID must be on record, or the repeat would run where the others skip it.
func TestARepeatOfAFailedOldEntryIsSkipped(t *testing.T) {
	c := upgraded(t, loseOwnKey, request(id(now, 10), add(groupKey(0), 1)), request(id(now, 10), add(groupKey(1), 1)))[0]
	if record := c.dump(dataPrefix)[string(dataKey(nil, 0, []byte(groupKey(1))))]; !strings.HasSuffix(record, "1") || c.lost(groupKey(1)) {
		t.Errorf("the key has %q, and the losses are %v", record, c.Losses())
	}
}

func TestOldEntriesListWholeGroupsOnceTheyHaveListedManyKeys(t *testing.T) {
	c := upgraded(t, loseOwnKey)[0]
	c.w.targetsLost = maxTargetsLost - 1
	for _, key := range []string{"g}fits", "g}over"} {
		c.replay(request(nil, add(groupKey(0), 1), put(key, "")))
		if !c.lost(key) || c.lost(groupKey(1)) != (key == "g}over") || c.lost("h") {
			t.Errorf("after a put of %s, the losses are %v", key, c.Losses())
		}
	}
}

func TestAKeyIsSalvagedThoughEachReplicaFailedAnOldEntryThatWritesIt(t *testing.T) {
	var log []*api.Request
	for k := range 5 {
		log = append(log, request(id(now, 10+k), add(groupKey(k), 1), add("g}total", 1)))
	}
	var err error
	if copies := upgraded(t, loseOwnKey, log...); !copies[0].salvage(copies...) {
		err = errors.New("no replica has the total")
	}
	known.Failure(t, "damage-in-a-crashed-upgrade", err)
}
