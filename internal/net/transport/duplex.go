package transport

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/framed"
)

// On a connection that carries frames one way, TCP answers nearly every frame with a packet that
// holds only an acknowledgement. So of two nodes, the one with the higher ID sends its frames back
// on the connection that the other has dialled, and the acknowledgements ride with them.
//
// It still dials a connection of its own, and pings it. That handshake is what entitles it to
// send, and the connection takes its frames whenever the other's has fallen quiet. So neither
// node has to agree with the other on who dials, or on who replaces a connection.

// wayBack is the connection on which a node's latest frame came.
type wayBack struct {
	conn *framed.Conn
	// addr and newest are from its handshake.
	addr   string
	newest version.Cluster
}

// shared returns the peer's connection if the sender's frames are to go on that, and otherwise nil.
// The caller holds the sender's lock, and the sender has a connection.
func (s *frameSender) shared(now time.Time) *framed.Conn {
	if s.t.cfg.Node < s.to {
		return nil
	}
	source := s.t.receivers[s.lane].Load().sourceOf(s.to)
	if source == nil || now.Sub(processStart)-time.Duration(source.heardAt.Load()) >= silentAfter {
		return nil
	}
	// A copy of the peer's directory may be calling from elsewhere, under the same ID.
	if back := source.back.Load(); back != nil && back.addr == s.conn.addr && !shutsOut(s.conn.version, back.newest) {
		return back.conn
	}
	return nil
}

// processStart lets a time be kept in an integer, and still be on the monotonic clock.
var processStart = time.Now()

// noteFrame follows each frame that the source has delivered from a connection that its node dialled.
func (s *frameSource) noteFrame(on *wayBack) {
	s.back.Store(on)
	s.heardAt.Store(int64(time.Since(processStart)))
}

// sourceOf returns nil unless the node has an open connection whose handshake was accepted. r may be nil.
func (r *frameReceiver) sourceOf(node ranges.NodeID) *frameSource {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sources[node]
}

// deliverReturned takes a frame that has come back on a connection which this node dialled.
// It is dropped unless its sender has been accepted as a caller too.
func (t *Transport) deliverReturned(from destination, frame []byte) {
	r := t.receivers[from.lane].Load()
	if source := r.sourceOf(from.to); source != nil {
		source.mu.Lock()
		defer source.mu.Unlock()
		r.store.Deliver(from.to, frame)
	}
}
