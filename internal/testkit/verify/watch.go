package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/checker"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// pollEvery is the resolution of recovery times.
	pollEvery = 50 * time.Millisecond
	// noteEvery is how often the timeline gets the leases, if they have changed.
	noteEvery = 250 * time.Millisecond
)

// watch follows who serves what, from polls and from responses. It is safe for
// concurrent use.
type watch struct {
	log *timeline

	mu           sync.Mutex
	tenures      checker.Tenures
	sightings    int
	system, user checker.Gaps
	// disbelieved are nodes whose leases do not count as a recovery. They still
	// count towards overlaps.
	disbelieved []lab.NodeID
	// overlooked is a node whose list of leases counts for nothing, or zero.
	overlooked lab.NodeID
	// held is each node's latest count of leases, or -1 if it did not answer.
	held []int
	// latest has each user range's last lease, until that range has been merged away.
	latest map[ranges.ID]lab.Lease
}

// run polls every node, whatever has been done to it, until ctx ends.
func (w *watch) run(ctx context.Context, nodes []lab.Node) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for _, n := range nodes {
		polls.Go(func() {
			for ok := true; ok; ok = sleep(ctx, pollEvery) {
				w.poll(ctx, n)
			}
		})
	}
	for last := ""; sleep(ctx, noteEvery); {
		w.mu.Lock()
		lately := w.log.now() - noteEvery
		line := fmt.Sprintf("leases by node %v; unseen: %d system, %d user", w.held, w.system.Missing(lately), w.user.Missing(lately))
		w.mu.Unlock()
		if line != last {
			w.log.note("  %s", line)
			last = line
		}
	}
}

func (w *watch) poll(ctx context.Context, n lab.Node) {
	sent := w.log.now()
	leases, err := n.Leases(ctx)
	returned := w.log.now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil || n.ID == w.overlooked {
		w.held[n.ID-1] = -1
		return
	}
	w.held[n.ID-1] = len(leases)
	w.sightings += len(leases)
	for _, l := range leases {
		w.tenures.See(checker.Sighting{Range: l.Range, Sequence: l.Sequence, Host: int(n.ID), Sent: sent, Returned: returned})
		switch {
		case slices.Contains(w.disbelieved, n.ID):
		case l.System:
			w.system.See(l.Range, returned)
		default:
			w.seeUser(l, returned)
		}
	}
}

// seeUser also ends the ranges whose first keys l serves. A key's lease sequence never falls, so those have been merged.
func (w *watch) seeUser(l lab.Lease, at time.Duration) {
	if w.user.See(l.Range, at); w.latest == nil {
		w.latest = map[ranges.ID]lab.Lease{}
	}
	w.latest[l.Range] = l
	for id, other := range w.latest {
		if id != l.Range && other.Sequence < l.Sequence && other.Start >= l.Start && (l.End == "" || other.Start < l.End) {
			w.user.End(id, at)
			delete(w.latest, id)
		}
	}
}

// served records a response.
func (w *watch) served(s checker.Sighting) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sightings++
	w.tenures.See(s)
}

// born starts the clock for a range that a split has made.
func (w *watch) born(id ranges.ID, start string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, seen := w.latest[id]; !seen {
		w.seeUser(lab.Lease{Range: id, Start: start}, w.log.now())
	}
}

// disbelieve adds to the disbelieved nodes.
func (w *watch) disbelieve(nodes []lab.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.disbelieved = append(w.disbelieved, nodes...)
}

// believeOnceReady follows a heal. It counts each disbelieved node's leases again from the moment when
// that node is ready. It does not wait for the others, because a node whose link was clogged is not
// ready for 15 s or more, and the other victims have their leases back long before then.
func (w *watch) believeOnceReady(ctx context.Context, nodes []lab.Node) error {
	var waits errgroup.Group
	for _, n := range nodes {
		waits.Go(func() error {
			if err := n.AwaitReady(ctx); err != nil {
				return err
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.disbelieved = slices.DeleteFunc(w.disbelieved, func(id lab.NodeID) bool { return id == n.ID })
			return nil
		})
	}
	return waits.Wait()
}

// overlook ignores one node's polls until the next call. Its responses still count.
func (w *watch) overlook(node lab.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overlooked = node
}

func (w *watch) userRanges() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.user.Ranges()
}

// startTiming forgets the gaps so far.
func (w *watch) startTiming() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.system.Restart(w.log.now())
	w.user.Restart(w.log.now())
}

// gaps returns the longest times without a lease since startTiming.
func (w *watch) gaps() (system, user checker.Gap) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.system.Longest(w.log.now()), w.user.Longest(w.log.now())
}

// awaitAll returns once every range has been seen with a lease, or the time is up.
func (w *watch) awaitAll(ctx context.Context, limit time.Duration) {
	for since, missing := w.log.now(), 1; missing > 0 && w.log.now() < since+limit && sleep(ctx, pollEvery); {
		w.mu.Lock()
		missing = w.system.Missing(since) + w.user.Missing(since)
		w.mu.Unlock()
	}
}
