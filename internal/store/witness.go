package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
)

const (
	// askGap is how long new reads gather behind a request for the time that has had no
	// reply. It spares them a second round trip when the nearest peer is in another region.
	askGap = time.Millisecond
	// candidates is how many peers each beat's first request goes to. The quickest of them
	// gets the rest, so a witness that fails holds reads up for no more than a beat.
	candidates = 3
	// maxHeldBytes bounds the responses that wait, each counted with heldOverhead.
	maxHeldBytes = 128 << 20
	heldOverhead = 512
)

// witnesses stamps the reads that came with no stamp, or with one that did not count.
//
// Such a read has already run, and its response is held. The node asks a peer for the time,
// and the reply, set against that peer's earlier frames, is a stamp made after the read
// began. Neither node's loop takes part, so the cost is one round trip for each batch.
type witnesses struct {
	// total counts the reads that have been held.
	total atomic.Uint64

	// mu is never held while sending or answering.
	mu    sync.Mutex
	peers map[ranges.NodeID]*witness
	// nearest has the candidates, and chosen is the first to reply in this beat, or zero.
	nearest []ranges.NodeID
	chosen  ranges.NodeID

	// asked numbers the latest request, which was sent at askedAt. replied is the greatest
	// number that has had a reply.
	asked, replied uint64
	askedAt        clock.Mono

	// held is in order of arrival. doubted has the reads that a reply has failed to clear,
	// which are tried again only with the replies to a poll.
	held, doubted []heldRead
	bytes         int
	stopped       bool
}

// witness is the samples of this process's clock against one peer process's.
type witness struct {
	process ranges.ProcessID
	samples stamp.Samples
}

// heldRead is a read that has run, and may be answered once it has a stamp.
type heldRead struct {
	finishedRead
	size int
	// after is the number of the last request that was sent before the read arrived.
	after    uint64
	deadline clock.Mono
}

// timeFrame follows a frame's first byte, in a request for the time or in its reply.
type timeFrame struct {
	// asker and number name the request. No read waits for one whose number is zero.
	asker  ranges.ProcessID
	number uint64
	// poll means that it went to every candidate. The frame carries this because many later
	// requests may have been sent by the time that a distant peer's reply arrives.
	poll bool
	// Only a reply has the rest.
	witness ranges.ProcessID
	now     clock.Time
	// machine is the witness's. Release 0.2 ends the frame before it, and ignores it.
	machine clock.Machine
	// padding is a number of bytes that end a request and its reply, to show that large frames get through.
	padding int
}

func (f *timeFrame) encode(kind byte) []byte {
	buf := wire.Append(wire.Append(append(make([]byte, 0, 64), kind), f.asker), f.number)
	buf = wire.Append(wire.Append(wire.Append(wire.AppendBool(buf, f.poll), f.witness), f.now.Wall), f.now.Mono)
	return append(wire.Append(buf, f.machine), make([]byte, f.padding)...)
}

func (f *timeFrame) decode(data []byte) error {
	r := wire.NewReader(data)
	wire.Read(&r, &f.asker)
	wire.Read(&r, &f.number)
	f.poll = r.Bool()
	wire.Read(&r, &f.witness)
	wire.Read(&r, &f.now.Wall)
	wire.Read(&r, &f.now.Mono)
	if r.More() {
		wire.Read(&r, &f.machine)
		f.padding = len(r.Rest())
	}
	return r.Err()
}

// sample learns from a peer's header, which was written before it arrived.
func (w *witnesses) sample(node ranges.NodeID, h *health.Header, arrived clock.Mono) {
	w.mu.Lock()
	defer w.mu.Unlock()
	peer := w.peers[node]
	if peer == nil || peer.process != h.Process {
		if w.peers == nil {
			w.peers = make(map[ranges.NodeID]*witness)
		}
		peer = &witness{process: h.Process}
		w.peers[node] = peer
	}
	if peer.samples.Due(h.Sent.Mono) {
		peer.samples.Add(h.Sent, arrived)
	}
}

// timeRequest is one to send once the lock has been released. It may be to nobody.
type timeRequest struct {
	number uint64
	poll   bool
	to     []ranges.NodeID
}

