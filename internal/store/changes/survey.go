package changes

import (
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const (
	// surveyEvery is how soon a session notices a renewal, or that a lease has moved. While a
	// consumer waits for its first mark, surveys come at the shorter interval.
	surveyEvery, urgentSurveyEvery = 200 * time.Millisecond, 40 * time.Millisecond
	// markDelay is about the longest from a range's closing of a time to the mark after the next.
	markDelay = 1100 * time.Millisecond
)

// survey compares each subscription with the node's replica of its keys, if there is one.
func (s *Session) survey(now clock.Mono) error {
	s.surveyAt = now.Add(surveyEvery)
	reading := s.service.server.Timestamps.Read(s.service.server.Now())
	// Ranges should have closed this much. One that was asked to close the future could not.
	due := reading.Add(-max(s.maxLag-markDelay, surveyEvery))
	if s.closeThrough <= reading {
		due = max(due, s.closeThrough)
	}

	var late []*replicas.Replica
	local := s.service.replicas.Published()
	// Dividing a piece adds the rest of it just after it.
	for i := 0; i < len(s.subscriptions.All()); i++ {
		p, r, progress := s.isolate(local, i)
		if r == nil || superseded(progress.Desc.Generation, &p.State) {
			s.surveyWithoutReplica(p)
			continue
		}
		if epoch := progress.Desc.RecoveryEpoch(); epoch > s.maxEpoch {
			return rewritten(p.Span, epoch)
		}
		// A new feed starts from the latest timestamp once all its keys have reported a closed one.
		// A deposed leader lacks its successor's writes, so only a leaseholder may report.
		if p.State.after == feed.Present {
			switch grant := r.Shared.Grant.Load(); {
			case !grant.Valid(s.service.loop.Clock.Now()) || !grant.Desc.Span.Covers(p.Span):
				progress.Closed = 0
			case s.closeThrough == 0 && !confirmLease(r, &p.State):
				// The consumer has yet to choose its time, and a machine that was frozen passes Valid.
				s.surveyAt = now.Add(urgentSurveyEvery)
				continue
			}
		}
		// The timestamp is read after the lease, which may have begun only just now.
		s.epoch, s.latest = max(s.epoch, progress.Desc.RecoveryEpoch()), max(s.latest, clock.Timestamp(r.Shared.Time.Load()))
		if s.surveyReplica(p, ranges.NodeID(r.Shared.Leader.Load()), &progress); p.State.ended {
			continue
		}
		if progress.Closed < due {
			late = append(late, r)
		}
		if progress.Closed < s.closeThrough {
			s.surveyAt = now.Add(urgentSurveyEvery)
		}
	}
	if len(late) > 0 {
		s.service.closeTime(slices.Compact(late))
	}
	s.sumUp()
	return nil
}

// leaseCheck is the outcome of one call of ConfirmLease. Neither field is set until that is known.
type leaseCheck struct{ held, failed atomic.Bool }

// confirmLease reports whether this node is known to have held the lease at some moment since sub
// arrived. If not, it starts to find out, unless it is doing so already.
func confirmLease(r *replicas.Replica, sub *subscription) bool {
	if sub.check == nil || sub.check.failed.Load() {
		check := new(leaseCheck)
		sub.check = check
		r.ConfirmLease(func(held bool) {
			check.held.Store(held)
			check.failed.Store(!held)
		})
	}
	return sub.check.held.Load()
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
		sub.reading, sub.stuck = true, false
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
	s.reader.Rewind(sub.after)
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
	for i, p := range s.subscriptions.All() {
		if closed := int64(p.State.closed); i == 0 || closed < s.response.Closed {
			s.response.Closed = closed
		}
		s.memory += memoryOf(p.Span)
	}
	if len(s.subscriptions.All()) == 0 {
		s.reader.SkipToEnd()
	}
}
