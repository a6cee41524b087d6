package ledgerapi

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/client"
)

const (
	// leastAtWork calls may always run.
	leastAtWork = 4
	// answersPerLoss answers undo the effect of one call whose caller left. So the limit settles
	// where one call in five is wasted.
	answersPerLoss = 4
	// maxTurnWait bounds the wait of a call whose caller stays.
	maxTurnWait = time.Second
)

var errNoTurn = fmt.Errorf("%w: the node is short of CPU, and callers are giving up before they are answered", client.ErrOverloaded)

// turns keeps copies of slow calls from keeping a node slow. A transfer that has begun must be taken to its
// end, or it would leave locks behind. So work can stop cheaply only before it begins.
//
// It holds no call back until callers leave calls that are at work, on a node that is short of CPU. Each of
// those lowers a limit on the calls at work, and answers raise it. The newest of the calls that wait goes first,
// since it alone can still be answered before its caller sends a copy. It is safe for concurrent use.
type turns struct {
	// short reports whether the node is short of CPU.
	short func() bool

	mu      sync.Mutex
	working int
	limit   float64
	// waiting has a channel for each call, which is closed at its turn.
	waiting list.List
}

func newTurns(short func() bool) *turns { return &turns{short: short, limit: math.Inf(1)} }

// begin waits for a call's turn. Unless it fails, end must follow.
func (t *turns) begin(ctx context.Context) error {
	t.mu.Lock()
	if float64(t.working) >= t.limit && !t.short() {
		// Calls that wait for a range which is down must not keep the others out.
		t.limit = float64(t.working + 2)
		defer t.release()
	}
	if float64(t.working) < t.limit {
		t.working++
		t.mu.Unlock()
		return nil
	}
	turn := make(chan struct{})
	place := t.waiting.PushBack(turn)
	t.mu.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	case <-time.After(maxTurnWait):
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-turn:
		return nil
	default:
		t.waiting.Remove(place)
		return errNoTurn
	}
}

// end takes the context that begin had, and the call's error.
func (t *turns) end(ctx context.Context, err error) {
	// A call that no range took, as when one is down, has waited and not worked.
	wasted := ctx.Err() != nil && !errors.Is(err, client.ErrUnavailable) && t.short()
	t.mu.Lock()
	if wasted {
		t.limit = max(min(t.limit, float64(t.working))-1, leastAtWork)
	} else {
		t.limit += 1.0 / answersPerLoss
	}
	t.working--
	t.mu.Unlock()
	t.release()
}

// release starts the calls for which there is room.
func (t *turns) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; t.waiting.Len() > 0 && float64(t.working) < t.limit; t.working++ {
		close(t.waiting.Remove(t.waiting.Back()).(chan struct{}))
	}
}