// ask starts a request. The caller holds the lock.
func (w *witnesses) ask(now clock.Mono) timeRequest {
	w.asked, w.askedAt = w.asked+1, now
	if w.chosen != 0 {
		return timeRequest{number: w.asked, to: []ranges.NodeID{w.chosen}}
	}
	return timeRequest{number: w.asked, poll: true, to: w.nearest}
}

func (s *Store) askTime(request timeRequest) {
	for _, node := range request.to {
		s.cfg.Network.Send(node, (&timeFrame{asker: s.cfg.Process, number: request.number, poll: request.poll}).encode(timeRequestFrame))
	}
}

// hold keeps a read's response until a peer's clock has cleared it.
func (s *Store) hold(read finishedRead) {
	w, now := &s.witnesses, s.cfg.Clock.Now().Mono
	h := heldRead{finishedRead: read, size: read.resp.SizeVT() + heldOverhead, deadline: now.Add(maxPark)}
	var request timeRequest
	w.mu.Lock()
	stopped, full := w.stopped, w.bytes >= maxHeldBytes && !read.system()
	if !stopped && !full {
		h.after, w.bytes = w.asked, w.bytes+h.size
		w.held = append(w.held, h)
		if w.replied == w.asked || now.Sub(w.askedAt) >= askGap {
			request = w.ask(now)
		}
	}
	w.mu.Unlock()
	switch {
	case stopped:
		read.done(refusal(api.Code_CODE_UNAVAILABLE, nil, ErrStopped.Error()))
	case full:
		read.done(s.admission.Refuse(admission.WaitingForClock))
	default:
		w.total.Add(1)
		s.askTime(request)
	}
}

// deliverTime takes a request for the time, or a reply, on the network's goroutine.
func (s *Store) deliverTime(from ranges.NodeID, kind byte, data []byte) {
	var f timeFrame
	switch {
	case f.decode(data) != nil:
		s.inbox.post(func() { s.counters.BadFrames++ }, nil)
	case kind == timeRequestFrame:
		f.witness, f.now, f.machine = s.cfg.Process, s.cfg.Clock.Now(), s.cfg.Machine
		s.cfg.Network.Send(from, f.encode(timeReplyFrame))
	case f.asker != s.cfg.Process:
	case f.number == 0:
		s.hearWhereabouts(from, &f)
	default:
		s.hearTime(from, &f)
	}
}

// hearTime answers the reads that a reply clears.
func (s *Store) hearTime(from ranges.NodeID, reply *timeFrame) {
	reads, stamps, next := s.witnesses.take(from, reply, s.cfg.Clock.Now().Mono)
	s.askTime(next)
	for i := range stamps {
		stamps[i].Local = reply.machine == s.cfg.Machine
	}
	now := s.cfg.Clock.Now()
	s.keepDoubted(slices.DeleteFunc(reads, func(h heldRead) bool {
		cleared := slices.ContainsFunc(stamps, func(by stamp.Stamp) bool { return h.door.confirms(h.before, now, by) })
		if cleared {
			s.answerRead(&h.finishedRead)
		}
		return cleared
	}))
}

// take removes the reads that arrived before the reply's request was sent. It returns them
// with the stamps that the reply makes, and a request for the reads that have come since.
func (w *witnesses) take(from ranges.NodeID, reply *timeFrame, now clock.Mono) (reads []heldRead, stamps []stamp.Stamp, next timeRequest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	peer := w.peers[from]
	if peer == nil || peer.process != reply.witness || reply.number > w.asked {
		return nil, nil, next
	}
	if reply.poll && reply.number > w.replied {
		w.chosen = cmp.Or(w.chosen, from)
	}
	w.replied = max(w.replied, reply.number)
	if reply.poll {
		w.doubted = slices.DeleteFunc(w.doubted, func(h heldRead) bool {
			if h.after < reply.number {
				reads = append(reads, h)
			}
			return h.after < reply.number
		})
	}
	covered := slices.IndexFunc(w.held, func(h heldRead) bool { return h.after >= reply.number })
	if covered < 0 {
		covered = len(w.held)
	}
	reads, w.held = append(reads, w.held[:covered]...), slices.Delete(w.held, 0, covered)
	for i := range reads {
		w.bytes -= reads[i].size
	}
	if n := len(w.held); n > 0 && w.held[n-1].after == w.asked {
		next = w.ask(now)
	}
	if len(reads) > 0 {
		stamps = slices.Collect(peer.samples.All(reply.now))
	}
	return reads, stamps, next
}

