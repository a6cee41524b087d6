package feed

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

const (
	// StepEvery is the longest that the caller may go without calling Step.
	StepEvery = 100 * time.Millisecond
	markEvery = 400 * time.Millisecond
	// Present is the position of a feed that has no cursor yet. No change comes after it.
	Present clock.Timestamp = math.MaxInt64
)

// Tracker is the consumer's side of a feed. It knows how far each key has come, and which node
// is sending its changes. Its caller keeps one Pull call open to each node that it names.
// It is not safe for concurrent use.
type Tracker struct {
	request *api.FeedRequest
	span    keys.Span
	// cursor is that of the last mark. Until a feed that starts now has had its first, starting
	// is set, and the cursor's time is zero or the time that the first will have.
	cursor   Cursor
	starting bool
	// start is the time of the request's cursor, or else of the first mark.
	start  clock.Timestamp
	pieces SpanMap[progress]
	// sources are in the order of their nodes' IDs.
	sources []*source
	// latest is the highest committed timestamp that any node has reported.
	latest clock.Timestamp
	// unassigned means that some piece has lost its source since the last Step.
	unassigned bool
	// searching means that some piece was left without one by that Step.
	searching          bool
	nextStep, nextMark clock.Mono
}

// progress is what a tracker knows of some keys.
type progress struct {
	// Every change with a timestamp up to after has been delivered, and so has every one that committed by closed.
	after, closed clock.Timestamp
	// source is nil unless the keys are subscribed, by the request with the given number.
	source  *source
	request uint64
	// generation and replicas are those of the range, as last heard.
	generation uint64
	replicas   routes.Voters
	search     search
}

// source is one node, and the call to it.
type source struct {
	node ranges.NodeID
	// sent and answered are the numbers of the call's last request, and of the last that a response has taken into account.
	sent, answered uint64
	// closed is from the last response that had one, and holds for the requests up to closedFor.
	closed    clock.Timestamp
	closedFor uint64
	// lead is how far the node's timestamps last were ahead of its view of the time.
	lead clock.Timestamp
	// failed means that the last call ended, and none has been answered since. No new one is made before retryAt.
	failed  bool
	retryAt clock.Mono
	// gone means that the last list of the cluster's nodes did not have it.
	gone    bool
	pending []*api.Subscription
}

// Send is a request for the call to a node, which the caller opens if there is none.
type Send struct {
	Node    ranges.NodeID
	Request *api.PullRequest
}

// NewTracker starts a feed in the cluster with the given ID. The error wraps ErrInvalid or ErrOtherCluster.
func NewTracker(cluster string, req *api.FeedRequest) (*Tracker, error) {
	filter, _, err := Check(req)
	if err != nil {
		return nil, err
	}
	t := &Tracker{request: req, span: filter.Span, cursor: Cursor{Cluster: TagOf(cluster)}, starting: req.GetCursor() == ""}
	if t.starting {
		t.pieces.Set(t.span, progress{after: Present})
		return t, nil
	}
	if t.cursor, err = ParseCursor(req.Cursor); err != nil {
		return nil, err
	}
	if t.cursor.Cluster != TagOf(cluster) {
		return nil, fmt.Errorf("%w, and not from %s: a restored cluster is a new one too, so start with no cursor and read the keys afresh", ErrOtherCluster, cluster)
	}
	t.start = t.cursor.Time
	t.pieces.Set(t.span, progress{after: t.start})
	return t, nil
}

// SetNodes takes the list of all the cluster's nodes.
func (t *Tracker) SetNodes(nodes []ranges.NodeID) {
	for _, s := range t.sources {
		s.gone = true
	}
	for _, node := range nodes {
		t.source(node).gone = false
	}
}

func (t *Tracker) source(node ranges.NodeID) *source {
	i, found := slices.BinarySearchFunc(t.sources, node, func(s *source, node ranges.NodeID) int { return cmp.Compare(s.node, node) })
	if !found {
		t.sources = slices.Insert(t.sources, i, &source{node: node})
	}
	return t.sources[i]
}

