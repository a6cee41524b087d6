package changes

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const (
	// surveyEvery is how soon a session notices a renewal, or that a lease has moved. While a
	// consumer's first mark waits for only a few ranges, surveys come at the shorter interval.
	surveyEvery, urgentSurveyEvery = 200 * time.Millisecond, 40 * time.Millisecond
	// markDelay is about the longest from a range's closing of a time to the mark after the next.
	markDelay = 1100 * time.Millisecond
)

// survey brings each subscription up to date with its shared range, or else with the node's replica of its keys.
func (s *Session) survey() error {
	d := s.service.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	now := s.service.loop.Clock.Now().Mono
	s.service.surveyShared(now, max(s.interval, urgentSurveyEvery))
	s.awaited, s.rewound = 0, false
	reading := s.service.server.Timestamps.Read(s.service.server.Now())
	// Ranges should have closed this much. One that was asked to close the future could not.
	due := reading.Add(-max(s.maxLag-markDelay, surveyEvery))
	if s.closeThrough <= reading {
		due = max(due, s.closeThrough)
	}

	var wanted []*renewal
	// Other sessions now count on these being queued, even if this one ends with an error.
	defer func() {
		if len(wanted) > 0 {
			s.service.queueRenewals(wanted)
		}
	}()
	local := s.service.replicas.Published()
	// Dividing a piece adds the rest of it just after it.
	for i := 0; i < len(s.subscriptions.All()); i++ {
		sub := &s.subscriptions.All()[i].State
		if sub.shared != nil && (sub.shared.retired || sub.stuck) {
			s.takePosition(sub)
			sub.shared = nil
		}
		if sub.shared == nil {
			if err := s.surveyAlone(local, i, now); err != nil {
				return err
			}
		}
		r := sub.shared
		if r == nil {
			continue
		}
		if r.epoch > s.maxEpoch {
			return rewritten(s.subscriptions.All()[i].Span, r.epoch)
		}
		if r.usedAt = now; s.surveyAttached(sub, due) {
			wanted = append(wanted, &r.renewal)
		}
	}
	if s.interval = surveyEvery; 0 < s.awaited && s.awaited <= renewalsPerTick {
		s.interval = urgentSurveyEvery
	}
	// All sessions come back together, so that none acts on an old survey.
	s.surveyAt = d.surveyedAt.Add(s.interval)
	s.sumUp()
	return nil
}

// takePosition moves attached keys on to where their range is, unless they have yet to be sent one of its records.
func (s *Session) takePosition(sub *subscription) {
	if r := sub.shared; sub.after != feed.Present && !sub.stuck && r.epoch <= s.maxEpoch && s.inbox.hasTaken(r) {
		sub.after, sub.closed = max(sub.after, r.after), max(sub.closed, r.closed)
	}
}

// surveyAttached reports whether the range's renewal must be queued.
func (s *Session) surveyAttached(sub *subscription, due clock.Timestamp) (queue bool) {
	r := sub.shared
	// A new feed starts from the latest timestamp once all its keys have reported a closed one.
	// A deposed leader lacks its successor's writes, so only a leaseholder may report.
	switch {
	case sub.after != feed.Present:
		s.takePosition(sub)
	case r.seen.request < sub.arrived:
		s.awaited++
		return s.closeThrough == 0 && r.renewal.wantConfirmed(sub.arrived)
	case !r.seen.leased:
	case s.closeThrough == 0 && r.seen.confirmed < sub.arrived:
		// The consumer has yet to choose its time, and a machine that was frozen believes in its lease.
		s.awaited++
		return r.renewal.wantConfirmed(sub.arrived)
	default:
		sub.closed = max(sub.closed, r.seen.closed)
	}
	s.epoch, s.latest = max(s.epoch, r.epoch), max(s.latest, r.seen.latest)
	if sub.closed < s.closeThrough {
		s.awaited++
	}
	return r.seen.closed < due && r.renewal.wantClosed(due)
}

// surveyAlone compares the piece at position i with the node's replica of its keys, and attaches it if it can.
func (s *Session) surveyAlone(local replicas.Entries, i int, now clock.Mono) error {
	p, r, progress := s.isolate(local, i)
	sub := &p.State
	if r == nil || superseded(progress.Desc.Generation, sub) {
		s.surveyWithoutReplica(p)
		return nil
	}
	if epoch := progress.Desc.RecoveryEpoch(); epoch > s.maxEpoch {
		return rewritten(p.Span, epoch)
	}
	if sub.after == feed.Present {
		progress.Closed = 0 // Only a shared range knows whether its lease is held.
	}
	s.epoch, s.latest = max(s.epoch, progress.Desc.RecoveryEpoch()), max(s.latest, clock.Timestamp(r.Shared.Time.Load()))
	leader := ranges.NodeID(r.Shared.Leader.Load())
	if s.surveyReplica(p, leader, &progress); sub.ended || leader != s.service.loop.Node {
		return nil
	}
	if shared := s.service.share(r, progress.Desc, now); shared != nil && sub.after >= shared.written && !superseded(shared.desc.Generation, sub) {
		sub.shared, sub.reading = shared, false
	}
	return nil
}

