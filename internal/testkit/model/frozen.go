package model

import (
	"fmt"
	"slices"
	"strings"
)

// Lengths of time in Frozen, in ticks.
const (
	shortPromise = 2
	longPromise  = 4
	leaseLength  = 4
	sampleLife   = 4
	// slipEvery is the least time between two ticks that the stamper's clock loses. Within a
	// sample's life it then loses no more than a promise's margin.
	slipEvery = sampleLife + 1
)

// StampRule is a set of the rules that Frozen checks.
type StampRule uint16

const (
	// JudgeByStamp judges a promise at the later of the stamp and the holder's own clock.
	JudgeByStamp StampRule = 1 << iota
	// HeartbeatAfterSample counts only promises whose heartbeat was sent after the stamp's sample.
	HeartbeatAfterSample
	// TimeFromAsking times a sample from before the reading, and not from when it arrives.
	TimeFromAsking
	// StampAfterRead makes a stamp only once the read has begun. It is why a held read needs
	// a later request for the time.
	StampAfterRead
	// SamplesExpire stamps with no sample that is old enough to have drifted.
	SamplesExpire
	// JudgeEachAlone never joins one promise's heartbeat to another's end.
	JudgeEachAlone
	// CarryLength has the holder count each promise for its own length.
	CarryLength
	// NeverShorten lets no short promise end a longer one.
	NeverShorten
	// RestartWaitsLongest has a voter that restarts wait out the longest promise there can be.
	RestartWaitsLongest
	// NeverOnExpiry gives the rival no lease for having waited it out.
	NeverOnExpiry

	allStampRules StampRule = 1<<iota - 1
)

// Frozen follows one read at a holder whose clocks may both miss any tick. Model shows that
// some voter is in both the holder's majority and the rival's, so Frozen has only that one.
// The stamper stands for a client, a forwarding node or a clock peer.
type Frozen struct {
	Without StampRule
	// StamperFreezes lets the stamper's clock miss any tick too.
	StamperFreezes bool
}

func (m *Frozen) keeps(rules StampRule) bool { return m.Without&rules == 0 }

// heartbeat is one of the holder's, and the promise that it has had for it.
type heartbeat struct {
	sent, afterSample bool
	// age is by the holder's clock. length is zero until the promise has come.
	age, length int8
}

// scene is one state of Frozen. Everything in it counts from the present.
type scene struct {
	// The holder keeps two heartbeats. leaseAge is by its clock, and leaseLeft by the rival's.
	heartbeats          [2]heartbeat
	leaseAge, leaseLeft int8

	// supports is what is left of the voter's promises. uncounted means that its later ones are
	// of no use to the holder: they name the range, or belong to a streak that cannot be proved.
	supports  int8
	uncounted bool
	// answered means that the rival has its answer, which is due in wait ticks.
	answered, acquired bool
	wait               int8

	// sampled means that the holder's clock has been read, and received that the stamper has
	// the reading. lead is the stamper's estimate less the holder's clock.
	sampled, received          bool
	lead, sampleAge, untilSlip int8

	// began means that a read has, after the rival acquired. Once it is stamped, lead is the stamp's.
	began, stamped bool
}

// move is a step from a scene, and where it leads.
type move struct {
	does string
	to   scene
}

// Check searches every history, and returns a shortest one in which the holder answers a
// read that began after the rival had acquired.
func (m *Frozen) Check() Result {
	const stale = "the holder answers a stale read"
	start := scene{leaseLeft: leaseLength, supports: shortPromise}
	// reachedBy has, for each scene, the step to it and the scene before.
	reachedBy, queue := map[scene]move{start: {}}, []scene{start}
	for ; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if m.answers(&from) {
			var history []string
			for at := from; at != start; at = reachedBy[at].to {
				history = append(history, reachedBy[at].does+"\n")
			}
			slices.Reverse(history)
			return Result{States: len(reachedBy), Found: stale, History: strings.Join(history, "")}
		}
		for _, next := range slices.Concat(m.ticks(from), m.supporting(from), m.takeover(from), m.reading(from)) {
			m.tidy(&next.to)
			if _, seen := reachedBy[next.to]; !seen {
				reachedBy[next.to], queue = move{next.does, from}, append(queue, next.to)
			}
		}
	}
	return Result{States: len(reachedBy)}
}

// tidy forgets what can no longer matter, which merges many scenes.
func (m *Frozen) tidy(s *scene) {
	for i, h := range s.heartbeats {
		unanswerable := h.length == 0 && s.uncounted
		useless := h.length != 0 && (h.age >= longPromise-margin || !h.afterSample && m.keeps(HeartbeatAfterSample|JudgeEachAlone))
		if unanswerable || useless {
			s.heartbeats[i] = heartbeat{}
		}
	}
	if s.answered {
		s.supports = 0
	}
}

