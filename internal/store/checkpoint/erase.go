package checkpoint

import (
	"context"
	"time"
)

// erasePause spaces EraseLog's looks at the log. It also lets followers get the last entries before those go.
const erasePause = 500 * time.Millisecond

// EraseLog returns once the log's files have no entry of any replica that has been destroyed, and none that any other
// had applied. It waits while the log is kept for a peer that is away. It is for other goroutines than the loop.
func (s *Scheduler) EraseLog(ctx context.Context) error {
	// A truncation would carry the last entries of a log that has yet to be dropped into new files.
	err := s.hasten(ctx, func() bool { return !s.running && !s.lifecycle.AnyGarbage() })
	if err != nil {
		return err
	}
	fence := s.loop.Log.Fence()
	if err := s.hasten(ctx, func() bool { return s.loop.Log.Expire(fence) }); err != nil {
		return err
	}
	for {
		if gone, err := s.loop.Log.Deleted(fence); gone || err != nil {
			return err
		}
		if err := s.hasten(ctx, nil); err != nil {
			return err
		}
	}
}

// hasten lets checkpoints that only free space start at once, and retention end with its cause, until
// the loop finds that done holds. With none, it does so once.
func (s *Scheduler) hasten(ctx context.Context, done func() bool) error {
	for finished := false; !finished; {
		select {
		case <-time.After(erasePause):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		var found bool
		if err := s.loop.OnLoop(ctx, func(ended func(error)) {
			s.LastAt, s.extendedUntil = s.loop.Now.Mono.Add(-TidyEvery), 0
			found = done == nil || done()
			ended(nil)
		}); err != nil {
			return err
		}
		finished = found
	}
	return nil
}