// isolate shortens the piece at position i until one replica has all of its keys, or none has any.
func (s *Session) isolate(local replicas.Entries, i int) (*piece, *replicas.Replica, replicas.Progress) {
	p := s.subscriptions.All()[i]
	// The index may be a turn behind, so only the replica's own progress says which keys it speaks for.
	if e, found := local.Find(api.Space_SPACE_USER, p.Span.Start, false); found {
		progress := e.Replica.Progress()
		if s.subscriptions.Within(progress.Desc.Span); progress.Desc.Span.Contains(p.Span.Start) {
			return p, e.Replica, progress
		}
	}
	next, exact := local.Search(api.Space_SPACE_USER, p.Span.Start)
	if exact {
		next++
	}
	if next < len(local) && !local[next].Desc.System() && p.Span.Contains(local[next].Desc.Span.Start) {
		s.subscriptions.Within(local[next].Desc.Span)
	}
	return p, nil, replicas.Progress{}
}

func (s *Session) surveyReplica(p *piece, leader ranges.NodeID, progress *replicas.Progress) {
	sub := &p.State
	switch passed := sub.reading && s.passes > sub.pass; {
	case progress.LastWrite <= sub.after:
		// The keys have had every write, so they need no history however old their position is.
		sub.after, sub.closed = max(sub.after, progress.Time), max(sub.closed, progress.Closed)
		sub.reading, sub.stuck = false, false
	case sub.stuck, passed && sub.after < sub.expected, sub.after < progress.Copied && !sub.search:
		s.end(p, api.EndReason_END_REASON_GAP, leader, progress.Desc)
		return
	case !sub.reading:
		s.startReading(sub, progress.LastWrite)
		return
	case !passed:
		return
	}
	sub.expected, sub.pass = progress.LastWrite, s.passes
	if leader != s.service.loop.Node {
		s.end(p, api.EndReason_END_REASON_NOT_LEADER, leader, progress.Desc)
	}
}

// surveyWithoutReplica gives a search one pass over the history, unless that does not go back far enough.
func (s *Session) surveyWithoutReplica(p *piece) {
	switch sub := &p.State; {
	case !sub.search, sub.stuck, sub.reading && s.passes > sub.pass, !sub.reading && sub.after < s.service.loop.History.Horizon():
		s.end(p, api.EndReason_END_REASON_NO_REPLICA, 0, nil)
	case !sub.reading:
		s.startReading(sub, 0)
	}
}

func (s *Session) startReading(sub *subscription, expected clock.Timestamp) {
	if s.reader == nil {
		s.reader = s.service.loop.History.NewReader()
	}
	s.reader.Rewind(sub.after)
	s.rewound = true
	sub.reading, sub.expected, sub.pass = true, expected, s.passes
}

// end hands a piece back to the consumer. desc is nil if the node has no replica of it.
func (s *Session) end(p *piece, reason api.EndReason, leader ranges.NodeID, desc *ranges.Descriptor) {
	ended := &api.EndedSubscription{
		Start: p.Span.Start, End: p.Span.End, After: int64(p.State.after), Closed: int64(p.State.closed), Reason: reason, Leader: uint32(leader),
		KeptAfter: int64(p.State.keptAfter),
	}
	if desc != nil {
		ended.Generation = desc.Generation
		for _, member := range desc.Replicas {
			ended.Nodes = append(ended.Nodes, uint32(member.Node))
		}
	}
	p.State.ended, s.response.Ended = true, append(s.response.Ended, ended)
}

// sumUp drops the subscriptions that have ended, and gives the response the least closed timestamp of the others.
func (s *Session) sumUp() {
	s.subscriptions.DeleteFunc(func(p *piece) bool { return p.State.ended })
	s.memory = sessionBytes
	reading := false
	for i, p := range s.subscriptions.All() {
		if closed := int64(p.State.closed); i == 0 || closed < s.response.Closed {
			s.response.Closed = closed
		}
		s.memory, reading = s.memory+memoryOf(p.Span), reading || p.State.reading
	}
	if !reading {
		s.reader = nil
	}
}
