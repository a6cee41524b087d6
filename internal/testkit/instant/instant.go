// Package instant checks that a restored backup is a state that really existed.
//
// It runs three kinds of traffic whose steps depend on each other across ranges: a ledger
// that is being archived, payouts through an outbox, and chains of writes that separate
// clients hand to each other. A backup that has a step and lacks an earlier one breaks
// their books. The traffic rides out any fault, and uses only keys of its own.
package instant

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// stepTimeout gives a step up, to be sent again, if a fault has swallowed it.
	stepTimeout = 3 * time.Second
	retryPause  = 50 * time.Millisecond
)

// ErrNeverExisted means that a restored cluster is in a state that the original never was.
var ErrNeverExisted = errors.New("the restored state never existed")

// Config says where the traffic runs.
type Config struct {
	// Dial returns a new client, which the traffic closes.
	Dial func(context.Context) (*client.Client, error)
	// Split makes a range start at key. It is called again until it succeeds.
	Split func(ctx context.Context, key string) error
	// Regions are the first parts of the keys, which are REGION/~instant/ and more.
	Regions []string
}

// activity is one run of steps, each of which begins after the last has happened.
type activity interface {
	// splits returns the keys at which ranges must start for the steps to cross ranges.
	splits() []string
	// step does step n, counting from 1. It is safe to repeat after any error.
	step(ctx context.Context, clients clients, n int64) error
	// check returns how many steps a restored cluster has, given how many were ever begun.
	// It may write. A state that cannot have existed is a problem, and not an error.
	check(ctx context.Context, kv *client.Client, begun int64) (steps int64, problem string, err error)
	fmt.Stringer
}

// clients share nothing, so the order of their writes is known only to their caller.
type clients [2]*client.Client

// Traffic is the running load.
type Traffic struct {
	clients    clients
	activities []activity
	// done counts each activity's steps.
	done    []atomic.Int64
	stop    func()
	running sync.WaitGroup
}

// Floor is how far the traffic had got at some time.
type Floor []int64

// Start makes the traffic's ranges, and returns once every activity has taken a step.
// The traffic goes on until Stop, even after ctx has ended.
func Start(ctx context.Context, cfg Config) (*Traffic, error) {
	places := make([]string, len(cfg.Regions))
	for i, region := range cfg.Regions {
		places[i] = region + "/~instant/"
	}
	t := &Traffic{activities: append(append(newChains(places), newPayouts(places)...), newAccounts(places)...)}
	t.done = make([]atomic.Int64, len(t.activities))
	lasting, stop := context.WithCancel(context.WithoutCancel(ctx))
	t.stop = stop

	err := t.prepare(ctx, cfg)
	for i := 0; err == nil && i < len(t.activities); i++ {
		t.running.Go(func() { t.run(lasting, i) })
	}
	for i := 0; err == nil && i < len(t.done); i++ {
		for t.done[i].Load() == 0 && err == nil {
			if !system.Pause(ctx, retryPause) {
				err = fmt.Errorf("%v took no step: %w", t.activities[i], ctx.Err())
			}
		}
	}
	if err != nil {
		t.Stop()
		return nil, err
	}
	return t, nil
}

func (t *Traffic) prepare(ctx context.Context, cfg Config) (err error) {
	for i := range t.clients {
		if t.clients[i], err = cfg.Dial(ctx); err != nil {
			return err
		}
	}
	var splitting errgroup.Group
	for _, a := range t.activities {
		splitting.Go(func() error {
			for _, key := range a.splits() {
				if err := persist(ctx, func(ctx context.Context) error { return cfg.Split(ctx, key) }); err != nil {
					return fmt.Errorf("splitting at %q: %w", key, err)
				}
			}
			return nil
		})
	}
	return splitting.Wait()
}

func (t *Traffic) run(ctx context.Context, i int) {
	for n := int64(1); persist(ctx, func(ctx context.Context) error { return t.activities[i].step(ctx, t.clients, n) }) == nil; n++ {
		t.done[i].Store(n)
	}
}

// persist tries until it succeeds, or returns the last failure once ctx has ended.
func persist(ctx context.Context, try func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, stepTimeout)
		err := try(attempt)
		cancel()
		if err == nil || !system.Pause(ctx, retryPause) {
			return err
		}
	}
}

// Floor returns what a backup that begins after this call must have.
func (t *Traffic) Floor() Floor {
	floor := make(Floor, len(t.done))
	for i := range floor {
		floor[i] = t.done[i].Load()
	}
	return floor
}

// Stop ends the traffic, and closes its clients. It may be called more than once.
func (t *Traffic) Stop() {
	t.stop()
	t.running.Wait()
	for i, kv := range t.clients {
		if kv != nil {
			_ = kv.Close() // Nothing is in flight.
			t.clients[i] = nil
		}
	}
}

// Check judges a cluster that was restored from a backup begun after floor, and returns
// how many steps it had. It writes to that cluster, as the applications would when they
// started again. Its error is ErrNeverExisted if the backup was wrong.
func (t *Traffic) Check(ctx context.Context, restored *client.Client, floor Floor) (steps int64, err error) {
	var (
		checks   errgroup.Group
		total    atomic.Int64
		problems = make([]string, len(t.activities))
	)
	for i, a := range t.activities {
		checks.Go(func() error {
			has, problem, err := a.check(ctx, restored, t.done[i].Load()+1)
			if err != nil {
				return fmt.Errorf("checking %v: %w", a, err)
			}
			if problem == "" && has < floor[i] {
				problem = fmt.Sprintf("it has %d steps, and %d were acknowledged before the backup began", has, floor[i])
			}
			problems[i] = problem
			total.Add(has)
			return nil
		})
	}
	if err := checks.Wait(); err != nil {
		return 0, err
	}
	var list string
	var wrong int
	for i, problem := range problems {
		if problem != "" {
			wrong++
			list += fmt.Sprintf("\n  %v: %s", t.activities[i], problem)
		}
	}
	if wrong > 0 {
		return total.Load(), fmt.Errorf("%w, in %d of %d activities:%s", ErrNeverExisted, wrong, len(problems), list)
	}
	return total.Load(), nil
}
