package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

func wantBroken(t *testing.T, p *promises, want ...*promise) {
	t.Helper()
	for _, row := range p.rows {
		if got := row.broken > 0; got != slices.Contains(want, row) {
			t.Errorf("%q: broken is %v", row.text, got)
		}
	}
}

func entriesOf(tokens ...string) (kvs []*api.KeyValue) {
	for i, token := range tokens {
		revision := int64(10 * (i + 1))
		kvs = append(kvs, &api.KeyValue{Key: fmt.Appendf(nil, "e/%012d", i+1), Value: []byte(token), Version: 1, CreateRevision: revision, ModRevision: revision})
	}
	return kvs
}

func TestEachFlawInASequenceBreaksItsPromise(t *testing.T) {
	var p *promises
	var s *sequence
	var entries []*api.KeyValue
	for name, spoil := range map[string]func() []*promise{
		"honest":               func() []*promise { return nil },
		"lost write":           func() []*promise { entries, s.Reads = entriesOf("a"), nil; return []*promise{p.durable} },
		"applied twice":        func() []*promise { entries = entriesOf("a", "b", "b"); return []*promise{p.once} },
		"refused but happened": func() []*promise { entries = entriesOf("a", "b", "c"); return []*promise{p.refused} },
		"another result":       func() []*promise { s.Appends[0].Numbers[1] = 2; return []*promise{p.firstResult} },
		"a gap":                func() []*promise { entries[1].Key = []byte("e/000000000003"); return []*promise{p.ordered} },
		"revision goes back":   func() []*promise { s.Reads[0].Revision = 19; return []*promise{p.revisions} },
		"torn read":            func() []*promise { s.Reads[0].Token = "a"; return []*promise{p.fresh} },
		"stale read":           func() []*promise { s.Reads[0].Number, s.Reads[0].Token = 1, "a"; return []*promise{p.fresh} },
		"stale read at a failed node": func() []*promise {
			s.Reads[0].Number, s.Reads[0].Token, s.Reads[0].Failed = 1, "a", true
			return []*promise{p.fresh, p.deposed}
		},
		"placed before a write that had ended": func() []*promise {
			s.Appends[0].Start, s.Appends[0].End = 7, 8
			return []*promise{p.ordered, p.revisions}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, entries = newPromises(), entriesOf("a", "b")
			s = &sequence{
				Appends: []*appended{
					{Token: "a", Start: 1, End: 2, Numbers: []int64{1, 1}, Revision: 10},
					{Token: "b", Start: 3, End: 4, Numbers: []int64{2}, Revision: 20},
					{Token: "c", Start: 3, Refusal: "unavailable"},
				},
				Reads: []glimpse{{Start: 5, End: 6, Number: 2, Revision: 20, Token: "b"}},
			}
			want := spoil()
			s.check(p, entries)
			wantBroken(t, p, want...)
		})
	}
}

func TestOverlappingLeasesAreFound(t *testing.T) {
	first := sighting{lease{1, 2}, 1, 10, 20}
	for name, c := range map[string]struct {
		second  sighting
		overlap bool
	}{
		"the old lease, in a poll that may have come first": {sighting{lease{1, 1}, 2, 19, 30}, false},
		"the old lease, in a later poll":                    {sighting{lease{1, 1}, 2, 21, 30}, true},
		"the same lease on another node":                    {sighting{lease{1, 2}, 2, 21, 30}, true},
		"another range":                                     {sighting{lease{2, 1}, 2, 21, 30}, false},
	} {
		w := newWatcher(newPromises())
		w.see(first)
		w.see(c.second)
		w.checkSuccession()
		if got := w.oneHolder.broken > 0; got != c.overlap {
			t.Errorf("%s: overlap is %v", name, got)
		}
	}
}

func TestAFailedNodesLeaseEndsNoGap(t *testing.T) {
	w := newWatcher(newPromises())
	held := []polled{{lease: lease{1, 1}, System: true, Preferred: true}, {lease: lease{2, 1}}}
	w.record(1, held, 0, 0)
	if all, share := w.census(-1); !all || share != 0.5 {
		t.Errorf("census gave %v and %v at home", all, share)
	}
	w.setFailed(1)
	w.record(1, held, 2*time.Second, 2*time.Second)
	w.checkGaps(w.takeGaps(4*time.Second), idle, "")
	wantBroken(t, w.promises, w.idleSystem)
	w.checkGaps(w.takeGaps(11*time.Second), loaded, "")
	wantBroken(t, w.promises, w.idleSystem, w.busySystem, w.busyUser)
}

func TestAMarkMustMatchItsAnswer(t *testing.T) {
	unavailable := status.Error(codes.Unavailable, "")
	for _, c := range []struct {
		mark
		applied int64
		broken  int
	}{
		{mark{}, 1, 0}, {mark{}, 0, 1}, {mark{}, 2, 1},
		{mark{err: unavailable}, 1, 0}, {mark{err: unavailable}, 2, 1},
		{mark{err: unavailable, fromNode: true}, 0, 0}, {mark{err: unavailable, fromNode: true}, 1, 1},
	} {
		p := &promise{}
		if c.check(p, c.applied); p.broken != c.broken {
			t.Errorf("%+v: broken %d times", c, p.broken)
		}
	}
}
