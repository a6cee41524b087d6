package follow

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A response is late if it takes longer than farRoundTrip and its time at promptLink, in bytes a second, or than silence.
	promptLink, farRoundTrip = 1_000_000, 150 * time.Millisecond
	// turnBytes is a feed's part of the room for gathering, when its node has as many feeds as it may.
	turnBytes = 512 << 10
)

// ReserveFunc waits for room for a response of the given size. The caller calls release once.
type ReserveFunc func(ctx context.Context, bytes int) (release func(), _ error)

// turns lets the calls of one feed reserve turnBytes of room between them, or room for one larger response.
// A feed delivers one response at a time, so more would only be kept from other feeds.
type turns struct{ bytes *semaphore.Weighted }

func newTurns() turns { return turns{semaphore.NewWeighted(turnBytes)} }

// reservation is the room for one response.
type reservation struct {
	// arrived follows the response, and release its delivery.
	arrived, release func()
}

var noReservation = reservation{func() {}, func() {}}

// reserve waits for a turn with no limit, since the consumer sets the pace. A call whose response
// is late keeps its room and loses its turn, so a source that is slow or hangs holds up no other for long.
func (t turns) reserve(ctx context.Context, room ReserveFunc, bytes int) (reservation, error) {
	turn := int64(min(bytes, turnBytes))
	if err := t.bytes.Acquire(ctx, turn); err != nil {
		return noReservation, err
	}
	passOn := sync.OnceFunc(func() { t.bytes.Release(turn) })
	release, err := room(ctx, bytes)
	if err != nil {
		passOn()
		return noReservation, err
	}
	late := time.AfterFunc(min(farRoundTrip+time.Duration(bytes)*time.Second/promptLink, silence), passOn)
	return reservation{
		arrived: func() { late.Stop() },
		release: func() {
			late.Stop()
			release()
			passOn()
		},
	}, nil
}
