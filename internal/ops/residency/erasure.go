package residency

import (
	"context"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// A step that has failed is tried again after a pause, which doubles between these.
const firstRetry, slowestRetry = time.Second, 30 * time.Second

// erasure is one pass through the steps.
type erasure struct {
	keys   *keys.Set
	cancel context.CancelFunc
	done   chan struct{}
}

// start takes the steps on a goroutine of its own, since the keys must be watched meanwhile.
func (e *Eraser) start(ctx context.Context, due *keys.Set) *erasure {
	ctx, cancel := context.WithCancel(ctx)
	r := &erasure{keys: due, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(r.done)
		for _, step := range e.cfg.Steps {
			e.take(ctx, step, due)
		}
	}()
	return r
}

// take returns once the step has succeeded, or ctx has ended.
func (e *Eraser) take(ctx context.Context, step Step, due *keys.Set) {
	e.say("it is erasing them from " + step.Files)
	for pause := firstRetry; ctx.Err() == nil; pause = min(2*pause, slowestRetry) {
		err := step.Erase(ctx, due)
		if err == nil {
			return
		}
		e.say(fmt.Sprintf("it cannot yet erase them from %s: %v", step.Files, err))
		system.Pause(ctx, pause)
	}
}

// succeeded means nothing once the erasure's context has ended.
func (r *erasure) succeeded() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// stop waits for the goroutine, if there is one.
func (r *erasure) stop() {
	if r != nil {
		r.cancel()
		<-r.done
	}
}
