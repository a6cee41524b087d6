// Package drill times a lab through a failure and back, and holds the times to
// the store's promises.
package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// The promised limits.
const (
	SystemLimit = 3 * time.Second
	UserLimit   = 10 * time.Second
	HomeLimit   = 60 * time.Second
)

// patience is how many times its limit a drill waits, so that a miss has a figure.
const patience = 2

// Failure is what one fault did.
type Failure struct {
	Fault lab.Fault
	At    time.Time
	// Orphaned counts the leases that the victims held.
	Orphaned lab.Counts
	Recovery lab.Recovery
}

// Fail injects a fault, and times how long the ranges of the census go without a
// lease on a node other than its victims. An error means that there is no figure.
func Fail(ctx context.Context, l *lab.Lab, before lab.Census, fault lab.Fault, victims ...lab.NodeID) (Failure, error) {
	ctx, cancel := context.WithTimeout(ctx, patience*UserLimit)
	defer cancel()
	f := Failure{Fault: fault, Orphaned: before.Of(victims...).Counts(), At: time.Now()}
	err := l.Inject(ctx, fault)
	if err == nil {
		f.Recovery, err = l.AwaitRecovery(ctx, before, f.At, victims...)
	}
	if err != nil {
		return f, fmt.Errorf("%v after %v: %w", time.Since(f.At).Round(time.Millisecond), fault, err)
	}
	return f, nil
}

// Err is nil if every range regained a lease in time.
func (f Failure) Err() error {
	return errors.Join(
		within("the last system range regained its lease", f.Recovery.System, SystemLimit),
		within("the last user range regained its lease", f.Recovery.User, UserLimit))
}

// Return is what followed the end of all faults. Both times count from At.
type Return struct {
	At time.Time
	// Ready is when every node could serve, and Home is when after that 99% of the
	// leases were at home.
	Ready, Home time.Duration
}

// Restore heals the lab, starts its dead nodes, and times their return.
func Restore(ctx context.Context, l *lab.Lab) (Return, error) {
	ctx, cancel := context.WithTimeout(ctx, patience*HomeLimit)
	defer cancel()
	r, err := Revive(ctx, l)
	if err != nil {
		return r, err
	}
	c, err := l.Cluster()
	if err != nil {
		return r, err
	}
	err = l.AwaitHome(ctx, max(c.Ranges, l.Formed().User))
	r.Home = time.Since(r.At)
	return r, err
}

// Revive is the first part of Restore. It returns once every node can serve.
func Revive(ctx context.Context, l *lab.Lab) (Return, error) {
	ctx, cancel := context.WithTimeout(ctx, patience*HomeLimit)
	defer cancel()
	r := Return{At: time.Now()}
	if err := l.Heal(ctx); err != nil {
		return r, err
	}
	c, err := l.Cluster()
	if err != nil {
		return r, err
	}
	for _, n := range c.Nodes {
		_, state, err := n.Process()
		if err == nil && state == lab.Dead {
			err = l.Start(ctx, n.ID)
		}
		if err != nil {
			return r, err
		}
	}
	for _, n := range c.Nodes {
		if err := n.AwaitReady(ctx); err != nil {
			return r, err
		}
	}
	r.Ready = time.Since(r.At)
	return r, nil
}

// Err is nil if the leases went home in time.
func (r Return) Err() error { return within("99% of leases were home", r.Home, HomeLimit) }

func within(what string, took, limit time.Duration) error {
	if took > limit {
		return fmt.Errorf("%s after %v, and the limit is %v", what, took.Round(time.Millisecond), limit)
	}
	return nil
}