// Learn takes routes. They only save time, since keys that have none are asked for at one node after another.
func (t *Tracker) Learn(page routes.Page) {
	for i, route := range page.Routes {
		span := keys.Span{Start: route.Start, End: page.End}
		if i+1 < len(page.Routes) {
			span.End = page.Routes[i+1].Start
		}
		for _, piece := range t.pieces.Within(span) {
			if p := &piece.State; route.Generation > p.generation {
				p.generation, p.replicas, p.search.leader = route.Generation, route.Voters, route.Hint.Holder
			}
		}
	}
}

// Receive takes the next response of the call to a node, and sets BeforeStart in its changes. The
// caller must deliver those before any later mark.
func (t *Tracker) Receive(node ranges.NodeID, resp *api.PullResponse) {
	s := t.source(node)
	s.answered, s.failed = resp.Request, false
	for _, pulled := range resp.Changes {
		if c := pulled.Change; c != nil {
			c.BeforeStart = clock.Timestamp(c.CommitTime) <= t.start
		}
		for _, piece := range t.pieces.Within(keys.Span{Start: pulled.Start, End: pulled.End}) {
			piece.State.advance(clock.Timestamp(pulled.Change.GetTimestamp()), 0)
		}
	}
	for _, ended := range resp.Ended {
		for _, piece := range t.pieces.Within(keys.Span{Start: ended.Start, End: ended.End}) {
			// The keys may have been subscribed anew since the node wrote this.
			if p := &piece.State; p.source == s && p.request <= s.answered {
				t.end(p, ended)
			}
		}
	}
	// A step looks at every piece, so a new feed takes one early only for an answer that may bring its first mark.
	if t.starting && resp.Closed != 0 && clock.Timestamp(resp.Closed) >= t.cursor.Time && (s.closedFor != resp.Request || s.closed < t.cursor.Time) {
		t.nextStep = 0
	}
	if resp.Closed != 0 {
		s.closed, s.closedFor = clock.Timestamp(resp.Closed), resp.Request
	}
	t.latest, s.lead = max(t.latest, clock.Timestamp(resp.Latest)), clock.Timestamp(resp.ClockLead)
	if t.starting {
		if ranges.RecoveryEpoch(resp.RecoveryEpoch) > t.cursor.Epoch && t.cursor.Time != 0 {
			// The time was chosen in a history that has ended. With this epoch, its cursor would pass the override unseen.
			t.cursor.Time = 0
			t.subscribeAgain(Present, 0)
			t.unassigned = true
		}
		t.cursor.Epoch = max(t.cursor.Epoch, ranges.RecoveryEpoch(resp.RecoveryEpoch))
	}
}

func (t *Tracker) end(p *progress, ended *api.EndedSubscription) {
	// The first mark must follow every acknowledged write, so it waits to hear from leaders.
	if !t.starting {
		p.advance(clock.Timestamp(ended.After), clock.Timestamp(ended.Closed))
	}
	if ended.Generation > p.generation {
		p.generation, p.replicas = ended.Generation, nil
		for _, node := range ended.Nodes {
			p.replicas = p.replicas.With(ranges.NodeID(node))
		}
	}
	p.search.hear(p.source.node, ended)
	p.source, t.unassigned = nil, true
}

// advance moves some keys on. No change's timestamp is below its commit time, so closed is a position too.
func (p *progress) advance(after, closed clock.Timestamp) {
	if after = max(after, closed); after > p.after || closed > p.closed && p.after == Present {
		p.after, p.search = max(p.after, after), search{}
	}
	p.closed = max(p.closed, closed)
}

// takeClosed applies what the source has said of all its subscriptions together.
func (p *progress) takeClosed() {
	if s := p.source; s != nil && p.request <= s.closedFor {
		p.advance(0, s.closed)
	}
}

// Fail says that the call to a node has ended, or been given up. None of its responses may follow.
func (t *Tracker) Fail(node ranges.NodeID, now clock.Mono) {
	s := t.source(node)
	for _, piece := range t.pieces.All() {
		if p := &piece.State; p.source == s {
			p.takeClosed()
			p.source = nil
			p.search.miss(node)
		}
	}
	*s = source{node: node, gone: s.gone, failed: true, retryAt: now.Add(failurePause)}
	t.unassigned = true
}

