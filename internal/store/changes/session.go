package changes

import (
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/storage/history"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	// One step sends and reads about this much at most, which takes a millisecond or two.
	stepSendBytes, stepReadBytes = 128 << 10, 2 << 20
	// recordBytes is about what a record or a change takes beside its effects.
	recordBytes = 96
	// sessionBytes is about the memory of a session, and pieceBytes that of a subscription without its keys.
	sessionBytes, pieceBytes = 384 << 10, 160
)

// Session answers one Pull call. One goroutine uses it.
//
// Keys that have had every write so far are attached to a shared range, and get their records through the inbox.
// For the others the session has a reader of its own, which is moved back when a new subscription needs that.
// The history has only writes, so closed timestamps of idle ranges come from a regular survey.
type Session struct {
	service *Service
	filter  feed.Filter
	maxLag  time.Duration
	inbox   *inbox
	// reader is nil while no subscription is reading.
	reader *history.Reader
	// rewound means that the last survey has given the reader more to do.
	rewound bool
	// passes counts the times that the reader has come to the end of the history.
	passes        uint64
	subscriptions feed.SpanMap[subscription]

	// request, maxEpoch and closeThrough are from the last request.
	request      uint64
	maxEpoch     ranges.RecoveryEpoch
	closeThrough clock.Timestamp

	// epoch and latest are the highest recovery epoch and timestamp of any replica so far.
	epoch    ranges.RecoveryEpoch
	latest   clock.Timestamp
	surveyAt clock.Mono
	// interval is the time between surveys, as the last one chose it.
	interval time.Duration
	// awaited counts the pieces that the first mark was waiting for, at that survey.
	awaited int
	memory  int
	// response is the one that the present step is building.
	response *api.PullResponse
}

type piece = feed.Piece[subscription]

// subscription is what a session knows of some keys.
type subscription struct {
	// after, closed, generation and search are as in the API.
	after, closed clock.Timestamp
	generation    uint64
	search        bool
	// arrived is the value of Service.requests that its request was given.
	arrived uint64
	// shared, if set, has dispatched every record that the keys still need, or will until it is retired.
	shared *sharedRange
	// reading means that the session's own reader has not passed any record that the keys still need.
	reading bool
	// expected is a write that the replica had applied when Session.passes was pass. So after
	// one more pass, the keys have had it unless the history lacks something.
	expected clock.Timestamp
	pass     uint64
	// stuck means that the reader has found a gap, and ended that the consumer has been told.
	stuck, ended bool
	// keptAfter is where that gap ends.
	keptAfter clock.Timestamp
}

// NewSession returns a session with no subscriptions, which the caller must close. The error
// wraps feed.ErrInvalid.
func (s *Service) NewSession(req *api.FeedRequest) (*Session, error) {
	filter, maxLag, err := feed.Check(req)
	if err != nil {
		return nil, err
	}
	s.sessions.Add(1)
	return &Session{service: s, filter: filter, maxLag: maxLag, inbox: s.dispatcher.open(filter), memory: sessionBytes}, nil
}

// Close must be called once.
func (s *Session) Close() {
	s.service.dispatcher.close(s.inbox)
	s.service.sessions.Add(-1)
}

// Memory returns about how many bytes the session keeps between its steps.
func (s *Session) Memory() int { return s.memory }

func memoryOf(span keys.Span) int { return len(span.Start) + len(span.End) + pieceBytes }

// Subscribe takes a request's subscriptions. An error is as for NewSession, and ends the session.
func (s *Session) Subscribe(req *api.PullRequest) error {
	if len(req.Subscriptions) == 0 {
		return nil
	}
	arrived := s.service.requests.Add(1)
	for _, sub := range req.Subscriptions {
		span := keys.Span{Start: sub.GetStart(), End: sub.GetEnd()}
		if err := feed.CheckSpan(span); err != nil {
			return err
		}
		// The caller's rights have been checked only for the feed's span.
		if !s.filter.Span.Covers(span) {
			return fmt.Errorf("%w: the subscription to %v reaches outside the feed's span", feed.ErrInvalid, span)
		}
		s.memory += memoryOf(span)
		s.subscriptions.Set(span, subscription{after: clock.Timestamp(sub.GetAfter()), generation: sub.GetGeneration(), search: sub.GetSearch(), arrived: arrived})
	}
	s.request, s.maxEpoch, s.closeThrough = req.Number, ranges.RecoveryEpoch(req.RecoveryEpoch), clock.Timestamp(req.CloseThrough)
	s.surveyAt = 0
	return nil
}

// Appended returns a channel that is ready once there may be more for Step to send.
func (s *Session) Appended() <-chan struct{} {
	if s.reader != nil {
		return s.reader.Appended()
	}
	return s.inbox.ready
}

// Idle returns how long it is until Step is due, if nothing is appended.
func (s *Session) Idle() time.Duration {
	return max(s.surveyAt.Sub(s.service.loop.Clock.Now().Mono), 0)
}

