package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	tickEvery = 20 * time.Millisecond
	// clockSlack is how far a restore may miss its moment. It allows for skewed clocks, and for the time to read them.
	clockSlack = time.Second
	// leapSlack is how much earlier it may be if the nodes' logical clocks leapt or stood still, since the
	// cut is then the last mark before that. It is the most that a continuous backup may lose.
	leapSlack = 15 * time.Second
)

// ticker writes numbered keys in turn from one client, in different ranges, during a round.
// Those that a restored cluster has show which moment it is from.
type ticker struct {
	*round
	began, ended time.Time
	ticks        []tick
}

type tick struct {
	// acknowledged is zero if the outcome is unknown.
	sent, acknowledged time.Time
	// posted is how long the list of acknowledged posts was when the tick was sent.
	posted int64
}

func (t *ticker) prefix(region string) string { return fmt.Sprintf("%s/~tick/%d/", region, t.number) }
func (t *ticker) key(n int) string            { return fmt.Sprint(t.prefix(lab.Regions[n%len(lab.Regions)]), n) }

// startTicks does nothing in a run that has no continuous backup.
func (r *round) startTicks(ctx context.Context) (stop func(), _ error) {
	if r.continuous == nil {
		return func() {}, nil
	}
	kv, err := r.dial(ctx)
	if err != nil {
		return nil, err
	}
	t := &ticker{round: r, began: time.Now()}
	r.continuous.tickers = append(r.continuous.tickers, t)
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	writing.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, tickEvery) {
			var next tick
			if list, err := r.posts.Stat(); err == nil {
				next.posted = list.Size()
			}
			if next.sent = time.Now(); kv.Put(ctx, t.key(len(t.ticks)), nil) == nil {
				next.acknowledged = time.Now()
			}
			t.ticks = append(t.ticks, next)
		}
	})
	return func() {
		cancel()
		writing.Wait()
		t.ended = time.Now()
		_ = kv.Close() // Nothing is in flight.
	}, nil
}

// read returns, for each tick, whether a cluster has it.
func (t *ticker) read(ctx context.Context, kv *client.Client) ([]bool, error) {
	stored := map[string]bool{}
	for _, region := range lab.Regions {
		for found, err := range kv.All(ctx, client.Prefix(t.prefix(region)), client.ScanOptions{}) {
			if err != nil {
				return nil, err
			}
			stored[string(found.Key)] = true
		}
	}
	present := make([]bool, len(t.ticks))
	for n := range present {
		present[n] = stored[t.key(n)]
	}
	return present, nil
}

// postedBy returns how long the list of acknowledged posts was at some time, or less.
func postedBy(ticks []tick, at time.Time) (posted int64) {
	for _, k := range ticks {
		if k.sent.Before(at) {
			posted = max(posted, k.posted)
		}
	}
	return posted
}

// earliness is how long before its moment a restore's cut may be. A leap counts if it may have come before the next
// mark. Once a wrong clock has set the logical ones ahead, they also stand still while the nodes are down.
func (r *run) earliness(moment time.Time) time.Duration {
	if first := r.tally.firstWrongClock; !first.IsZero() && first.Sub(moment) < leapSlack {
		return leapSlack
	}
	return clockSlack
}

// judgeTicks takes those that are present after a restore to moment. It returns the last of them, or -1.
func judgeTicks(ticks []tick, present []bool, moment time.Time, earliness time.Duration) (last int, _ error) {
	last = -1
	// served is the time from a tick to the moment. An outage counts as one second, since logical clocks may stand still through it.
	served, next := time.Duration(0), moment
	for n, k := range slices.Backward(ticks) {
		if !k.acknowledged.IsZero() && k.acknowledged.Before(next) {
			served, next = served+min(next.Sub(k.acknowledged), time.Second), k.acknowledged
		}
		switch {
		case present[n] && k.sent.Sub(moment) > clockSlack:
			return 0, fmt.Errorf("a restore has a write that was sent %v after its moment", k.sent.Sub(moment))
		case present[n]:
			last = max(last, n)
		case k.acknowledged.IsZero():
		case last >= 0:
			return 0, fmt.Errorf("a restore has a client's write %d, and lacks its write %d, which had been acknowledged", last, n)
		case served >= earliness:
			return 0, fmt.Errorf("a restore lacks a write that was acknowledged %v before its moment", moment.Sub(k.acknowledged))
		}
	}
	return last, nil
}
