package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/internal/base/driver"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// HeardEvery spaces the reports of where a node's frames come from.
const HeardEvery = time.Second

// frameReceiver passes the frames of one lane to the store.
type frameReceiver struct {
	lane    lane
	version *version.Gate
	member  memberCheck
	// store and heard are nil if member refuses everyone.
	store Receiver
	heard func(ranges.NodeID, string)
	// driver is nil if each connection is read by its own goroutine.
	driver *driver.Driver

	mu      sync.Mutex
	sources map[ranges.NodeID]*frameSource
	// accepted counts connections, and so numbers them.
	accepted uint64
}

// frameSource lets only the latest of a node's connections deliver, from its first frame on. An
// older one can still have frames in flight, which would otherwise arrive after later ones.
type frameSource struct {
	// conns counts those that use it, under frameReceiver.mu. The last one removes it.
	conns int
	// back is nil once that connection has ended. heardAt is when its latest frame came, counted from processStart.
	back    atomic.Pointer[wayBack]
	heardAt atomic.Int64

	mu     sync.Mutex
	latest uint64
	conn   *framed.Conn
}

// attach numbers a connection, and must be followed by detach.
func (r *frameReceiver) attach(from ranges.NodeID) (*frameSource, uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sources == nil {
		r.sources = map[ranges.NodeID]*frameSource{}
	}
	if r.sources[from] == nil {
		r.sources[from] = new(frameSource)
	}
	r.sources[from].conns++
	r.accepted++
	return r.sources[from], r.accepted
}

func (r *frameReceiver) detach(from ranges.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sources[from].conns--; r.sources[from].conns == 0 {
		delete(r.sources, from)
		if r.lane == heartbeatLane {
			r.store.HangUp(from)
		}
	}
}

// serve returns when the connection is of no more use. Its caller learns why by dialling again.
func (r *frameReceiver) serve(_ context.Context, conn *framed.Conn) {
	impatient := time.AfterFunc(rpc.HandshakeTimeout, conn.Close)
	defer impatient.Stop()
	opening, err := conn.Receive(nil, maxHandshake)
	if err != nil {
		return
	}
	ours := speaking(r.version.Stage())
	h, err := decodeHandshake(opening, ours)
	if err == nil {
		err = r.member(h)
	}
	if err != nil {
		// The caller hangs up once it has read this. To hang up first could discard it.
		if answer, err := (proto.MarshalOptions{}).MarshalAppend(ours.encode(), status.Convert(err).Proto()); err == nil && conn.Send(answer) == nil {
			_, _ = conn.Receive(nil, 0)
		}
		return
	}
	impatient.Stop()
	// The number is taken before the answer, so that the caller's next connection gets a higher one.
	source, number := r.attach(h.from)
	defer r.detach(h.from)
	if conn.Send(ours.encode()) != nil {
		return
	}
	back := &wayBack{conn, h.addr, h.newest}
	defer source.back.CompareAndSwap(back, nil)
	var heardAt time.Time
	_ = conn.Each(r.driver, rpc.MaxMessage, func(frame []byte) bool { // The caller learns why it ended by dialling again.
		switch {
		case shutsOut(r.version, h.newest):
			return false
		case len(frame) > 0:
			return source.deliver(r.store, h.from, frame, back, number)
		case conn.Send(nil) != nil || conn.Backlog() > maxHandshake:
			return false
		case time.Since(heardAt) >= HeardEvery-pingEvery/2:
			heardAt = time.Now()
			r.heard(h.from, h.addr)
		}
		return true
	})
}

// deliver reports false if a later connection has taken over.
func (s *frameSource) deliver(to Receiver, from ranges.NodeID, frame []byte, on *wayBack, number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number < s.latest {
		return false
	}
	if number > s.latest {
		// The old one may be half open, and would then never end by itself.
		if s.conn != nil {
			s.conn.Close()
		}
		s.latest, s.conn = number, on.conn
	}
	s.noteFrame(on)
	to.Deliver(from, frame)
	return true
}
