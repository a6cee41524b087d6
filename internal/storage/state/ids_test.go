package state

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestRetryGetsTheFirstResponse(t *testing.T) {
	skipped := request(id(now, 1), add("g}n", 1))
	skipped.Batch.Conditions = []*api.Condition{{Key: []byte("g}n"), Number: 1}}
	for name, c := range map[string]struct {
		req  *api.Request
		want string
	}{
		"applied":       {request(id(now, 1), add("g}n", 1)), "11"},
		"undone":        {request(id(now, 1), put("g}other", ""), add("g}n", -1)), "10"},
		"wrote nothing": {skipped, "10"},
	} {
		n := newNode(t)
		st := n.create(1, "", "")
		first := n.apply(st, c.req)
		n.apply(st, request(id(now, 2), add("g}n", 10)))
		uncommitted := n.write(st, c.req)
		st = n.split(st, "g}", 2)
		if afterSplit := n.write(st, c.req); !proto.Equal(first, uncommitted) || !proto.Equal(first, afterSplit) {
			t.Errorf("%s: got %v, then %v, then %v", name, first, uncommitted, afterSplit)
		}
		if got := n.value(st, "g}n"); got != c.want || n.value(st, "g}other") != "" {
			t.Errorf("%s: n = %q, want %q and no other key", name, got, c.want)
		}
	}
}

func TestRetryIsKnownHoweverTheIDWasStored(t *testing.T) {
	bucketEnd := clock.Wall(0).Add(time.Duration(firstBucket(now)+1) << bucketBits * time.Millisecond)
	for _, at := range []clock.Wall{now, bucketEnd.Add(-time.Millisecond), bucketEnd} {
		n, req := newNode(t), request(id(at, 1), add("k", 1))
		st := n.create(1, "", "")
		first := n.write(st, req)
		must(t, n.Flush())
		joined := newNode(t)
		_, err := joined.install(n.snapshot(st))
		must(t, err)
		for name, n := range map[string]*node{"a restart": n.crashed(), "a snapshot": joined} {
			if again := n.write(new(*st), req); !proto.Equal(again, first) {
				t.Errorf("after %s, an ID from %v got %v, want %v", name, at, again, first)
			}
		}
	}
}

func TestANewIDIsNotLookedUp(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	for i := range 1000 {
		req := request(id(now.Add(time.Duration(i)*time.Millisecond), i), add("k", 1))
		if n.horizon.mayHave(idKey(nil, 0, []byte("k"), req.Id)) {
			t.Fatalf("ID %d was", i)
		}
		n.apply(st, req)
	}
}

func TestFollowerRemembersWhatItDidNotAnswer(t *testing.T) {
	holder, follower := newNode(t), newNode(t)
	st, followed := holder.create(1, "", ""), follower.create(1, "", "")
	reqs := []*api.Request{request(id(now, 1), add("k", 5), get("k")), request(id(now, 2), add("k", -9)), request(id(now, 3), add("k", 1))}
	evaluator := holder.NewEvaluator(st)
	var answers []*api.Response
	for _, req := range reqs {
		shape, _ := shapeFor(req, st.Desc)
		out, err := evaluator.Evaluate(req, shape, now)
		must(t, err)
		follower.w.Store(out.Command.Data)
		followed.Revision, answers = out.Command.Revision, append(answers, out.Response)
	}
	must(t, follower.w.Commit())
	for i, req := range reqs {
		if got := follower.write(followed, req); !proto.Equal(got, answers[i]) {
			t.Errorf("got %v, want %v", got, answers[i])
		}
	}
	if got := follower.value(followed, "k"); got != "6" {
		t.Errorf("k = %q, want 6", got)
	}
}

func TestReusedIDIsRefused(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	n.apply(st, request(id(now, 1), add("k", 5)))
	for _, when := range []string{"pending", "stored"} {
		if resp := n.write(st, request(id(now, 1), add("k", 700))); !strings.Contains(resp.Error.GetMessage(), "already used") {
			t.Errorf("with the first %s: got %v", when, resp)
		}
	}
	if got := n.value(st, "k"); got != "5" {
		t.Errorf("k = %q, want 5", got)
	}
}

func TestRefusedRequestIsNotRemembered(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "m")
	for name, c := range map[string]struct {
		age  time.Duration
		want api.Code
	}{
		"the oldest":     {batch.IDLifetime, 0},
		"too old":        {batch.IDLifetime + time.Millisecond, api.Code_CODE_ID_TOO_OLD},
		"furthest ahead": {-batch.IDLifetime, 0},
		"too far ahead":  {-batch.IDLifetime - time.Millisecond, api.Code_CODE_INVALID},
	} {
		before := len(n.dump(idPrefix))
		code := n.write(st, request(id(now.Add(-c.age), 1), add("a", 1))).Error.GetCode()
		if remembered := len(n.dump(idPrefix)) > before; code != c.want || remembered != (code == 0) {
			t.Errorf("%s: got %v, remembered: %t; want %v", name, code, remembered, c.want)
		}
	}
	if got := n.value(st, "a"); got != "2" {
		t.Errorf("a = %q, want 2", got)
	}
}

