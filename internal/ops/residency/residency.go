// Package residency takes off a node's disk whatever it has of keys that are confined to other regions.
//
// The allocator moves the replicas, and that leaves their bytes in the log, the history and the tables. A node
// cannot tell what those have, so it assumes the worst of all barred keys but those that it has recorded as erased.
// A crash therefore only repeats an erasure. Files are deleted or replaced: what the disk's free blocks keep is not its concern.
package residency

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const (
	// lookEvery is far less than a replica takes to arrive and to leave again.
	lookEvery = 250 * time.Millisecond
	// An erasure costs much the same whatever its keys. So while replicas are still leaving,
	// which can take hours, none begins until they have stopped for stalledAfter.
	stalledAfter = 30 * time.Second
)

// A Step erases keys from one kind of file.
type Step struct {
	// Files completes "it is erasing them from".
	Files string
	Erase func(context.Context, *keys.Set) error
}

// Config is one node's.
type Config struct {
	Region string
	// Policies returns the latest that the node has.
	Policies func() *placement.Table
	// Held returns the users' keys that belong to replicas here, or that replicas have left and no range has released.
	Held func(context.Context) (*keys.Set, error)
	// Steps are taken in order, for keys that are not held.
	Steps []Step
	// Erased is what Save was last given, or all the barred keys if the disk is new.
	Erased *keys.Set
	Save   func(*keys.Set) error
	Logger *slog.Logger
}

// Eraser is safe for concurrent use.
type Eraser struct {
	cfg Config

	mu sync.Mutex
	// erased has keys of which no file has anything.
	erased *keys.Set
	// doing says what becomes of the others.
	doing string
	// barred is by the policies in table.
	table  *placement.Table
	barred *keys.Set
}

// New returns an eraser that does nothing until Run.
func New(cfg Config) *Eraser { return &Eraser{cfg: cfg, erased: cfg.Erased, doing: awaitingMoves} }

const awaitingMoves = "it erases them once their replicas have left"

// Outside returns the keys that the node may have and must not, and what it is doing about them. It never waits for the disk.
func (e *Eraser) Outside() (_ *keys.Set, doing string) {
	barred := e.barredNow()
	e.mu.Lock()
	defer e.mu.Unlock()
	return barred.Minus(e.erased), e.doing
}

func (e *Eraser) barredNow() *keys.Set {
	e.mu.Lock()
	defer e.mu.Unlock()
	if table := e.cfg.Policies(); table != e.table {
		e.table, e.barred = table, table.Barred(e.cfg.Region)
	}
	return e.barred
}

// Run erases until ctx ends.
func (e *Eraser) Run(ctx context.Context) {
	var running *erasure
	defer func() { running.stop() }()
	unsaved := e.cfg.Erased != nil
	var last *keys.Set
	var changedAt time.Time
	system.Repeat(ctx, e.cfg.Logger, "erasing keys that belong in other regions", lookEvery, func(attempt context.Context) error {
		absent, err := e.absent(attempt)
		if err != nil {
			return err
		}
		if !absent.Equal(last) {
			last, changedAt = absent, time.Now()
		}
		settled := absent.Equal(e.barredNow()) || time.Since(changedAt) >= stalledAfter
		// Only this goroutine changes the set. Keys that may come back are no longer known to be erased.
		erased := e.erased.Minus(e.erased.Minus(absent))
		switch {
		case running == nil:
		case len(running.keys.Minus(absent).Spans()) > 0:
			running.stop()
			running = nil
		case running.succeeded() && ctx.Err() == nil:
			e.cfg.Logger.Info("erased keys that belong in other regions", "spans", len(running.keys.Spans()))
			erased = keys.NewSet(slices.Concat(erased.Spans(), running.keys.Spans())...)
			running.stop()
			running = nil
		}
		unsaved = unsaved || !erased.Equal(e.erased)
		e.mu.Lock()
		e.erased = erased
		e.mu.Unlock()
		if due := absent.Minus(erased); running == nil && settled && due != nil {
			running = e.start(ctx, due)
		} else if running == nil {
			e.say(awaitingMoves)
		}
		if unsaved {
			err = e.cfg.Save(erased)
			unsaved = err != nil
		}
		return err
	})
}

// absent returns the barred keys that the store does not hold.
func (e *Eraser) absent(ctx context.Context) (*keys.Set, error) {
	barred := e.barredNow()
	if len(barred.Spans()) == 0 {
		return barred, nil
	}
	held, err := e.cfg.Held(ctx)
	return barred.Minus(held), err
}

func (e *Eraser) say(doing string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.doing = doing
}
