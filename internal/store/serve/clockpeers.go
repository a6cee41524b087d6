package serve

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
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// askGap is how long new reads gather behind a request for the time that has had no
	// reply. It spares them a second round trip when the nearest peer is in another region.
	askGap = time.Millisecond
	// candidates is how many peers each tick's first request goes to. The quickest of them
	// gets the rest, so a clock peer that fails holds reads up for no more than a tick.
	candidates = 3
	// MaxHeldBytes bounds the responses that wait, each counted with heldOverhead.
	MaxHeldBytes = 128 << 20
	heldOverhead = 512
)

// ClockPeers stamps the reads that came with no stamp, or with one that did not count.
// A clock peer is a node that the holder asks for the time, in case its own clock has been frozen.
//
// Such a read has already run, and its response is held. The node asks a peer for the time,
// and the reply, set against that peer's earlier frames, is a stamp made after the read
// began. Neither node's loop takes part, so the cost is one round trip for each batch.
//
// The peer may have been frozen too. If the caller's wall clock suggests a freeze, the read therefore
// also waits for a majority's promises in answer to heartbeats that followed it, which rests on no clock.
type ClockPeers struct {
	// Total counts the reads that have been held.
	Total atomic.Uint64

	// mu is never held while sending or answering.
	mu    sync.Mutex
	peers map[ranges.NodeID]*clockPeer
	// nearest has the candidates, and Chosen is the first to reply in this tick, or zero.
	nearest []ranges.NodeID
	Chosen  ranges.NodeID

	// asked numbers the latest request, which was sent at askedAt. replied is the greatest
	// number that has had a reply.
	asked, replied uint64
	askedAt        clock.Mono

	// held is in order of arrival. doubted has the reads that a reply has failed to clear,
	// which are tried again only with the replies to a poll.
	held, doubted []heldRead
	Bytes         int
	stopped       bool
}

// clockPeer holds the samples of this process's clock against one peer process's.
type clockPeer struct {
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
	// since is the zero Stamp, or one that leaves out every promise from before the read.
	since stamp.Stamp
}

// Sample learns from a peer's header, which was written before it arrived.
func (w *ClockPeers) Sample(node ranges.NodeID, h *health.Header, arrived clock.Mono) {
	w.mu.Lock()
	defer w.mu.Unlock()
	remote := w.peers[node]
	if remote == nil || remote.process != h.Process {
		if w.peers == nil {
			w.peers = make(map[ranges.NodeID]*clockPeer)
		}
		remote = &clockPeer{process: h.Process}
		w.peers[node] = remote
	}
	if remote.samples.Due(h.Sent.Mono) {
		remote.samples.Add(h.Sent, arrived)
	}
}

// ask starts a request. The caller holds the lock.
func (w *ClockPeers) ask(now clock.Mono) peer.TimeRequest {
	w.asked, w.askedAt = w.asked+1, now
	if w.Chosen != 0 {
		return peer.TimeRequest{Number: w.asked, To: []ranges.NodeID{w.Chosen}}
	}
	return peer.TimeRequest{Number: w.asked, Poll: true, To: w.nearest}
}

// hold keeps a read's response until a peer's clock has cleared it.
func (s *Server) hold(read finishedRead) {
	w, now := &s.ClockPeers, s.loop.Clock.Now()
	h := heldRead{finishedRead: read, size: read.resp.SizeVT() + heldOverhead, deadline: now.Mono.Add(MaxPark)}
	if stamp.SuggestsFreeze(clock.Wall(read.GetStamp().GetWallNanos()), now.Wall) {
		h.since.Sampled = now.Mono
	}
	var request peer.TimeRequest
	w.mu.Lock()
	stopped, full := w.stopped, w.Bytes >= MaxHeldBytes && !read.System()
	if !stopped && !full {
		h.after, w.Bytes = w.asked, w.Bytes+h.size
		w.held = append(w.held, h)
		if w.replied == w.asked || now.Mono.Sub(w.askedAt) >= askGap {
			request = w.ask(now.Mono)
		}
	}
	w.mu.Unlock()
	switch {
	case stopped:
		read.Done(Refusal(api.Code_CODE_UNAVAILABLE, nil, loop.ErrStopped.Error()))
	case full:
		read.Done(s.loop.Admission.Refuse(admission.WaitingForClock))
	default:
		w.Total.Add(1)
		s.peers.AskTime(request)
	}
}

