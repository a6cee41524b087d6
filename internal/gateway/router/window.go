package router

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// A request that gets its turn with less than tooLate left would probably be answered after
	// its caller had gone. If every turn went to such a one, the node would work for nobody.
	tooLate = 3 * admission.WindowTime
	// relayWait is how long a node holds a request that it forwards. Its sender has the better
	// place for a backlog, and learns of one by the refusal.
	relayWait = 2 * admission.WindowTime

	heldBack = "overloaded: not sent, since the node has yet to answer this caller's earlier requests"
)

// windows keeps the requests to one destination within what admission.WindowTime describes.
type windows struct {
	// A client has only its own. A node also has one for each of its callers that is active,
	// so that one's backlog does not hold up another's requests.
	own    window
	others map[uint32]*window
	// spare and parked are from the node's last frame. Release 0.2 tells neither.
	spare, parked int
	// flying and held count the destination's attempts in each of those states.
	flying, held int
	// roundTrip is the shortest that the stream has shown, or zero.
	roundTrip time.Duration
}

// window is one caller's at one destination.
type window struct {
	flying int
	// earned is the answers that have lately come, less the refusals for load. So a refused
	// request goes on taking room for a while, and a node is sent little that it would refuse.
	earned admission.Recent
	// backlog and late have the attempts that are held, and some that have been settled since.
	// Those in late have been passed over, in that order. They go only if nothing else waits.
	backlog backlog
	late    []*attempt
}

// stage says where an attempt is in its window.
type stage uint8

const (
	outside stage = iota // it needs no room, or has been settled
	held                 // it waits for room
	flying               // it takes room
)

func (ws *windows) of(caller uint32) *window {
	if caller == 0 {
		return &ws.own
	}
	w := ws.others[caller]
	if w == nil {
		if ws.others == nil {
			ws.others = map[uint32]*window{}
		}
		w = new(window)
		ws.others[caller] = w
	}
	return w
}

func (ws *windows) hasRoom(w *window, now clock.Mono) bool {
	spare := ws.spare
	if spare == 0 {
		spare = admission.SpareWindow
	}
	earned := w.earned.Count(now)
	inTransit := max(earned, 0) * float64(min(ws.roundTrip, admission.WindowTime)) / float64(admission.WindowTime)
	return max(w.flying-ws.parked, 0) < spare+int(math.Round(earned+inTransit))
}

// noteRoundTrip takes one that included no request's service.
func (ws *windows) noteRoundTrip(took time.Duration) {
	if ws.roundTrip == 0 || took < ws.roundTrip {
		ws.roundTrip = took
	}
}

// move is the only place where an attempt's stage changes, so that the counts follow it.
func (ws *windows) move(a *attempt, to stage) {
	ws.count(a, -1)
	a.stage = to
	ws.count(a, 1)
	ws.parked = min(ws.parked, ws.flying)
}

func (ws *windows) count(a *attempt, n int) {
	switch a.stage {
	case outside:
	case held:
		ws.held += n
	case flying:
		ws.flying += n
		a.window.flying += n
	}
}

// admit reports whether a new attempt may be sent now. If not, it is held until release sends it.
func (ws *windows) admit(a *attempt) bool {
	if !admission.NeedsRoom(&a.req) {
		return true
	}
	w := ws.of(a.req.Caller)
	if a.window = w; len(w.backlog) == 0 && ws.hasRoom(w, a.at) {
		ws.move(a, flying)
		return true
	}
	ws.move(a, held)
	heap.Push(&w.backlog, a)
	return false
}

// earn follows the node's response to a.
func (a *attempt) earn(resp *api.Response, now clock.Mono) {
	switch {
	case a.window == nil:
	case resp.Error.GetCode() == api.Code_CODE_OVERLOADED:
		a.window.earned.Add(-1, now)
	default:
		a.window.earned.Add(1, now)
	}
}

// hear takes a frame, once the attempts that it answers have been settled.
func (ws *windows) hear(frame *api.Responses) {
	ws.spare, ws.parked = int(frame.SpareWindow), min(int(frame.Parked), ws.flying)
}

// tidy lets go of attempts whose calls have ended, and of the windows of callers that have gone quiet.
func (ws *windows) tidy(now clock.Mono) {
	ws.own.dropSettled()
	for caller, w := range ws.others {
		if w.dropSettled(); w.flying == 0 && !w.waiting() && math.Abs(w.earned.Count(now)) < 1 {
			delete(ws.others, caller)
		}
	}
}

func (w *window) waiting() bool { return len(w.backlog)+len(w.late) > 0 }

func (w *window) dropSettled() {
	for len(w.backlog) > 0 && w.backlog[0].stage != held {
		heap.Pop(&w.backlog)
	}
	w.late = slices.DeleteFunc(w.late, func(a *attempt) bool { return a.stage != held })
}

// next takes the held attempt whose turn it is, or returns nil.
func (w *window) next(now clock.Mono) *attempt {
	needed := tooLate
	if len(w.late) > 0 {
		// Some requests will fail in any case. Those that go should then have time to spare, since
		// on a full node a write can take longer than tooLate.
		needed = 2 * tooLate
	}
	for len(w.backlog) > 0 {
		switch a := heap.Pop(&w.backlog).(*attempt); {
		case a.stage != held:
		case a.call.late(needed, now):
			w.late = append(w.late, a)
		default:
			return a
		}
	}
	// The last to be passed over has the most time left.
	for len(w.late) > 0 {
		last := len(w.late) - 1
		a := w.late[last]
		if w.late = slices.Delete(w.late, last, last+1); a.stage == held {
			return a
		}
	}
	return nil
}

// late reports whether c has too little time left to be worth a turn that another could use.
// A call with a short timeout is late only once half of it has passed.
func (c *call) late(needed time.Duration, now clock.Mono) bool {
	left := c.deadline.Sub(now)
	if deadline, set := c.ctx.Deadline(); set {
		left = min(left, time.Until(deadline))
	}
	return left < min(needed, now.Sub(c.started))
}

// release sends as many of dest's held attempts as have room.
func (r *Router) release(dest *destination, now clock.Mono) {
	if dest.windows.held == 0 {
		return
	}
	r.releaseFrom(dest, &dest.windows.own, now)
	for w := range valuesOf(r, dest.windows.others) {
		r.releaseFrom(dest, w, now)
	}
}

func (r *Router) releaseFrom(dest *destination, w *window, now clock.Mono) {
	for w.waiting() && dest.windows.hasRoom(w, now) {
		switch a := w.next(now); {
		case a == nil:
		case a.forsaken(now):
			a.call.leave("silent")
			r.retry(a.call, now)
		case r.moved(a, now):
			a.call.leave("no longer the holder")
			r.dispatch(a.call, now)
		default:
			dest.windows.move(a, flying)
			a.at, a.call.wake = now, now.Add(silence)
			r.transmitSoon(dest, a)
		}
	}
}

// backlog is a heap with the oldest call first, so that a retry keeps its place.
type backlog []*attempt

func (b backlog) Len() int { return len(b) }

func (b backlog) Less(i, j int) bool { return b[i].call.started < b[j].call.started }

func (b backlog) Swap(i, j int) { b[i], b[j] = b[j], b[i] }

func (b *backlog) Push(a any) { *b = append(*b, a.(*attempt)) }

func (b *backlog) Pop() any {
	last := len(*b) - 1
	a := (*b)[last]
	(*b)[last], *b = nil, (*b)[:last]
	return a
}
