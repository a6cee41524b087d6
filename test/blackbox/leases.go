package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type lease struct{ Range, Seq uint64 }

// sighting says that a node held a lease at some instant between start and end.
type sighting struct {
	lease
	node       labNode
	start, end time.Duration
}

// tenure is what sightings prove: the lease was held by from, and still at until.
type tenure struct {
	nodes       []labNode
	from, until time.Duration
}

// polled is an entry of /v1/leases.
type polled struct {
	lease
	System, Preferred bool
	Start, End        string
}

type rangeState struct {
	polled
	holder labNode
	seen   time.Duration
}

// gaps are the longest times that a range was not seen with a lease.
type gaps struct{ user, system time.Duration }

// watcher records who holds what, from polls and from the answers to reads.
type watcher struct {
	// thawing is a node whose own list of leases may be wrong for now. Its answers to reads still count.
	thawing atomic.Int64

	*promises

	mu      sync.Mutex
	tenures map[lease]*tenure
	ranges  map[uint64]*rangeState
	failed  []labNode // Their leases are of no use to anyone, so they end no gap.
	longest gaps
}

func newWatcher(p *promises) *watcher {
	return &watcher{promises: p, tenures: map[lease]*tenure{}, ranges: map[uint64]*rangeState{}}
}

var web = http.Client{Timeout: 20 * time.Second}

func (w *watcher) poll(ctx context.Context, nodes []member, lie bool) {
	for _, n := range nodes {
		go func() {
			var previous []polled
			for sleep(ctx, 50*time.Millisecond) {
				start, excused := now(), w.thawing.Load() == int64(n.ID)
				resp, err := web.Get("http://" + n.HTTP + "/v1/leases")
				if err != nil {
					continue
				}
				var body struct{ Leases []polled }
				err = json.NewDecoder(resp.Body).Decode(&body)
				resp.Body.Close()
				if err != nil || excused || w.thawing.Load() == int64(n.ID) {
					continue
				}
				if lie && w.isFailed(n.ID) {
					body.Leases = previous
				}
				previous = body.Leases
				w.record(n.ID, body.Leases, start, now())
			}
		}()
	}
}

func (w *watcher) record(n labNode, held []polled, start, end time.Duration) {
	for _, l := range held {
		w.see(sighting{l.lease, n, start, end})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.Contains(w.failed, n) {
		return
	}
	for _, l := range held {
		if last := w.ranges[l.Range]; last != nil {
			w.noteGap(last, end)
		}
		w.ranges[l.Range] = &rangeState{l, n, end}
		// A range whose first key is served by a later lease of another has been merged into that.
		for id, r := range w.ranges {
			if !l.System && !r.System && id != l.Range && r.Seq < l.Seq && r.Start >= l.Start && (l.End == "" || r.Start < l.End) {
				w.noteGap(r, end)
				delete(w.ranges, id)
			}
		}
	}
}

func (w *watcher) noteGap(r *rangeState, until time.Duration) {
	longest := &w.longest.user
	if r.System {
		longest = &w.longest.system
	}
	*longest = max(*longest, until-r.seen)
}

// takeGaps returns the longest gaps since the last call, open ones included.
func (w *watcher) takeGaps(at time.Duration) gaps {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.ranges {
		w.noteGap(r, at)
	}
	longest := w.longest
	w.longest = gaps{}
	return longest
}

func (w *watcher) see(s sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.tenures[s.lease]
	if t == nil {
		t = &tenure{from: s.end}
		w.tenures[s.lease] = t
	}
	t.from, t.until = min(t.from, s.end), max(t.until, s.start)
	if !slices.Contains(t.nodes, s.node) {
		t.nodes = append(t.nodes, s.node)
	}
}

func (w *watcher) checkSuccession() {
	w.mu.Lock()
	defer w.mu.Unlock()
	byRange := map[uint64][]lease{}
	for l := range w.tenures {
		byRange[l.Range] = append(byRange[l.Range], l)
	}
	for l, t := range w.tenures {
		overlap := ""
		for _, next := range byRange[l.Range] {
			if u := w.tenures[next]; next.Seq > l.Seq && u.from < t.until {
				overlap = fmt.Sprintf("until %v, and lease %d on %v from %v", t.until, next.Seq, u.nodes, u.from)
			}
		}
		w.oneHolder.check(len(t.nodes) == 1 && overlap == "", func() string { return fmt.Sprintf("%+v was on %v %s", l, t.nodes, overlap) })
	}
}

func (w *watcher) setFailed(nodes ...labNode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failed = slices.Clone(nodes)
}

func (w *watcher) isFailed(n labNode) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Contains(w.failed, n)
}

// census counts the ranges seen with a lease since a time, of all that were ever seen.
// A node's word that it is preferred counts only if its region bears that out.
func (w *watcher) census(since time.Duration) (allLeased bool, shareAtHome float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	leased, atHome := 0, 0
	for _, r := range w.ranges {
		if r.seen > since {
			leased++
			if home := homeOf(r.Start); r.Preferred && (r.System || home == "" || home == r.holder.region()) {
				atHome++
			}
		}
	}
	return leased == len(w.ranges), float64(atHome) / float64(len(w.ranges))
}

// holderOf returns the working node that was just seen to hold a user key, or 0.
func (w *watcher) holderOf(key string) labNode {
	w.mu.Lock()
	defer w.mu.Unlock()
	var found *rangeState
	for _, r := range w.ranges {
		if !r.System && r.Start <= key && (found == nil || r.Start > found.Start) {
			found = r
		}
	}
	if found == nil || now()-found.seen > 300*time.Millisecond || slices.Contains(w.failed, found.holder) {
		return 0
	}
	return found.holder
}

// leasesSeen counts every lease so far.
func (w *watcher) leasesSeen() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.tenures)
}

// systemHolder returns the node with the most system leases.
func (w *watcher) systemHolder() labNode {
	w.mu.Lock()
	defer w.mu.Unlock()
	counts := make([]int, labNodes)
	for _, r := range w.ranges {
		if r.System && r.holder != guest {
			counts[r.holder-1]++
		}
	}
	return labNode(1 + slices.Index(counts, slices.Max(counts)))
}
