package state

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/keys"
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
		if afterSplit := n.write(st, c.req); first.Revision != 2 || !proto.Equal(first, uncommitted) || !proto.Equal(first, afterSplit) {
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
		_, err := joined.install(n.snapshot(st), nil)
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
		if n.apply(st, request(id(now.Add(time.Duration(i)*time.Millisecond), i), add("k", 1))); n.w.ids.it != nil {
			t.Fatalf("ID %d was", i)
		}
	}
}

func TestFollowerRemembersWhatItDidNotAnswer(t *testing.T) {
	holder, follower := newNode(t), newNode(t)
	st, followed := holder.create(1, "", ""), follower.create(1, "", "")
	reqs := []*api.Request{request(id(now, 1), add("k", 5), get("k")), request(id(now, 2), add("k", -9)), request(id(now, 3), add("k", 1))}
	for _, req := range reqs {
		data, err := req.MarshalVT()
		must(t, err)
		followed.Applied.Index++
		if resp, err := follower.w.Apply(data, followed, false); resp != nil || err != nil {
			t.Fatal(resp, err)
		}
	}
	for _, req := range reqs {
		if want, got := holder.write(st, req), follower.write(followed, req); !proto.Equal(want, got) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestRefusedRequestIsNotRemembered(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "m")
	for name, c := range map[string]struct {
		at   clock.Wall
		key  string
		want api.Code
	}{
		"at the mark":     {st.Mark, "a", 0},
		"before the mark": {st.Mark.Add(-time.Millisecond), "a", api.Code_CODE_ID_TOO_OLD},
		"furthest ahead":  {st.Mark.Add(maxIDLead), "a", 0},
		"too far ahead":   {st.Mark.Add(maxIDLead + time.Millisecond), "a", api.Code_CODE_INVALID},
		"another range":   {now, "m", api.Code_CODE_WRONG_RANGE},
	} {
		before := len(n.dump(idPrefix))
		code := n.write(st, request(id(c.at, 1), add(c.key, 1))).Error.GetCode()
		if remembered := len(n.dump(idPrefix)) > before; code != c.want || remembered != (code == 0) {
			t.Errorf("%s: got %v, remembered: %t; want %v", name, code, remembered, c.want)
		}
	}
	if got := n.value(st, "a"); got != "2" {
		t.Errorf("a = %q, want 2", got)
	}
}

func TestForgetIDsKeepsWhatASavedMarkNeeds(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "m")
	old, later := request(id(now, 1), add("a", 1)), now.Add(time.Hour)
	n.write(st, old)
	forget := func(before clock.Wall, want int) {
		t.Helper()
		st.Mark = before
		n.w.SaveProgress(st)
		n.w.ForgetIDs(before)
		must(t, n.w.Commit())
		if left := len(n.dump(idPrefix)); left != want {
			t.Fatalf("%d IDs are left, want %d", left, want)
		}
	}
	forget(now, 1)
	forget(later, 0)
	if resp := n.write(st, old); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Fatalf("a forgotten ID got %v", resp)
	}

	// A snapshot with an older mark arrives, and the caller has yet to hear of it.
	sender := newNode(t)
	behind, req := sender.create(2, "m", ""), request(id(now, 2), add("z", 1))
	first := sender.write(behind, req)
	behind, err := n.install(sender.snapshot(behind), nil)
	must(t, err)
	forget(later.Add(time.Hour), 1)
	if again := n.write(behind, req); !proto.Equal(first, again) {
		t.Fatalf("got %v, want %v", again, first)
	}
	behind.Mark = later
	n.save(behind)
	forget(later.Add(2*time.Hour), 0)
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