// answers reports whether the holder would answer the read.
func (m *Frozen) answers(s *scene) bool {
	lead := max(s.lead, 0)
	if !m.keeps(JudgeByStamp) {
		lead = 0
	}
	if !s.began || !s.stamped || s.leaseAge+lead >= leaseLength {
		return false
	}
	var anyFresh, anyRunning bool
	for _, h := range s.heartbeats {
		if h.length == 0 {
			continue
		}
		if !m.keeps(CarryLength) {
			h.length = longPromise
		}
		fresh, running := h.afterSample || !m.keeps(HeartbeatAfterSample), h.age+lead < h.length-margin
		if fresh && running {
			return true
		}
		anyFresh, anyRunning = anyFresh || fresh, anyRunning || running
	}
	return anyFresh && anyRunning && !m.keeps(JudgeEachAlone)
}

func (m *Frozen) ticks(s scene) []move {
	moves := []move{{"a tick passes", m.tick(s, 1, 1)}, {"a tick passes, with the holder frozen", m.tick(s, 0, 1)}}
	switch {
	case m.StamperFreezes:
		moves = append(moves, move{"a tick passes, with the holder and the stamper frozen", m.tick(s, 0, 0)})
	case s.untilSlip == 0 && s.sampled && !s.stamped:
		s.untilSlip = slipEvery
		moves = append(moves,
			move{"a tick passes, which the stamper's clock loses", m.tick(s, 1, 0)},
			move{"a tick passes, which the stamper's clock loses, with the holder frozen", m.tick(s, 0, 0)})
	}
	return moves
}

// tick lets one pass, of which the holder and the stamper each see all or nothing.
func (m *Frozen) tick(s scene, holder, stamper int8) scene {
	for i := range s.heartbeats {
		if h := &s.heartbeats[i]; h.sent {
			h.age = min(h.age+holder, longPromise)
		}
	}
	if !m.keeps(NeverOnExpiry) {
		s.leaseAge, s.leaseLeft = min(s.leaseAge+holder, leaseLength), max(s.leaseLeft-1, 0)
	}
	s.supports, s.wait, s.untilSlip = max(s.supports-1, 0), max(s.wait-1, 0), max(s.untilSlip-1, 0)
	s.uncounted = s.uncounted || s.supports == 0
	if s.stamped || !s.received && !m.keeps(TimeFromAsking) {
		stamper = 0
	}
	if s.sampled {
		s.lead = max(min(s.lead+stamper-holder, longPromise), -longPromise)
		s.sampleAge = min(s.sampleAge+stamper, sampleLife)
	}
	return s
}

func (m *Frozen) supporting(s scene) (moves []move) {
	for i, h := range s.heartbeats {
		sent := s
		sent.heartbeats[i] = heartbeat{sent: true, afterSample: s.sampled}
		moves = append(moves, move{"the holder sends a heartbeat", sent})
		if !h.sent || h.length != 0 || s.uncounted {
			continue
		}
		for _, length := range []int8{shortPromise, longPromise} {
			next := s
			next.heartbeats[i].length, next.supports = length, length
			if m.keeps(NeverShorten) {
				next.supports = max(s.supports, length)
			}
			moves = append(moves, move{fmt.Sprintf("the voter promises %d ticks", length), next})
		}
	}
	restarted := s
	restarted.uncounted, restarted.supports = true, longPromise
	if !m.keeps(RestartWaitsLongest) {
		restarted.supports = shortPromise
	}
	return append(moves, move{"the voter restarts", restarted})
}

func (m *Frozen) takeover(s scene) (moves []move) {
	acquired := s
	acquired.acquired = true
	if s.leaseLeft == 0 {
		moves = append(moves, move{"the rival acquires, having waited the lease out", acquired})
	}
	switch {
	case !s.answered:
		s.answered, s.uncounted, s.wait = true, true, s.supports
		moves = append(moves, move{"the voter answers the rival", s})
	case s.wait == 0:
		moves = append(moves, move{"the rival acquires, on the answer", acquired})
	}
	return moves
}

func (m *Frozen) reading(s scene) (moves []move) {
	next := s
	switch {
	case !s.sampled:
		next.sampled = true
		moves = append(moves, move{"the holder reads its clock for the stamper", next})
	case !s.received:
		next.received = true
		moves = append(moves, move{"the stamper gets the reading", next})
	case !s.stamped && (s.began || !m.keeps(StampAfterRead)) && (s.sampleAge < sampleLife || !m.keeps(SamplesExpire)):
		next.stamped, next.sampleAge, next.untilSlip = true, 0, 0
		moves = append(moves, move{"the stamper makes a stamp", next})
	}
	if s.acquired {
		s.began = true
		moves = append(moves, move{"a read begins", s})
	}
	return moves
}
