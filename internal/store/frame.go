package store

import (
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// A frame is one byte that says whether it is urgent, a health.Header, a
// vouch.Note, and any number of messages. The two kinds for the time hold a timeFrame instead.
const (
	routineFrame byte = iota
	urgentFrame
	timeRequestFrame
	timeReplyFrame
	// heartbeatFrame is followed by a message of package heartbeat.
	heartbeatFrame
	// pieceFrame is an urgent one that has a piece of a parcel before its messages.
	pieceFrame
)

// hasClaim is set in the first byte of a frame in which a proof.Claim follows the note.
const hasClaim byte = 0x80

// Deliver takes a frame from another node. One that nobody waits for does not
// wake the loop, so an idle node wakes for its own beats only.
func (s *Store) Deliver(from ranges.NodeID, frame []byte) {
	switch {
	case len(frame) == 0 || from == s.cfg.Node:
	case frame[0] == timeRequestFrame || frame[0] == timeReplyFrame:
		s.deliverTime(from, frame[0], frame[1:])
	case frame[0] == heartbeatFrame:
		if s.heartbeats.Receive(from, frame[1:]) != nil {
			s.inbox.post(func() { s.counters.BadFrames++ }, nil)
		}
	default:
		s.inbox.addFrame(arrival{from, frame, s.cfg.Clock.Now().Mono}, frame[0]&^hasClaim != routineFrame)
	}
}

func (s *Store) receive(a arrival) {
	r := wire.NewReader(a.frame[1:])
	var header health.Header
	var note vouch.Note
	var claim proof.Claim
	if header.Decode(&r) == nil && note.Decode(&r) == nil && a.frame[0]&hasClaim != 0 {
		claim = proof.ReadClaim(&r)
	}
	if r.Err() != nil {
		s.counters.BadFrames++
		return
	}
	l := s.link(a.from)
	if !s.hear(l, &header, a) {
		return
	}
	if s.hearClaim(l, claim); !s.takesPart() {
		return
	}
	s.hearNote(l, &header, &note)
	if a.frame[0]&^hasClaim == pieceFrame {
		s.receivePiece(l, &r)
	}
	s.receiveMessages(l, &r)
}

func (s *Store) receiveMessages(l *link, r *wire.Reader) {
	var m consensus.Message
	for r.More() && s.failure == nil {
		if m.Decode(r) != nil {
			s.counters.BadFrames++
			return
		}
		s.dispatch(&m, l)
	}
}

// hear takes in a frame's header, and reports whether to heed its messages.
func (s *Store) hear(l *link, h *health.Header, a arrival) bool {
	if h.Flags&health.Sharing != 0 {
		l.wantedAt = s.now.Mono
	}
	if !s.bothCurrent(l, h) {
		return false
	}
	earlier := l.Latest.Process
	if !l.Hear(h, a.at, s.cfg.Process) {
		return false
	}
	s.witness(l, h)
	if h.EchoProcess == s.cfg.Process {
		l.measureLag()
		l.out.echoed(h.Echo, a.at, l.RoundTrip, l.bestTrip)
	}
	if earlier != 0 && earlier != h.Process {
		s.peerRestarted(l)
	}
	return true
}

func (s *Store) dispatch(m *consensus.Message, from *link) {
	if m.Kind == consensus.Aside {
		s.receiveAside(m, from)
		return
	}
	r := s.replicas[m.Range]
	if r == nil {
		// The split that makes it may have committed earlier in this very frame.
		s.host.Process()
		r = s.replicas[m.Range]
	}
	if r != nil && m.RecoveryEpoch != r.state.Desc.RecoveryEpoch() {
		if !r.meetEpoch(m, from) {
			return
		}
		r = s.replicas[m.Range]
	}
	switch {
	case m.To <= s.tombstones[m.Range]:
		from.answer(m, consensus.Gone)
	case r == nil || m.To > r.self:
		if !s.snapshots.installing(m.Range) {
			from.answer(m, consensus.Absent)
		}
	case m.To < r.self:
	case m.Kind == consensus.Append && !r.state.Desc.System() && s.backlog() > admission.MaxFollowerBacklog:
	default:
		r.receive(m, from)
	}
}

// sendFrames returns when it will next have one to send.
func (s *Store) sendFrames() (next clock.Mono) {
	beat := s.pulse.framesAt != 0 && s.now.Mono >= s.pulse.framesAt
	if beat {
		s.pulse.framesAt = 0
	}
	next = clock.Never
	for _, l := range s.links {
		for owed := beat; owed || l.out.due(s.now.Mono) <= s.now.Mono; owed = false {
			s.sendFrame(l)
		}
		next = min(next, l.out.due(s.now.Mono))
	}
	return next
}

func (s *Store) sendFrame(l *link) {
	h := health.Header{
		Process: s.cfg.Process, Sent: s.now, Progress: s.self.disk.Progress(), Pace: s.self.disk.Latest(),
		Started: s.self.startPosition, Synced: s.log.Position(), Witness: s.log.Witness(l.node),
		Strain: s.strain(), Work: health.Work{Leases: s.self.leases, Load: s.self.load.rate},
	}
	l.Echo(&h)
	if l.shared > 0 {
		h.Flags |= health.Sharing
	}
	if s.self.willing {
		h.Flags |= health.Willing
	}
	if s.self.diskFull {
		h.Flags |= health.Full
	}
	if s.cfg.Copied && !s.self.vetted {
		h.Flags |= health.Unproved
	}
	if l.behind(s.now.Mono) {
		h.Flags |= health.Behind
	}
	if l.heartbeats.Flowing(s.now.Mono) {
		h.Flags |= health.Quick
	}
	if l.outlier {
		h.Flags |= health.Lagging
	}
	if l.Clogged {
		h.Flags |= health.Clogged
	}
	kind := routineFrame
	if l.out.pieceDue(s.now.Mono) <= s.now.Mono {
		kind = pieceFrame
	} else if l.out.haste != consensus.Lazy || l.out.prompt || l.far() {
		kind = urgentFrame
	}
	var scratch [192]byte
	header := l.heartbeats.AppendNote(h.Encode(append(scratch[:0], kind)), l.Latest.Process, s.now.Mono)
	if s.claims.sent {
		header[0] |= hasClaim
		header = s.claims.own.Append(header)
	}
	if kind == pieceFrame {
		header = s.appendPiece(header, l)
	}
	frame := l.out.frame(header, s.now.Mono)
	s.counters.Frames++
	s.counters.FrameBytes += uint64(len(frame))
	s.cfg.Network.Send(l.node, frame)
}