// Step does a bounded amount of work, and may wait on the disk. It returns a response to send, or
// nil, and whether it has come to the end of the history.
// An error wraps feed.ErrRewritten, and ends the session.
func (s *Session) Step() (_ *api.PullResponse, caughtUp bool, err error) {
	resp := &api.PullResponse{Request: s.request}
	s.response = resp
	defer func() { s.response = nil }()
	if caughtUp, err = s.read(); err != nil {
		return nil, false, err
	}
	// The survey comes second, so that keys which have just caught up are attached before their range moves on.
	if s.Idle() == 0 {
		if err := s.survey(); err != nil {
			return nil, false, err
		}
		caughtUp = caughtUp && !s.rewound
	} else if len(resp.Changes) == 0 {
		return nil, caughtUp, nil
	}
	s.service.sent.Add(uint64(len(resp.Changes)))
	wall := s.service.server.Now()
	reading := s.service.server.Timestamps.Read(wall)
	resp.RecoveryEpoch, resp.Latest, resp.ClockLead = uint64(s.epoch), int64(s.latest), int64(reading-clock.TimestampOf(wall))
	return resp, caughtUp, nil
}

// read adds changes to the response, and reports whether it has come to the end of the history.
func (s *Session) read() (caughtUp bool, _ error) {
	records, more, overrun := s.service.dispatcher.take(s.inbox)
	if overrun {
		for _, p := range s.subscriptions.All() {
			p.State.shared = nil
		}
		s.surveyAt = 0
	}
	sent := 0
	deliver := func(record *history.Record, from *sharedRange) error {
		changes := len(s.response.Changes)
		err := s.deliver(record, from)
		sent += (len(s.response.Changes) - changes) * sizeOf(record)
		return err
	}
	for _, next := range records {
		if err := deliver(next.Record, next.of); err != nil {
			return false, err
		}
	}
	if s.reader == nil {
		return !more, nil
	}
	defer s.reader.Shed()
	for read := 0; read < stepReadBytes && sent < stepSendBytes; {
		record := s.reader.Next()
		if record == nil {
			s.passes++
			return !more, nil
		}
		if err := deliver(record, nil); err != nil {
			return false, err
		}
		read += sizeOf(record)
	}
	return false, nil
}

// deliver gives a record to the keys that need it next. Neighbours share one change, so that a batch stays
// whole although its range has split since. from is nil for a record from the session's own reader.
func (s *Session) deliver(record *history.Record, from *sharedRange) error {
	var run keys.Span
	running := false
	for _, p := range s.subscriptions.Within(record.Span) {
		sub := &p.State
		switch {
		case sub.shared != from || from == nil && !sub.reading || sub.stuck || record.Time <= sub.after || superseded(record.Generation, sub):
			continue
		case record.Epoch > s.maxEpoch:
			return rewritten(p.Span, record.Epoch)
		case from == nil && record.Previous > sub.after:
			// The dispatcher checks that itself, and leaves out the writes that the feed does not want.
			sub.stuck, sub.keptAfter = true, record.Previous
			continue
		}
		if running && string(run.End) != string(p.Span.Start) {
			s.send(record, run)
			running = false
		}
		if !running {
			run.Start, running = p.Span.Start, true
		}
		run.End = p.Span.End
	}
	if running {
		s.send(record, run)
	}
	return nil
}

// send moves whole subscriptions, which together cover span, past a record.
func (s *Session) send(record *history.Record, span keys.Span) {
	filter := s.filter
	filter.Span = span
	change, err := state.Effects(record.Effects).Change(filter)
	for _, p := range s.subscriptions.Within(span) {
		if p.State.stuck = err != nil; err == nil {
			p.State.after, p.State.closed = record.Time, max(p.State.closed, record.Closed)
		}
	}
	switch {
	case err != nil:
		s.service.loop.Logger.Warn("a write in the history of changes is damaged, so feeds must find it on another node", "error", err)
		return
	case change == nil && !record.ChangesLoss && (!filter.Revisions || !changesKeys(record)):
		return
	case change == nil:
		change = new(api.Change)
	}
	change.Timestamp, change.Revision, change.LostKeysChanged = int64(record.Time), record.Revision, record.ChangesLoss
	if change.TransactionId == nil {
		change.CommitTime = change.Timestamp
	}
	s.response.Changes = append(s.response.Changes, &api.PulledChange{Change: change, Start: span.Start, End: span.End})
}

// changesKeys reports whether a write has raised its range's revision.
func changesKeys(record *history.Record) bool {
	change, _ := state.Effects(record.Effects).Change(feed.Filter{})
	return change != nil
}

// superseded reports whether the consumer knows of a recovery that a range of the given generation has missed.
func superseded(generation uint64, sub *subscription) bool {
	return sub.generation >= generation+ranges.GenerationLeap/2
}

func rewritten(span keys.Span, epoch ranges.RecoveryEpoch) error {
	return fmt.Errorf("%w: the keys in %v went on in a new recovery epoch at about %s: start with no cursor, and read the keys afresh",
		feed.ErrRewritten, span, time.UnixMicro(int64(epoch)).UTC().Format(time.RFC3339))
}