// Step returns the requests to send now, and a mark to deliver, or nil. It should follow each
// batch of calls to Receive and Fail. The error wraps ErrCompacted, and ends the feed.
func (t *Tracker) Step(now clock.Mono) (sends []Send, mark *api.FeedMark, err error) {
	if !t.unassigned && (now < t.nextStep || now < t.nextMark && !t.searching) {
		return nil, nil, nil
	}
	t.nextStep, t.unassigned, t.searching = now.Add(StepEvery/2), false, false
	closed := Present
	for _, piece := range t.pieces.All() {
		piece.State.takeClosed()
		closed = min(closed, piece.State.closed)
	}
	mark = t.mark(closed, now)
	for _, piece := range t.pieces.All() {
		if piece.State.source == nil {
			if err := t.assign(piece, now); err != nil {
				return nil, nil, err
			}
			t.searching = t.searching || piece.State.source == nil
		}
	}
	return t.requests(), mark, nil
}

// Connected reports whether some node is serving each of the keys. Marks may still be far apart, while the feed catches up.
func (t *Tracker) Connected() bool {
	return !slices.ContainsFunc(t.pieces.All(), func(piece *Piece[progress]) bool {
		p := &piece.State
		return p.source == nil || p.source.answered < p.request
	})
}

// mark returns the mark that is due, now that all the keys have closed the given time.
func (t *Tracker) mark(closed clock.Timestamp, now clock.Mono) *api.FeedMark {
	switch {
	case closed == 0:
		return nil
	case t.starting && t.cursor.Time == 0:
		// Every leader has answered, and is now asked to close the latest of their timestamps. A node's
		// clock would not do, since no range might reach a wrong one's reading for hours.
		t.cursor.Time = t.latest
		t.subscribeAgain(Present, 0)
		return nil
	case t.starting && closed < t.cursor.Time:
		// The first mark waits like any other. Otherwise a write that was in flight could be
		// missing both from a scan that follows the mark and from the feed.
		return nil
	case t.starting:
		t.starting, t.start = false, t.cursor.Time
		t.subscribeAgain(t.cursor.Time, t.cursor.Time)
	case closed <= t.cursor.Time || now < t.nextMark:
		return nil
	default:
		t.cursor.Time = closed
	}
	t.nextMark = now.Add(markEvery)
	return &api.FeedMark{Cursor: t.cursor.String(), Time: int64(t.cursor.Time), RecoveryEpoch: uint64(t.cursor.Epoch), UnixMilli: (t.cursor.Time - t.lead()).UnixMilli()}
}

// lead returns how far timestamps are ahead of the time. It takes the median, since a node's clock may be wrong.
func (t *Tracker) lead() clock.Timestamp {
	var leads []clock.Timestamp
	for _, s := range t.sources {
		if s.answered > 0 {
			leads = append(leads, s.lead)
		}
	}
	if slices.Sort(leads); len(leads) == 0 {
		return 0
	}
	return leads[(len(leads)-1)/2]
}

// subscribeAgain gives every key a new position, and has it asked for at the same node.
func (t *Tracker) subscribeAgain(after, closed clock.Timestamp) {
	for _, piece := range t.pieces.All() {
		p := &piece.State
		if p.after, p.closed, p.search = after, closed, (search{}); p.source != nil {
			p.search.leader, p.source = p.source.node, nil
		}
	}
}

// requests returns those that carry the new subscriptions.
func (t *Tracker) requests() (sends []Send) {
	for _, s := range t.sources {
		for subscriptions := range slices.Chunk(s.pending, maxSubscriptions) {
			s.sent++
			req := &api.PullRequest{Subscriptions: subscriptions, Number: s.sent, RecoveryEpoch: uint64(t.cursor.Epoch)}
			if s.sent == 1 {
				req.Feed = t.request
			}
			if t.starting {
				req.RecoveryEpoch, req.CloseThrough = math.MaxUint64, int64(t.cursor.Time)
			}
			sends = append(sends, Send{s.node, req})
		}
		s.pending = nil
	}
	return sends
}
