package follow

import (
	"context"
	"sync"
	"time"
)

// A response is late if it comes at less than promptLink, in bytes a second, or takes longer than silence.
const promptLink = 1_000_000

// ReserveFunc waits for room for a response of the given size. The caller calls release once.
type ReserveFunc func(ctx context.Context, bytes int) (release func(), _ error)

// turns makes the calls of one feed reserve room one at a time. A feed delivers one response at a
// time, so room for more would only be kept from other feeds.
type turns chan struct{}

// reservation is the room for one response.
type reservation struct {
	// arrived follows the response, and release its delivery.
	arrived, release func()
}

var noReservation = reservation{func() {}, func() {}}

// reserve waits for a turn with no limit, since the consumer sets the pace. A call whose response
// is late keeps its room and loses its turn, so a source that is slow or hangs holds up no other for long.
func (t turns) reserve(ctx context.Context, room ReserveFunc, bytes int) (reservation, error) {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return noReservation, ctx.Err()
	}
	passOn := sync.OnceFunc(func() { <-t })
	release, err := room(ctx, bytes)
	if err != nil {
		passOn()
		return noReservation, err
	}
	late := time.AfterFunc(min(time.Duration(bytes)*time.Second/promptLink, silence), passOn)
	return reservation{
		arrived: func() { late.Stop() },
		release: func() {
			late.Stop()
			release()
			passOn()
		},
	}, nil
}
