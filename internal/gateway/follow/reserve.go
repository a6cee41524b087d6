package follow

import (
	"context"
	"sync"
	"time"
)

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
// is late keeps its room and loses its turn, so a source that hangs holds up no other for long.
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
	late := time.AfterFunc(silence, passOn)
	return reservation{
		arrived: func() { late.Stop() },
		release: func() {
			late.Stop()
			release()
			passOn()
		},
	}, nil
}
