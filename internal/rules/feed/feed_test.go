package feed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

var at100 = Cursor{Cluster: TagOf("ours"), Epoch: 7, Time: 100}

func TestACursorWithAnyWrongCharacterIsRefused(t *testing.T) {
	text := at100.String()
	if got, err := ParseCursor(text); got != at100 || err != nil {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range text {
		for _, wrong := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:], text[:i] + "\n" + text[i:]} {
			if _, err := ParseCursor(wrong); !errors.Is(err, ErrInvalid) {
				t.Errorf("%q gave %v", wrong, err)
			}
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(at100.String())
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := ParseCursor(text); err == nil && (c.String() != text || c.Time <= 0) {
			t.Errorf("%q passed for %+v", text, c)
		}
	})
}

func TestBadRequestsAreRefused(t *testing.T) {
	for want, requests := range map[error][]*api.FeedRequest{
		ErrOtherCluster: {{Cursor: Cursor{Cluster: TagOf("theirs"), Time: 1}.String()}},
		ErrInvalid: {
			{Cursor: "now"}, {Shard: 1}, {Shard: 4, Shards: 4}, {MaxLagMillis: 999},
			{Start: []byte("b"), End: []byte("b")}, {Start: make([]byte, maxBoundBytes+1)},
		},
	} {
		for _, req := range requests {
			if _, err := NewTracker("ours", req); !errors.Is(err, want) {
				t.Errorf("%.100s gave %v", req, err)
			}
		}
	}
}

func TestShardsAreEvenAndKeepGroupsWhole(t *testing.T) {
	for _, shards := range []uint32{2, 3, 16} {
		counts := make([]int, shards)
		for merchant := range 1000 * int(shards) {
			shard := ShardOf(fmt.Appendf(nil, "east/{%08d}/balance", merchant), shards)
			if counts[shard]++; ShardOf(fmt.Appendf(nil, "east/{%08d}/e/1", merchant), shards) != shard {
				t.Fatalf("merchant %d is in two shards", merchant)
			}
		}
		if slices.Min(counts) < 880 || slices.Max(counts) > 1120 {
			t.Errorf("the shards have %v groups", counts)
		}
	}
}

func TestASpanMapAgreesWithAnArray(t *testing.T) {
	const size = 20
	random := rand.New(rand.NewPCG(1, 2))
	var m SpanMap[int]
	var want [size]int
	for step := 1; step < 5000; step++ {
		lo := random.IntN(size)
		hi, span := size, keys.Span{Start: []byte{byte(lo)}}
		if end := lo + 1 + random.IntN(8); end < size {
			hi, span.End = end, []byte{byte(end)}
		}
		set, value := random.IntN(3) == 0, step*random.IntN(2)
		if set {
			m.Set(span, value)
		}
		for _, p := range m.Within(span) {
			p.State = value
		}
		m.DeleteFunc(func(p *Piece[int]) bool { return p.State == 0 })
		var got [size]int
		for key := range size {
			if lo <= key && key < hi && (set || want[key] != 0) {
				want[key] = value
			}
			for _, p := range m.All() {
				if p.Span.Contains([]byte{byte(key)}) {
					got[key] += p.State
				}
			}
		}
		if got != want {
			t.Fatalf("step %d left %v, want %v", step, got, want)
		}
	}
}

// rig answers each of a tracker's subscriptions at once.
type rig struct {
	*Tracker
	now clock.Mono
	// answer ends a subscription, or returns nil to keep it and close the time 200.
	answer func(ranges.NodeID, *api.Subscription) *api.EndedSubscription
	down   ranges.NodeID

	requests, subscriptions int
}

func newRig(t *testing.T, nodes int) *rig {
	tracker, err := NewTracker("ours", &api.FeedRequest{Cursor: at100.String()})
	if err != nil {
		t.Fatal(err)
	}
	var all []ranges.NodeID
	for i := range nodes {
		all = append(all, ranges.NodeID(i+1))
	}
	tracker.SetNodes(all)
	return &rig{Tracker: tracker}
}

