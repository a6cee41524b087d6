package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

const (
	// thawedAlone is how long a machine that was frozen runs before the heal. It outlasts
	// every promise that the machine may still believe in.
	thawedAlone = 1500 * time.Millisecond
	// clockLimit is how soon writes must succeed once wrong clocks are put right.
	clockLimit = time.Minute
	// splitCrashes is how many splits one strike meets with a crash.
	splitCrashes = 4
	// splitTime spans a split, from the call until its halves have applied it.
	splitTime = 150 * time.Millisecond
)

// scratch returns a new path beside the nodes' directories, which is deleted with the round.
func (r *round) scratch(name string) string {
	path := filepath.Join(r.lab.Dir(), fmt.Sprintf("round-%d-%s", r.number, name))
	r.cleanups = append(r.cleanups, func() error { return os.RemoveAll(path) })
	return path
}

// lateMount starts the victims on empty directories, and at the end on their own again.
func lateMount(r *round, s strike) episode {
	disks := map[lab.NodeID]string{}
	for _, id := range s.victims {
		disks[id] = r.scratch(fmt.Sprint("unmounted-", id))
	}
	return episode{
		strike: func(ctx context.Context) error {
			for _, id := range s.victims {
				if err := r.lab.DetachDisk(ctx, id, disks[id]); err != nil {
					return err
				}
			}
			return r.startVictims(ctx, s)
		},
		end: func(ctx context.Context) error {
			r.log.note("%s: mounting the disks of %v", s.kind, s.victims)
			for _, id := range s.victims {
				if err := r.lab.AttachDisk(ctx, id, disks[id]); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

// frozenMachine wakes the victim before the other faults end, so that half the time it is
// cut off, and nothing but its callers can tell it how long it slept.
func frozenMachine(r *round, s strike) episode {
	victim := s.victims[0]
	// Until it hears a peer, its own list of leases is allowed to be wrong.
	overlook := func(context.Context) error { r.watch.overlook(victim); return nil }
	return episode{
		strike: overlook,
		end: func(ctx context.Context) error {
			r.log.note("%s: waking %d", s.kind, victim)
			if err := r.lab.HealOnly(ctx, lab.FreezeMachine, victim); err != nil {
				return err
			}
			sleep(ctx, thawedAlone)
			if err := r.lab.HealOnly(ctx, lab.Isolate, victim); err != nil {
				return err
			}
			sleep(ctx, thawedAlone)
			// Only a new start puts its wall clock right.
			defer r.watch.overlook(0)
			return r.lab.Inject(ctx, lab.Fault{Kind: lab.Kill, Nodes: s.victims})
		},
	}
}

// wrongClocks times how long after the heal every group of the round takes a write again,
// from a client that has lived through the wrong time.
func wrongClocks(r *round, _ strike) episode {
	var (
		kv      *client.Client
		putBack time.Time
	)
	return episode{
		prepare: func(ctx context.Context) (err error) {
			if kv, err = r.dial(ctx); err == nil {
				r.cleanups = append(r.cleanups, kv.Close)
			}
			return err
		},
		end: func(ctx context.Context) error {
			// This write may fail. It lets the client take its time from a wrong clock.
			probing, cancel := context.WithTimeout(ctx, hastyTimeout)
			defer cancel()
			if !r.quiet {
				_ = kv.Put(probing, r.groups[0].probeKey(), nil)
			}
			putBack = time.Now()
			return nil
		},
		healed: func(ctx context.Context) error {
			ctx, cancel := context.WithDeadline(ctx, putBack.Add(patience*clockLimit))
			defer cancel()
			var refusal error
			for _, g := range r.groups {
				for refusal = kv.Put(ctx, g.probeKey(), nil); refusal != nil && sleep(ctx, noteEvery); {
					refusal = kv.Put(ctx, g.probeKey(), nil)
				}
			}
			r.judgeClocks(putBack)
			return refusal
		},
	}
}

// judgeClocks is called when writes succeed again, or when the wait for that is given up.
func (r *round) judgeClocks(putBack time.Time) {
	r.within(&r.tally.clocks, time.Since(putBack), clockLimit, "after the clocks were put right, writes failed")
}

// splitCrash crashes the victim at a random moment of each of several splits. It holds
// the lease of half of those ranges, and may follow the others.
func splitCrash(r *round, s strike) episode {
	return episode{strike: func(ctx context.Context) error {
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, i := range r.rand.Perm(len(r.groups))[:splitCrashes] {
			g, dice := r.groups[i], r.fork()
			calls.Go(func() { r.attempt(ctx, split, r.split, dice, g) })
			sleep(ctx, time.Duration(r.rand.Int64N(int64(splitTime))))
			crash := lab.Fault{Kind: []lab.Kind{lab.Kill, lab.PowerLoss}[r.rand.IntN(2)], Nodes: s.victims}
			r.log.note("%s: %v, beside a split at %s", s.kind, crash, g.name)
			if err := errors.Join(r.lab.Inject(ctx, crash), r.startVictims(ctx, s)); err != nil {
				return err
			}
			sleep(ctx, time.Second+time.Duration(r.rand.Int64N(int64(2*time.Second))))
		}
		return nil
	}}
}
