package quota

import (
	"context"
	"sync"

	"google.golang.org/grpc/status"
)

// backlog counts the large responses that one stream has yet to write.
type backlog struct {
	changed   *sync.Cond
	responses int
}

type backlogKey struct{}

func newBacklog() *backlog { return &backlog{changed: sync.NewCond(new(sync.Mutex))} }

func (b *backlog) add(responses int) {
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	b.responses += responses
	b.changed.Broadcast()
}

// AwaitWritten waits until the call with the given context, if an Outbox counts it, has written its
// large responses. A call that fetches the next only then holds just one for a slow consumer.
func AwaitWritten(ctx context.Context) error {
	b, counted := ctx.Value(backlogKey{}).(*backlog)
	if !counted {
		return nil
	}
	defer context.AfterFunc(ctx, func() { b.add(0) })()
	b.changed.L.Lock()
	defer b.changed.L.Unlock()
	for b.responses > 0 && ctx.Err() == nil {
		b.changed.Wait()
	}
	return status.FromContextError(ctx.Err()).Err()
}
