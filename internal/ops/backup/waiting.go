package backup

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// outlast returns a context that ends some time after ctx does, for work on storage that should not be cut short.
func outlast(ctx context.Context, by time.Duration) (_ context.Context, cancel func()) {
	longer, end := context.WithCancelCause(context.WithoutCancel(ctx))
	unwatch := context.AfterFunc(ctx, func() { time.AfterFunc(by, func() { end(objects.ErrHung) }) })
	return longer, func() {
		unwatch()
		end(nil)
	}
}

// await returns the result of work, or leaves it running once ctx ends.
func await(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
