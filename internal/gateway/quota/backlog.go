package quota

import (
	"context"
	"sync"

	"google.golang.org/grpc/status"
)

// backlog counts the large responses that one stream has been given, and has written.
type backlog struct {
	changed        *sync.Cond
	given, written int
}

type backlogKey struct{}

func newBacklog() *backlog { return &backlog{changed: sync.NewCond(new(sync.Mutex))} }

// add counts a response. The caller calls written once.
func (b *backlog) add() (written func()) {
	b.update(1, 0)
	return func() { b.update(0, 1) }
}

func (b *backlog) update(given, written int) {
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	b.given, b.written = b.given+given, b.written+written
	b.changed.Broadcast()
}

// AwaitWritten waits until the call with the given context, if an Outbox counts it, has written the large
// responses that it has now. A call that fetches the next only then holds just one for a slow consumer.
// Later ones do not count, or the other watches on a stream could keep one waiting for ever.
func AwaitWritten(ctx context.Context) error {
	b, counted := ctx.Value(backlogKey{}).(*backlog)
	if !counted {
		return nil
	}
	defer context.AfterFunc(ctx, func() { b.update(0, 0) })()
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	for given := b.given; b.written < given && ctx.Err() == nil; {
		b.changed.Wait()
	}
	return status.FromContextError(ctx.Err()).Err()
}