// run returns the first mark or error within a minute.
func (r *rig) run() (*api.FeedMark, error) {
	for deadline := r.now.Add(time.Minute); r.now < deadline; {
		r.now = r.now.Add(StepEvery)
		sends, mark, err := r.Step(r.now)
		if mark != nil || err != nil {
			return mark, err
		}
		for _, send := range sends {
			r.requests, r.subscriptions = r.requests+1, r.subscriptions+len(send.Request.Subscriptions)
			if send.Node == r.down {
				r.Fail(send.Node, r.now)
				continue
			}
			resp := &api.PullResponse{Request: send.Request.Number}
			for _, sub := range send.Request.Subscriptions {
				if ended := r.answer(send.Node, sub); ended != nil {
					ended.Start, ended.End, resp.Ended = sub.Start, sub.End, append(resp.Ended, ended)
				} else {
					resp.Closed = 200
				}
			}
			r.Receive(send.Node, resp)
		}
	}
	return nil, nil
}

// movedRange is led by node 1, which came to it at time 150. Only the given node has its history from before.
func movedRange(former ranges.NodeID) func(ranges.NodeID, *api.Subscription) *api.EndedSubscription {
	return func(node ranges.NodeID, sub *api.Subscription) *api.EndedSubscription {
		switch {
		case node == 1 && sub.After >= 150:
			return nil
		case node <= 3:
			return &api.EndedSubscription{Reason: api.EndReason_END_REASON_GAP, Leader: 1, Generation: 9, Nodes: []uint32{1, 2, 3}}
		case node == former && sub.Search:
			return &api.EndedSubscription{After: 150}
		}
		return new(api.EndedSubscription)
	}
}

func TestAGapIsFilledFromAnyNodeOrElseReported(t *testing.T) {
	for _, c := range []struct {
		name         string
		former, down ranges.NodeID
		want         error
		waits        bool
	}{
		{name: "a former replica has it", former: 7},
		{name: "it does, and another node is down", former: 7, down: 5},
		{name: "no node has it", want: ErrCompacted},
		{name: "the one that has it stays down", former: 7, down: 7, want: ErrCompacted, waits: true},
	} {
		r := newRig(t, 9)
		r.answer, r.down = movedRange(c.former), c.down
		mark, err := r.run()
		if !errors.Is(err, c.want) || err == nil && mark.GetTime() != 200 || (time.Duration(r.now) > GapTimeout) != c.waits {
			t.Errorf("%s: got %v, %v after %v", c.name, mark, err, time.Duration(r.now))
		}
	}
}

func TestNoMarkPassesARangeThatHasNoLeader(t *testing.T) {
	r := newRig(t, 3)
	r.Learn(routes.Page{Routes: []routes.Route{{Generation: 1}, {Start: []byte("m"), Generation: 1}}})
	r.answer = func(_ ranges.NodeID, sub *api.Subscription) *api.EndedSubscription {
		if len(sub.Start) == 0 {
			return nil
		}
		return &api.EndedSubscription{Reason: api.EndReason_END_REASON_NOT_LEADER, After: 130, Closed: 120, Generation: 2, Nodes: []uint32{1, 2, 3}}
	}
	for _, want := range []int64{120, 0} {
		if mark, err := r.run(); mark.GetTime() != want || err != nil {
			t.Errorf("got %v, %v, want a mark at %d", mark, err, want)
		}
	}
}

func TestAFullSizeClusterIsAskedOnceForEachRange(t *testing.T) {
	const nodes, count = 90, 120_000
	r := newRig(t, nodes)
	var page routes.Page
	for i := range count {
		holder := ranges.NodeID(i%nodes + 1)
		page.Routes = append(page.Routes, routes.Route{
			Start: fmt.Appendf(nil, "%08d", i), Generation: 1, Voters: routes.Voters(nil).With(holder).With(holder%nodes + 1), Hint: routes.Hint{Holder: holder},
		})
	}
	page.Routes[0].Start = nil
	r.Learn(page)
	r.answer, r.down = func(ranges.NodeID, *api.Subscription) *api.EndedSubscription { return nil }, nodes
	if mark, err := r.run(); mark.GetTime() != 200 || r.subscriptions != count+count/nodes || r.requests > 4*nodes {
		t.Errorf("got %v, %v after %d subscriptions in %d requests", mark, err, r.subscriptions, r.requests)
	}
}
