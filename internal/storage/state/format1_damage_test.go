package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func (s *shop) replay(i int, req *api.Request) {
	data, err := req.MarshalVT()
	must(s.t, errors.Join(err, s.w.ForceReplay(data, s.states[i]), s.w.Commit()))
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
	must(c.t, errors.Join(err, c.w.ForceReplay(data, c.st), c.w.Commit()))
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

func TestPastItsLimitAFailedOldEntryLosesOnlyItsOwnGroup(t *testing.T) {
	c := upgraded(t, loseOwnKey)[0]
	c.w.targetsLost = maxTargetsLost
	c.replay(request(nil, add(groupKey(0), 1), put("g}over", "")))
	var wrong error
	if c.lost(groupKey(1)) {
		wrong = errors.New("a sound key of the same group is lost")
	}
	known.Limit(t, "damaged-first-release-loses-more", wrong)
	if c.lost("h") {
		t.Errorf("a key of another group is lost: %v", c.Losses())
	}
}

// replayUntilStopped returns the rest of the log, from the entry before which c has stopped.
func (c copyOf) replayUntilStopped(log [][]byte) ([][]byte, *UnreadableError) {
	for i, request := range log {
		at := *c.st
		at.Applied.Index++
		err := c.w.Replay(request, &at)
		if why, stopped := errors.AsType[*UnreadableError](err); stopped {
			return log[i:], why
		}
		must(c.t, errors.Join(err, c.w.Commit()))
		*c.st = at
	}
	return nil, nil
}

// dryRun evaluates the requests as the next entries of c's log.
func (c copyOf) dryRun(log [][]byte) *DryRun {
	var entries []OldEntry
	for i, request := range log {
		at := *c.st
		at.Applied.Index += uint64(i + 1)
		entries = append(entries, OldEntry{request, &at})
	}
	run, err := c.w.DryRun(entries)
	must(c.t, err)
	return run
}

func TestAStoppedReplicaLendsWhatASoundOneWouldStoreAndChangesNothing(t *testing.T) {
	first := request(id(now, 10), add(groupKey(1), 1), put("g}new", "x"))
	log := encoded(t, first, request(id(now, 11), add(groupKey(1), 5)), first)
	copies := upgraded(t, func(copyOf, int) {})
	lender, sound := copies[0], copies[1]
	before := lender.dump(dataPrefix)
	if _, why := sound.replayUntilStopped(log); why != nil {
		t.Fatal(why)
	}
	snap := sound.Snapshot(*sound.st, 0)
	defer snap.Close()
	// The request IDs come first, and then the keys.
	for want := (Piece{}); !want.Last(); {
		got, err := lender.dryRun(log).Piece(sound.st, want.Next)
		must(t, err)
		want, err = snap.Piece(want.Next)
		if must(t, err); !slices.Equal(got.Encode(), want.Encode()) {
			t.Fatalf("it lent %q, want %q", got.Encode(), want.Encode())
		}
	}
	if after := lender.dump(dataPrefix); !maps.Equal(before, after) {
		t.Errorf("the lender had %q, and now has %q", before, after)
	}
}

func encoded(t *testing.T, requests ...*api.Request) (log [][]byte) {
	for _, req := range requests {
		data, err := req.MarshalVT()
		must(t, err)
		log = append(log, data)
	}
	return log
}

func TestAReplicaThatBorrowsEndsUpAsASoundOneDoes(t *testing.T) {
	var requests []*api.Request
	for k := range 5 {
		requests = append(requests, request(id(now, 10+k), add(groupKey(k), 1), add("g}total", 1)))
	}
	// The last is a repeat of a request from before the crash.
	requests = append(requests, request(id(now, 3), put(groupKey(3), "repeated")))
	log := encoded(t, requests...)
	for name, harm := range map[string]func(copyOf, int){
		"it has lost a key":  loseOwnKey,
		"it has a bad value": func(c copyOf, i int) { c.rot(groupKey(i)) },
		"it has lost every ID": func(c copyOf, i int) {
			if i == 0 {
				loseOwnKey(c, i)
				return
			}
			must(t, c.db.DeleteRange([]byte{idPrefix}, []byte{idPrefix + 1}, pebble.NoSync))
			c.commits.Add(1)
			must(t, c.losses.add(owed(prefixExtent(idPrefix))...))
		},
	} {
		copies, sound := upgraded(t, harm), upgraded(t, func(copyOf, int) {})[0]
		lender, furthest := copies[0], copies[4]
		if _, why := sound.replayUntilStopped(log); why != nil {
			t.Fatal(why)
		}
		for rest, why := furthest.replayUntilStopped(log); why != nil; rest, why = furthest.replayUntilStopped(rest) {
			if why.Need.From == nil {
				continue // The bad value has only now been listed.
			}
			piece, err := lender.dryRun(log[:len(log)-len(rest)]).Lend(lender.st.Desc, why.Need)
			must(t, err)
			if taken, err := furthest.w.Borrow(why.Need, piece); !taken || err != nil {
				t.Fatalf("%s: borrowing %q gave %v and %v", name, why.Need, piece, err)
			}
		}
		if got, want := furthest.dump(dataPrefix), sound.dump(dataPrefix); !maps.Equal(got, want) {
			t.Errorf("%s: it has %q, want %q", name, got, want)
		}
	}
}

func TestALoanEndsBeforeAnyRecordThatMayBeWrong(t *testing.T) {
	stored := func(i int) []byte { return dataKey(nil, api.Space_SPACE_USER, []byte(groupKey(i))) }
	need := Need{stored(1), stored(4)}
	for name, c := range map[string]struct {
		lost    int
		between []*api.Request
		// through is the key before which the loan ends.
		through int
	}{
		"nothing is in between":               {lost: 0, through: 4},
		"an entry only reads a key":           {between: []*api.Request{request(nil, get(groupKey(2)), put("g}other", ""))}, through: 4},
		"an entry changes a key":              {between: []*api.Request{request(nil, add(groupKey(1), 1))}, through: 4},
		"a later key depends on a lost one":   {between: []*api.Request{request(nil, add(groupKey(0), 1), add(groupKey(3), 1))}, through: 3},
		"the first key depends on a lost one": {between: []*api.Request{request(nil, add(groupKey(0), 1), add(groupKey(1), 1))}, through: 1},
		"a key depends on a lost one through another": {through: 2, between: []*api.Request{
			request(nil, add(groupKey(0), 1), add("g}other", 1)), request(nil, add("g}other", 1), add(groupKey(2), 1)),
		}},
		"the lender has lost a key": {lost: 2, through: 2},
	} {
		copies := upgraded(t, loseOwnKey)
		piece, err := copies[c.lost].dryRun(encoded(t, c.between...)).Lend(copies[0].st.Desc, need)
		if must(t, err); piece.Empty() != (c.through == 1) || !piece.Empty() && string(piece.Next) != string(stored(c.through)) {
			t.Errorf("when %s, the loan is from %q to %q", name, piece.From, piece.Next)
		}
		if taken, err := copies[1].w.Borrow(Need{stored(1), stored(2)}, piece); taken != (c.through == 2) || err != nil {
			t.Errorf("when %s, a replica that needs one key took the loan: %v, %v", name, taken, err)
		}
	}
}