// pass lets time go by on both clocks, and forgets as a node does.
func (n *node) pass(d time.Duration, mono *clock.Mono) {
	for end := mono.Add(d); *mono < end; {
		*mono, n.now = mono.Add(time.Minute), n.now.Add(time.Minute)
		must(n.t, n.ForgetIDs(clock.Time{Wall: n.now, Mono: *mono}))
	}
}

func TestIDsAreForgottenOnlyWhenBothClocksAgree(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, c := range []struct {
		name       string
		step, wait time.Duration
		kept       bool
	}{
		{"right clocks, within the lifetime", 0, batch.IDLifetime, true},
		{"right clocks, past it", 0, 14 * time.Minute, false},
		{"a year ahead, within the lifetime", year, batch.IDLifetime, true},
		{"a year ahead, past it", year, 12 * time.Minute, false},
		{"a year behind", -year, time.Hour, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			n, mono, req := newNode(t), clock.Mono(1), request(id(now, 1), add("a", 1))
			st := n.create(1, "", "")
			first := n.write(st, req)
			n.now = n.now.Add(c.step)
			n.pass(c.wait, &mono)
			must(t, n.Flush())
			joined := newNode(t)
			_, err := joined.install(n.snapshot(st))
			must(t, err)

			// Each of these has the time at which the ID was new.
			for where, n := range map[string]*node{"after a restart": n.crashed(), "after a snapshot": joined.crashed()} {
				if again := n.write(new(*st), req); c.kept && !proto.Equal(again, first) || !c.kept && again.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
					t.Errorf("%s the retry got %v", where, again)
				}
			}
		})
	}
}

func TestNewWritesSucceedOnceClocksAreCorrected(t *testing.T) {
	n, mono := newNode(t), clock.Mono(1)
	st := n.create(1, "", "")
	serial := 0
	write := func(at clock.Wall) *api.Error {
		serial++
		return n.write(st, request(id(at, serial), add("a", 1))).Error
	}
	// The clocks are 40 minutes ahead for 30. Later, true time reaches what was forgotten then.
	for minute := range 90 {
		switch minute {
		case 5:
			n.now = n.now.Add(40 * time.Minute)
		case 35:
			n.now = n.now.Add(-40 * time.Minute)
		}
		refusal := write(n.now)
		if refusal != nil && minute > 40 {
			refusal = write(clock.Wall(refusal.IdUnixMilli * int64(time.Millisecond)))
		}
		if refusal != nil {
			t.Fatalf("minute %d: %v", minute, refusal)
		}
		n.pass(time.Minute, &mono)
	}
	if left := len(n.dump(idPrefix)); left > 15 {
		t.Errorf("%d IDs are still stored", left)
	}
}

func TestIDsAreKeptWhileEntriesOfFormat1MayNeedThem(t *testing.T) {
	n, mono := newNode(t), clock.Mono(1)
	st := n.create(1, "", "")
	st.Format1, st.Mark = true, now.Add(-batch.IDLifetime)
	n.write(st, request(id(now, 1), add("a", 1)))
	for _, want := range []int{1, 0} {
		if n.pass(time.Hour, &mono); len(n.dump(idPrefix)) != want {
			t.Errorf("with Format1 %t, the store has %q", st.Format1, n.dump(idPrefix))
		}
		st.Format1 = false
		n.save(st)
	}
}

func TestBucketSetKeepsItsWidestGaps(t *testing.T) {
	s := bucketSet{}.with(bucketRun{1 << 20, 1<<20 + 1})
	for b := bucket(0); b < 1000; b += 3 {
		s = s.with(bucketRun{b, b + 1})
	}
	for b := int64(0); b < 1000; b += 3 {
		if s.nextKept(b<<bucketBits) == b<<bucketBits {
			t.Fatalf("bucket %d has left the set", b)
		}
	}
	if present := int64(1000) << bucketBits; len(s) > maxBucketRuns || s.nextKept(present) != present {
		t.Errorf("the set is %v", s)
	}
}

func TestIDIsInTheRangeOfItsKey(t *testing.T) {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, '}', 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			k, span := key.Draw(t, "key"), keys.Span{Start: keys.Group(key.Draw(t, "start")), End: keys.Group(key.Draw(t, "end"))}
			id := id(clock.Wall(rapid.Int64Min(0).Draw(t, "time")), 0)
			stored := idKey(nil, 0, keys.Group(k), id)
			if got := bucketOf(id.UnixMilli).extent(0, span).contains(stored); got != span.Contains(k) {
				t.Fatalf("the ID of %q is in the extent of %v: %t", k, span, got)
			}
		}
	})
}