// DeliverTime takes a request for the time, or a reply, on the network's goroutine.
func (s *Server) DeliverTime(from ranges.NodeID, kind byte, data []byte) {
	var f peer.TimeFrame
	switch {
	case f.Decode(data) != nil:
		s.loop.Post(func() { s.loop.Counters.BadFrames++ }, nil)
	case kind == peer.TimeRequestFrame:
		f.ClockPeer, f.Now, f.Machine = s.loop.Process, s.loop.Clock.Now(), s.loop.Machine
		s.loop.Network.Send(from, f.Encode(peer.TimeReplyFrame))
	case f.Asker != s.loop.Process:
	case f.Number == 0:
		s.peers.HearWhereabouts(from, &f)
	default:
		s.hearTime(from, &f)
	}
}

// hearTime answers the reads that a reply clears.
func (s *Server) hearTime(from ranges.NodeID, reply *peer.TimeFrame) {
	reads, stamps, next := s.ClockPeers.take(from, reply, s.loop.Clock.Now().Mono)
	s.peers.AskTime(next)
	for i := range stamps {
		stamps[i].Local = reply.Machine == s.loop.Machine
	}
	now := s.loop.Clock.Now()
	s.keepDoubted(slices.DeleteFunc(reads, func(h heldRead) bool {
		confirms := func(by stamp.Stamp) bool { return h.shared.confirms(h.before, now, by) }
		cleared := slices.ContainsFunc(stamps, confirms) && confirms(h.since)
		if cleared {
			s.answerRead(&h.finishedRead)
		}
		return cleared
	}))
}

// take removes the reads that arrived before the reply's request was sent. It returns them
// with the stamps that the reply makes, and a request for the reads that have come since.
func (w *ClockPeers) take(from ranges.NodeID, reply *peer.TimeFrame, now clock.Mono) (reads []heldRead, stamps []stamp.Stamp, next peer.TimeRequest) {
	w.mu.Lock()
	defer w.mu.Unlock()
	remote := w.peers[from]
	if remote == nil || remote.process != reply.ClockPeer || reply.Number > w.asked {
		return nil, nil, next
	}
	if reply.Poll && reply.Number > w.replied {
		w.Chosen = cmp.Or(w.Chosen, from)
	}
	w.replied = max(w.replied, reply.Number)
	if reply.Poll {
		w.doubted = slices.DeleteFunc(w.doubted, func(h heldRead) bool {
			if h.after < reply.Number {
				reads = append(reads, h)
			}
			return h.after < reply.Number
		})
	}
	covered := slices.IndexFunc(w.held, func(h heldRead) bool { return h.after >= reply.Number })
	if covered < 0 {
		covered = len(w.held)
	}
	reads, w.held = append(reads, w.held[:covered]...), slices.Delete(w.held, 0, covered)
	for i := range reads {
		w.Bytes -= reads[i].size
	}
	if n := len(w.held); n > 0 && w.held[n-1].after == w.asked {
		next = w.ask(now)
	}
	if len(reads) > 0 {
		stamps = slices.Collect(remote.samples.All(reply.Now))
	}
	return reads, stamps, next
}

