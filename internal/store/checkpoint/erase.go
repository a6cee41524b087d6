package checkpoint

import (
	"context"
	"time"
)

// firstLook is the least time between EraseLog's looks at the log. It lets followers get the last entries before those go.
const firstLook = 500 * time.Millisecond

// EraseLog returns once the log's files have no entry of any replica that has been destroyed, and none that any other
// had applied. It waits while the log is kept for a peer that is away. It is for other goroutines than the loop.
func (s *Scheduler) EraseLog(ctx context.Context) error {
	// A truncation would carry the last entries of a log that has yet to be dropped into new files.
	if err := s.hasten(ctx, func() bool { return !s.running && !s.lifecycle.AnyGarbage() }, nil); err != nil {
		return err
	}
	fence := s.loop.Log.Fence()
	return s.hasten(ctx, func() bool { return s.loop.Log.Expire(fence) }, func() (bool, error) { return s.loop.Log.Deleted(fence) })
}

// hasten lets checkpoints that only free space start early, and retention end with its cause, until onLoop holds, and
// then onDisk if there is one. It slows down to their usual pace, since each flushes the engine.
func (s *Scheduler) hasten(ctx context.Context, onLoop func() bool, onDisk func() (bool, error)) error {
	for pause := firstLook; ; pause = min(pause+pause/8, TidyEvery) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		var found bool
		err := s.loop.OnLoop(ctx, func(ended func(error)) {
			s.LastAt, s.extendedUntil, found = s.loop.Now.Mono.Add(-TidyEvery), 0, onLoop()
			ended(nil)
		})
		if err != nil {
			return err
		}
		if found && onDisk != nil {
			found, err = onDisk()
		}
		if found || err != nil {
			return err
		}
	}
}