// keepDoubted holds reads for the next poll. One whose grant no longer stands, even by this
// machine's clocks, starts again instead.
func (s *Store) keepDoubted(reads []heldRead) {
	if len(reads) == 0 {
		return
	}
	w, reads := &s.witnesses, s.restartLapsed(reads)
	w.mu.Lock()
	stopped := w.stopped
	if !stopped {
		w.doubted = append(w.doubted, reads...)
		for i := range reads {
			w.bytes += reads[i].size
		}
	}
	w.mu.Unlock()
	if stopped {
		refuseHeld(reads, ErrStopped.Error())
	}
}

// restartLapsed returns the reads that are still worth holding, and disposes of the others.
func (s *Store) restartLapsed(reads []heldRead) []heldRead {
	now := s.cfg.Clock.Now()
	return slices.DeleteFunc(reads, func(h heldRead) bool {
		switch {
		case !h.door.confirms(h.before, now, stamp.Stamp{}):
			s.reroute(h.request)
		case now.Mono >= h.deadline:
			h.done(refusal(api.Code_CODE_UNAVAILABLE, h.before.desc, "no peer's clock has confirmed that this node still holds the lease"))
		default:
			return false
		}
		return true
	})
}

func refuseHeld(reads []heldRead, why string) {
	for i := range reads {
		reads[i].done(refusal(api.Code_CODE_UNAVAILABLE, nil, why))
	}
}

// pollWitnesses runs on each beat. It chooses the candidates afresh, and asks them all on
// behalf of any reads that are still held.
func (s *Store) pollWitnesses() {
	w, now := &s.witnesses, s.now.Mono
	s.askWhereabouts()
	// A peer that has missed its beats is probably down, however near it was.
	distance := func(l *link) time.Duration { return l.RoundTrip + max(now.Sub(l.LatestAt)-redirectQuiet, 0) }
	byDistance := slices.SortedStableFunc(slices.Values(s.links), func(a, b *link) int { return cmp.Compare(distance(a), distance(b)) })
	heard := slices.DeleteFunc(byDistance, func(l *link) bool {
		return l.Latest.EchoProcess != s.cfg.Process || l.Condition() == health.Silent
	})
	// A peer on this machine would reply first, and its stamp is of little use beside other machines.
	spread := slices.ContainsFunc(heard, func(l *link) bool { return elsewhere(l.whereabouts.machine, s.cfg.Machine) })
	nearest := make([]ranges.NodeID, 0, candidates)
	for _, l := range heard {
		if (!spread || l.whereabouts.machine != s.cfg.Machine) && len(nearest) < candidates {
			nearest = append(nearest, l.node)
		}
	}

	w.mu.Lock()
	for node := range w.peers {
		if s.links.find(node) == nil {
			delete(w.peers, node)
		}
	}
	w.nearest, w.chosen = nearest, 0
	// A read that has had no reply keeps its place while it can still be cleared, since its
	// reply may be on the way.
	reads := w.doubted
	w.held, w.doubted = slices.DeleteFunc(w.held, func(h heldRead) bool {
		lapsed := now >= h.deadline || !h.door.confirms(h.before, s.now, stamp.Stamp{})
		if lapsed {
			reads = append(reads, h)
		}
		return lapsed
	}), nil
	for i := range reads {
		w.bytes -= reads[i].size
	}
	w.mu.Unlock()

	s.keepDoubted(reads)

	var request timeRequest
	w.mu.Lock()
	if len(w.held)+len(w.doubted) > 0 {
		w.chosen = 0
		request = w.ask(now)
	}
	w.mu.Unlock()
	s.askTime(request)
}

// stop refuses every read that is held, and all later ones.
func (w *witnesses) stop() {
	w.mu.Lock()
	reads := slices.Concat(w.held, w.doubted)
	w.held, w.doubted, w.stopped = nil, nil, true
	w.mu.Unlock()
	refuseHeld(reads, ErrStopped.Error())
}
