package store

import (
	"sync"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Past maxInboxFrameBytes the loop is too far behind. Frames are then lost, which Raft
// repairs. Requests need no limit here, since each holds a ticket.
const maxInboxFrameBytes = 128 << 20

// inbox is how other goroutines reach the loop.
type inbox struct {
	// wake holds a token while something in the inbox should not wait for a beat.
	// prompt holds one while it should not wait for the next round either.
	wake, prompt chan struct{}

	mu         sync.Mutex
	waiting    mail
	frameBytes int
	closed     bool

	// taken is the loop's, and is reused.
	taken mail
}

type mail struct {
	frames   []arrival
	requests []request
	calls    []call
	// evaluated is in the order of evaluation, for each pipeline.
	evaluated []*evaluated
}

type arrival struct {
	from  ranges.NodeID
	frame []byte
	at    clock.Mono
}

// call runs on the loop. If the loop has stopped, stopped runs instead.
type call struct {
	run, stopped func()
}

func (in *inbox) addFrame(a arrival, urgent bool) {
	in.mu.Lock()
	if !in.closed && in.frameBytes < maxInboxFrameBytes {
		in.waiting.frames = append(in.waiting.frames, a)
		in.frameBytes += len(a.frame)
	}
	in.mu.Unlock()
	if urgent {
		signal(in.wake)
	}
}

func (in *inbox) addRequest(q request) (accepted bool) {
	in.mu.Lock()
	if accepted = !in.closed; accepted {
		in.waiting.requests = append(in.waiting.requests, q)
	}
	in.mu.Unlock()
	signal(in.wake)
	return accepted
}

// addEvaluated has no limit of its own, since an evaluated write can no longer be refused.
func (in *inbox) addEvaluated(e *evaluated) (accepted bool) {
	in.mu.Lock()
	if accepted = !in.closed; accepted {
		in.waiting.evaluated = append(in.waiting.evaluated, e)
	}
	in.mu.Unlock()
	signal(in.wake)
	return accepted
}

// post has the loop call run. stopped may be nil.
func (in *inbox) post(run, stopped func()) {
	in.mu.Lock()
	closed := in.closed
	if !closed {
		in.waiting.calls = append(in.waiting.calls, call{run, stopped})
	}
	in.mu.Unlock()
	if closed && stopped != nil {
		stopped()
	}
	signal(in.wake)
}

// take empties the inbox. The result is good until the next take.
func (in *inbox) take() *mail {
	for _, c := range [...]chan struct{}{in.wake, in.prompt} {
		select {
		case <-c:
		default:
		}
	}
	old := &in.taken
	clear(old.frames)
	clear(old.requests)
	clear(old.calls)
	clear(old.evaluated)
	spare := mail{old.frames[:0], old.requests[:0], old.calls[:0], old.evaluated[:0]}

	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.waiting, in.frameBytes = in.waiting, spare, 0
	return &in.taken
}

// close refuses all later mail, and returns what is left.
func (in *inbox) close() *mail {
	in.mu.Lock()
	in.closed = true
	in.mu.Unlock()
	return in.take()
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
