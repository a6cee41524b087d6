package bank

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Scheduler runs a bank's callers. The simulation has one that runs them in turn, on virtual time.
type Scheduler interface {
	// Go starts a task, and returns a function that waits for its end.
	Go(task func()) (wait func())
	// Sleep reports false if ctx has ended.
	Sleep(ctx context.Context, d time.Duration) bool
	WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc)
}

// goroutines is the Scheduler of real time.
type goroutines struct{}

func (goroutines) Go(task func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(task)
	return running.Wait
}

func (goroutines) Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (goroutines) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, d)
}

// callsAtOnce is how many items each works on together.
const callsAtOnce = 128

// each calls do for every item, and returns one of the errors.
func each[T any](s Scheduler, items []T, do func(T) error) error {
	var taken atomic.Int64
	var waits []func()
	errs := make([]error, len(items))
	for range min(callsAtOnce, len(items)) {
		waits = append(waits, s.Go(func() {
			for i := int(taken.Add(1)) - 1; i < len(items); i = int(taken.Add(1)) - 1 {
				errs[i] = do(items[i])
			}
		}))
	}
	for _, wait := range waits {
		wait()
	}
	return cmp.Or(errs...)
}
