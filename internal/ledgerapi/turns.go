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
	// waryAnswers answers in a row show that callers have stopped leaving, and end the taking of turns.
	waryAnswers = 1000
	// maxTurnWait bounds the wait of a call whose caller stays.
	maxTurnWait = time.Second
)

var errNoTurn = fmt.Errorf("%w: the node is short of CPU, and callers are giving up before they are answered", client.ErrOverloaded)

// turns keeps copies of slow transfers from keeping a node slow. A transfer that has begun must be taken to its
// end, or it would leave locks behind. So work can stop cheaply only before it begins. The other calls take
// no turns, since admission can refuse any of their requests.
//
// It holds no transfer back until callers leave those that are at work, on a node that is short of CPU. Each of
// those lowers a limit on the transfers at work, and answers raise it. The newest of those that wait goes first,
// since it alone can still be answered before its caller sends a copy.
//
// A transfer that waits for a range which is down looks just like one that waits for a core. So a transfer takes
// a turn only once its accounts have answered a read. One that is stuck there holds none, and lowers no limit.
//
// It is safe for concurrent use.
type turns struct {
	// short reports whether the node is short of CPU.
	short func() bool

	mu sync.Mutex
	// wary is how many more answers it takes until transfers need no turns.
	wary    int
	working int
	limit   float64
	// waiting has a channel for each transfer, which is closed at its turn.
	waiting list.List
}

func newTurns(short func() bool) *turns { return &turns{short: short, limit: math.Inf(1)} }

// run calls work, in a turn if need be. reach returns once each of the transfer's accounts has answered.
func (t *turns) run(ctx context.Context, reach, work func() error) error {
	inTurn := t.needed()
	if inTurn {
		if err := reach(); err != nil {
			return err
		}
		if err := t.begin(ctx); err != nil {
			return err
		}
	}
	err := work()
	// A transfer that no range took has waited and not worked.
	t.end(inTurn, ctx.Err() != nil && !errors.Is(err, client.ErrUnavailable) && t.short())
	return err
}

func (t *turns) needed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.wary > 0
}

// begin waits for a turn.
func (t *turns) begin(ctx context.Context) error {
	t.mu.Lock()
	if float64(t.working) >= t.limit && !t.short() {
		// The limit is only for a node that is short of CPU.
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

// end follows a transfer's work, which is wasted if its caller has left a node that is short of CPU.
func (t *turns) end(inTurn, wasted bool) {
	t.mu.Lock()
	if wasted {
		t.wary = waryAnswers
	} else {
		t.wary, t.limit = max(t.wary-1, 0), t.limit+1.0/answersPerLoss
	}
	if inTurn {
		if wasted {
			t.limit = max(min(t.limit, float64(t.working))-1, leastAtWork)
		}
		t.working--
	}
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
