package lab

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// leasePollEvery is the resolution of the times that a wait reports.
const leasePollEvery = 50 * time.Millisecond

// Ready returns nil if the node says that it can serve.
func (n Node) Ready(ctx context.Context) error { return n.get(ctx, "/readyz", discard) }

// AwaitReady returns once the node says that it can serve.
func (n Node) AwaitReady(ctx context.Context) error {
	return poll(ctx, leasePollEvery, func() (string, error) {
		err := n.Ready(ctx)
		if err == nil {
			return "", nil
		}
		return fmt.Sprintf("node %d is not ready (%v)", n.ID, err), nil
	})
}

// Await returns the first Census in which at least want's numbers of ranges have
// a lease, and have it at home.
func (l *Lab) Await(ctx context.Context, want Counts) (Census, error) {
	return l.await(ctx, func() Counts { return want }, func(string) {})
}

func (l *Lab) await(ctx context.Context, wanted func() Counts, progress func(string)) (census Census, err error) {
	var waitingFor string
	err = poll(ctx, leasePollEvery, func() (string, error) {
		byNode, err := l.Counts(ctx)
		got, want := Total(byNode), wanted()
		if err == nil && got.covers(want) {
			census, err = l.Census(ctx)
			if got = census.Counts(); got.covers(want) {
				return "", err
			}
		}
		// The last round is cut short, and the one before it is worth reporting.
		if ctx.Err() == nil || waitingFor == "" {
			waitingFor = fmt.Sprintf("leases: %d system, %d of %d user, %d at home", got.System, got.User, want.User, got.Home)
			progress(waitingFor)
		}
		return waitingFor, err
	})
	return census, err
}

func (c Counts) covers(want Counts) bool {
	return c.User >= want.User && c.System >= want.System && c.Home >= want.Home
}

// AwaitHome returns once 99% of the given number of user ranges have their lease
// at home.
func (l *Lab) AwaitHome(ctx context.Context, userRanges int) error {
	return l.AwaitHomeOf(ctx, func() int { return userRanges })
}

// AwaitHomeOf is AwaitHome for a number of ranges that a merge may yet lower.
func (l *Lab) AwaitHomeOf(ctx context.Context, userRanges func() int) error {
	_, err := l.await(ctx, func() Counts {
		home := (userRanges()*99 + 99) / 100
		return Counts{User: home, Home: home}
	}, func(string) {})
	return err
}

// Recovery is how long the last system range and the last user range went
// without a lease.
type Recovery struct {
	System, User time.Duration
}

// AwaitRecovery returns once every range of an earlier census has been seen with
// a lease, on a node that Census would ask. Times count from since, and are those
// of the answers, so they err on the long side.
func (l *Lab) AwaitRecovery(ctx context.Context, before Census, since time.Time, ignore ...NodeID) (Recovery, error) {
	var (
		recovery Recovery
		missing  = before.Ranges()
		mu       sync.Mutex
		listed   = map[NodeID]Counts{}
	)
	// Listing every lease in every round would slow what is being timed, so a node
	// is listed only when its counts change. Lists of a second ago are forgotten,
	// since a lease gained and a lease given away leave the counts as they were.
	forgotten := time.Now()
	look := func(n Node) (Counts, error) {
		counts, err := n.Counts(ctx)
		mu.Lock()
		unchanged := counts == listed[n.ID]
		mu.Unlock()
		if err != nil || unchanged {
			return counts, err
		}
		leases, err := n.Leases(ctx)
		if err != nil {
			return counts, err
		}
		mu.Lock()
		defer mu.Unlock()
		listed[n.ID] = counts
		for _, lease := range leases {
			if _, ok := missing[lease.Range]; !ok {
				continue
			}
			delete(missing, lease.Range)
			if lease.System {
				recovery.System = time.Since(since)
			} else {
				recovery.User = time.Since(since)
			}
		}
		return counts, nil
	}
	err := poll(ctx, leasePollEvery, func() (string, error) {
		if time.Since(forgotten) > time.Second {
			clear(listed)
			forgotten = time.Now()
		}
		if _, err := ask(l, ignore, look); err != nil || len(missing) == 0 {
			return "", err
		}
		return describeMissing(missing), nil
	})
	return recovery, err
}

func describeMissing(missing map[ranges.ID]Lease) string {
	var (
		system int
		ids    []ranges.ID
	)
	for id, lease := range missing {
		ids = append(ids, id)
		if lease.System {
			system++
		}
	}
	slices.Sort(ids)
	return fmt.Sprintf("%d system and %d user ranges have no lease, among them %v", system, len(ids)-system, ids[:min(len(ids), 5)])
}
