package feed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// failurePause is how long a node is left alone after a call to it has failed.
	failurePause = time.Second
	// roundPause comes between two rounds of asking for the same keys.
	roundPause = 200 * time.Millisecond
	// GapTimeout is how long a feed waits for changes that only a node which is down or behind can have.
	GapTimeout = 30 * time.Second
	// maxSubscriptions keeps a request within a few megabytes, even with the longest keys.
	maxSubscriptions = 512
)

// search is the hunt for a node that has the next change to some keys. It goes in rounds, each of
// which asks a node at most once. It starts afresh whenever the keys make progress.
type search struct {
	// leader is the node that the last replica to answer has named, or zero.
	leader ranges.NodeID
	// gapSince is when a round first found that a replica's history lacks the change, or zero.
	// Later rounds look through the history of every node, since a former replica may have it.
	gapSince clock.Mono
	retryAt  clock.Mono
	// keptAfter is the earliest end of the gap that any node has reported, or zero.
	keptAfter clock.Timestamp
	round
}

// round is what one round of a search has found.
type round struct {
	asked []ranges.NodeID
	// replica means that some node has a replica, and gap that one of those lacks the change.
	replica, gap bool
	// hope means that some node may yet have it: its call failed, or its replica is behind.
	hope bool
}

func (s *search) hear(node ranges.NodeID, ended *api.EndedSubscription) {
	s.asked = append(slices.Clip(s.asked), node)
	if ended.Reason != api.EndReason_END_REASON_NO_REPLICA {
		s.replica, s.leader = true, ranges.NodeID(ended.Leader)
	}
	if after := clock.Timestamp(ended.KeptAfter); after != 0 {
		s.keptAfter = min(cmp.Or(s.keptAfter, after), after)
	}
	s.gap = s.gap || ended.Reason == api.EndReason_END_REASON_GAP
	s.hope = s.hope || ended.Reason == api.EndReason_END_REASON_NOT_LEADER
}

func (s *search) miss(node ranges.NodeID) {
	s.asked, s.hope = append(slices.Clip(s.asked), node), true
}

// assign subscribes to a piece at the next node of its round, or ends the round.
func (t *Tracker) assign(piece *Piece[progress], now clock.Mono) error {
	p := &piece.State
	if now < p.search.retryAt {
		return nil
	}
	s := t.choose(p, now)
	if s == nil {
		return t.endRound(piece, now)
	}
	p.source, p.request = s, s.sent+1+uint64(len(s.pending)/maxSubscriptions)
	s.pending = append(s.pending, &api.Subscription{
		Start: piece.Span.Start, End: piece.Span.End, After: int64(p.after), Generation: p.generation, Search: p.search.gapSince != 0,
	})
	return nil
}

// choose prefers the leader, since followers hear of a commit only with the next entry. Then come the
// other replicas, and then all other nodes if the replicas are of no help. It returns nil if none is left.
func (t *Tracker) choose(p *progress, now clock.Mono) *source {
	eligible := func(s *source) bool { return now >= s.retryAt && !slices.Contains(p.search.asked, s.node) }
	if leader := p.search.leader; leader != 0 && eligible(t.source(leader)) {
		return t.source(leader)
	}
	// A node whose last call failed may take a second to fail again, so it comes last.
	var doubtful *source
	for node := range p.replicas.All() {
		if s := t.source(node); eligible(s) && !s.failed {
			return s
		} else if eligible(s) && !s.gone {
			doubtful = s
		}
	}
	if p.search.replica && p.search.gapSince == 0 {
		if p.search.leader != 0 {
			return nil
		}
		return doubtful
	}
	for _, s := range t.sources {
		switch {
		case s.gone || !eligible(s):
		case !s.failed:
			return s
		case doubtful == nil:
			doubtful = s
		}
	}
	return doubtful
}

func (t *Tracker) endRound(piece *Piece[progress], now clock.Mono) error {
	s := &piece.State.search
	unasked := slices.ContainsFunc(t.sources, func(other *source) bool { return !other.gone && !slices.Contains(s.asked, other.node) })
	switch {
	case !s.gap:
	case s.gapSince == 0:
		s.gapSince = now
	case !s.hope && !unasked:
		return compacted(piece, "no node has")
	case now.Sub(s.gapSince) >= GapTimeout:
		return compacted(piece, fmt.Sprintf("for %v, no node that could be reached has had", GapTimeout))
	}
	s.round, s.retryAt = round{}, now.Add(roundPause)
	return nil
}

// GapError is an ErrCompacted that may say where the history goes on.
type GapError struct {
	detail string
	// KeptAfter is the earliest time from which a feed of the same keys would pass this gap, or zero if no later change is kept.
	KeptAfter clock.Timestamp
}

func (e *GapError) Error() string { return ErrCompacted.Error() + ": " + e.detail }

func (e *GapError) Unwrap() error { return ErrCompacted }

func compacted(piece *Piece[progress], nobodyHas string) error {
	since := time.UnixMicro(int64(piece.State.after)).UTC().Format(time.RFC3339)
	detail := fmt.Sprintf("%s the changes to the keys in %v since %s: start with no cursor, and read the keys afresh", nobodyHas, piece.Span, since)
	return &GapError{detail, piece.State.search.keptAfter}
}
