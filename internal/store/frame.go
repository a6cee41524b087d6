package store

import (
	"fmt"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/consensus"
	"tallybrook.example/leasekeeper/internal/health"
	"tallybrook.example/leasekeeper/internal/raftlog"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/vouch"
	"tallybrook.example/leasekeeper/internal/wire"
)

// A frame is one byte that says whether it is urgent, a health.Header, a
// vouch.Note, and any number of messages.
const (
	routineFrame byte = iota
	urgentFrame
)

// Deliver takes a frame from another node. One that nobody waits for does not
// wake the loop, so an idle node wakes for its own beats only.
func (s *Store) Deliver(from ranges.NodeID, frame []byte) {
	if len(frame) > 0 && from != s.cfg.Node {
		s.inbox.addFrame(arrival{from, frame[1:], s.cfg.Clock.Now().Mono}, frame[0] == urgentFrame)
	}
}

func (s *Store) receive(a arrival) {
	r := wire.NewReader(a.frame)
	var header health.Header
	var note vouch.Note
	if header.Decode(&r) != nil || note.Decode(&r) != nil {
		s.counters.BadFrames++
		return
	}
	l := s.links.obtain(a.from)
	if !s.hear(l, &header, a) || !s.self.vetted {
		return
	}
	s.hearNote(l, &header, &note)
	var m consensus.Message
	for r.More() && s.failure == nil {
		if m.Decode(&r) != nil {
			s.counters.BadFrames++
			return
		}
		s.dispatch(&m, l)
	}
}

// hear takes in a frame's header, and reports whether to heed its messages.
func (s *Store) hear(l *link, h *health.Header, a arrival) bool {
	if health.RolledBack(s.cfg.Process, s.self.startPosition, h.Witness) {
		s.fail(fmt.Errorf("%w: its log ended at write %d, and node %d saw write %d", ErrOldDisk, s.self.startPosition, l.node, h.Witness.Position))
		return false
	}
	if h.Flags&health.Sharing != 0 {
		l.wantedAt = s.now.Mono
	}
	witness := s.log.Witness(l.node)
	if health.RolledBack(h.Process, h.Started, witness) {
		// Our next frame tells it so.
		if h.Process > witness.Process && l.rolledBack != h.Process {
			l.rolledBack = h.Process
			s.cfg.Logger.Warn("ignoring a peer whose disk is older than it was", "peer", l.node)
		}
		return false
	}

	earlier := l.Latest.Process
	if !l.Hear(h, a.at, s.cfg.Process) {
		return false
	}
	if h.Synced > witness.Position {
		s.log.SetWitness(l.node, raftlog.Witness{Process: h.Process, Position: h.Synced})
	}
	if h.EchoProcess == s.cfg.Process {
		l.out.echoed(h.Echo, a.at)
		l.measureLag()
	}
	if earlier != 0 && earlier != h.Process {
		s.peerRestarted(l)
	}
	return true
}

func (s *Store) dispatch(m *consensus.Message, from *link) {
	r := s.replicas[m.Range]
	if r == nil {
		// The split that makes it may have committed earlier in this very frame.
		s.host.Process()
		r = s.replicas[m.Range]
	}
	if r != nil && m.To > r.self {
		s.destroy(r) // A node gets a new replica only after its old one has left.
		r = nil
	}
	switch {
	case m.To <= s.tombstones[m.Range]:
		from.answer(m, consensus.Gone)
	case r == nil:
		if !s.snapshots.installing(m.Range) {
			from.answer(m, consensus.Absent)
		}
	case m.To < r.self:
	case m.Kind == consensus.Append && !r.state.Desc.System() && s.backlog() > maxFollowerBacklog:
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
		l.out.prompt = l.out.prompt || l.vouching.reply.Due(s.vouching.until) <= s.now.Mono
		for owed := beat; owed || l.out.due(s.now.Mono) <= s.now.Mono; owed = false {
			s.sendFrame(l)
		}
		next = min(next, l.out.due(s.now.Mono), l.vouching.reply.Due(s.vouching.until))
	}
	return next
}

func (s *Store) sendFrame(l *link) {
	h := health.Header{
		Process: s.cfg.Process, Sent: s.now, Progress: s.self.disk.Progress(),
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
	if l.behind(s.now.Mono) {
		h.Flags |= health.Behind
	}
	kind := routineFrame
	if l.out.haste != consensus.Lazy || l.out.prompt || l.far() {
		kind = urgentFrame
	}
	var scratch [192]byte
	note := s.note(l)
	frame := l.out.frame(note.Encode(h.Encode(append(scratch[:0], kind))), s.now.Mono)
	s.counters.Frames++
	s.counters.FrameBytes += uint64(len(frame))
	s.cfg.Network.Send(l.node, frame)
}