// keepDoubted holds reads for the next poll. One whose grant no longer stands, even by this
// machine's clocks, starts again instead.
func (s *Server) keepDoubted(reads []heldRead) {
	if len(reads) == 0 {
		return
	}
	w, reads := &s.ClockPeers, s.restartLapsed(reads)
	w.mu.Lock()
	stopped := w.stopped
	if !stopped {
		w.doubted = append(w.doubted, reads...)
		for i := range reads {
			w.Bytes += reads[i].size
		}
	}
	w.mu.Unlock()
	if stopped {
		refuseHeld(reads, loop.ErrStopped.Error())
	}
}

// restartLapsed returns the reads that are still worth holding, and disposes of the others.
func (s *Server) restartLapsed(reads []heldRead) []heldRead {
	now := s.loop.Clock.Now()
	return slices.DeleteFunc(reads, func(h heldRead) bool {
		switch {
		case !h.shared.confirms(h.before, now, stamp.Stamp{}):
			s.reroute(h.Request)
		case now.Mono >= h.deadline:
			h.Done(Refusal(api.Code_CODE_UNAVAILABLE, h.before.Desc, "no peer's clock has confirmed that this node still holds the lease"))
		default:
			return false
		}
		return true
	})
}

func refuseHeld(reads []heldRead, why string) {
	for i := range reads {
		reads[i].Done(Refusal(api.Code_CODE_UNAVAILABLE, nil, why))
	}
}

// PollClockPeers runs on each tick. It chooses the candidates afresh, and asks them all on
// behalf of any reads that are still held.
func (s *Server) PollClockPeers() {
	w, now := &s.ClockPeers, s.loop.Now.Mono
	s.peers.AskWhereabouts()
	// A peer that has missed its heartbeats is probably down, however near it was.
	distance := func(l *peer.Link) time.Duration { return l.RoundTrip + max(now.Sub(l.LatestAt)-peer.RedirectQuiet, 0) }
	byDistance := slices.SortedStableFunc(slices.Values(s.peers.Links), func(a, b *peer.Link) int { return cmp.Compare(distance(a), distance(b)) })
	heard := slices.DeleteFunc(byDistance, func(l *peer.Link) bool {
		return l.Latest.EchoProcess != s.loop.Process || l.Condition() == health.Silent
	})
	// A peer on this machine would reply first, and its stamp is of little use beside other machines.
	spread := slices.ContainsFunc(heard, func(l *peer.Link) bool { return peer.Elsewhere(l.Whereabouts.Machine, s.loop.Machine) })
	nearest := make([]ranges.NodeID, 0, candidates)
	for _, l := range heard {
		if (!spread || l.Whereabouts.Machine != s.loop.Machine) && len(nearest) < candidates {
			nearest = append(nearest, l.Node)
		}
	}

	w.mu.Lock()
	for node := range w.peers {
		if s.peers.Links.Find(node) == nil {
			delete(w.peers, node)
		}
	}
	w.nearest, w.Chosen = nearest, 0
	// A read that has had no reply keeps its place while it can still be cleared, since its
	// reply may be on the way.
	reads := w.doubted
	w.held, w.doubted = slices.DeleteFunc(w.held, func(h heldRead) bool {
		lapsed := now >= h.deadline || !h.shared.confirms(h.before, s.loop.Now, stamp.Stamp{})
		if lapsed {
			reads = append(reads, h)
		}
		return lapsed
	}), nil
	for i := range reads {
		w.Bytes -= reads[i].size
	}
	w.mu.Unlock()

	s.keepDoubted(reads)

	var request peer.TimeRequest
	w.mu.Lock()
	if len(w.held)+len(w.doubted) > 0 {
		w.Chosen = 0
		request = w.ask(now)
	}
	w.mu.Unlock()
	s.peers.AskTime(request)
}

// Stop refuses every read that is held, and all later ones.
func (w *ClockPeers) Stop() {
	w.mu.Lock()
	reads := slices.Concat(w.held, w.doubted)
	w.held, w.doubted, w.stopped = nil, nil, true
	w.mu.Unlock()
	refuseHeld(reads, loop.ErrStopped.Error())
}
