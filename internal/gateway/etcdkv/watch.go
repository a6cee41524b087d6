package etcdkv

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// progressEvery keeps a quiet watch's revision well within the history that nodes keep.
const progressEvery = time.Minute

// createTimeout outlasts the 10 s in which a range with a majority has a lease again.
const createTimeout = 15 * time.Second

// resumeTimeout is how long a watch that names a revision waits to be answered with the present one.
// It allows for a lookup, a redirect and a read, each across 150 ms. Its stream's next watch waits as long.
const resumeTimeout = 500 * time.Millisecond

// timeouts counts a stream's resumed watches that have waited in vain, since the first of them.
type timeouts struct {
	count int
	since time.Time
}

// patience halves with each, so however many watches are of ranges that are down, they delay the
// stream's others by twice resumeTimeout at most. It comes back once a failover would be over.
func (t *timeouts) patience() time.Duration {
	if time.Since(t.since) > createTimeout {
		t.count = 0
	}
	return resumeTimeout >> t.count
}

func (t *timeouts) note() {
	if t.count++; t.count == 1 {
		t.since = time.Now()
	}
}

// compactedError means that a watch cannot list some events. Clients then read the keys again.
type compactedError struct {
	// next is a revision from which it could.
	next int64
	why  string
}

func (e compactedError) Error() string { return prefix + e.why }

// watch turns a feed into etcd's events. Only cancel and progressWanted are for other goroutines.
type watch struct {
	*watchStream
	request *pb.WatchCreateRequest
	id      int64
	cancel  context.CancelCauseFunc
	// answered is closed once the watch has been created or refused.
	answered chan struct{}
	created  bool

	span keys.Span
	// oneGroup means that the span's revisions have an order.
	oneGroup bool
	// next is the first revision that the client wants, and revision is the latest that is known.
	next, revision int64

	progressWanted atomic.Bool
	progressAt     time.Time
	// progress can be reported once a mark has passed its timestamp. It is nil if no report is due.
	progress *horizon
}

func (w *watch) run(ctx context.Context) error {
	if err := w.check(); err != nil {
		return err
	}
	mark, err := w.begin(ctx)
	if err != nil {
		return err
	}
	// This read sees every change up to the mark, so the feed has all those after its revision.
	now, err := w.get(ctx, w.span.Start)
	if err != nil {
		return err
	}
	w.revision, w.next, w.progressAt = now.Revision, w.request.StartRevision, time.Now().Add(progressEvery)
	if w.next == 0 && w.oneGroup {
		w.next = now.Revision + 1
	}
	if !w.created {
		w.confirm(now.Revision)
	}

	req := &api.FeedRequest{Start: w.span.Start, End: w.span.End, InOrder: true, Cursor: mark.Cursor}
	if w.oneGroup && w.next <= now.Revision && !w.resumeFromRead(now) {
		req.Cursor, err = w.lookBack(ctx, mark, now)
	}
	if err == nil {
		err = w.follow(ctx, req, func(resp *api.FeedResponse) error { return w.deliver(ctx, resp) })
	}
	switch status.Code(err) {
	case codes.OutOfRange, codes.DataLoss:
		return compactedError{w.revision + 1, status.Convert(err).Message()}
	default:
		return err
	}
}

// begin returns the first mark. Clients create watches one at a time, so a range that is down must not
// delay the answer for long. A watch that names its revision can be answered without the range.
func (w *watch) begin(ctx context.Context) (*api.FeedMark, error) {
	if w.request.StartRevision == 0 {
		limited, cancel := context.WithTimeout(ctx, createTimeout)
		defer cancel()
		mark, err := w.firstMark(limited)
		if status.Code(err) == codes.DeadlineExceeded {
			err = status.Errorf(codes.DeadlineExceeded, "%sthe watched keys' ranges did not answer in %v: watch again", prefix, createTimeout)
		}
		return mark, err
	}
	// A feed that is over before it starts still says whether the caller may have it.
	over, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := w.firstMark(over); err != nil && status.Code(err) != codes.Canceled {
		return nil, err
	}
	limited, cancel := context.WithTimeout(ctx, w.timeouts.patience())
	defer cancel()
	now, err := w.get(limited, w.span.Start)
	if limited.Err() != nil && err != nil {
		w.timeouts.note()
	}
	switch {
	case status.Code(err) == codes.FailedPrecondition:
		return nil, err
	case err == nil && !isFromNode(ctx):
		w.confirm(now.Revision)
	default:
		w.confirm(w.request.StartRevision - 1)
	}
	return w.firstMark(ctx)
}

// confirm answers that the watch is created. If the stream ends now, etcd3 resumes after the given revision.
func (w *watch) confirm(revision int64) {
	w.send(&pb.WatchResponse{Header: w.header(revision), WatchId: w.id, Created: true})
	w.created = true
	close(w.answered)
}

func (w *watch) check() error {
	r := w.request
	if len(r.Key) == 0 {
		r.Key = []byte{0} // As in etcd.
	}
	if w.span = spanOf(r.Key, r.RangeEnd); len(r.RangeEnd) == 0 {
		w.span.End = keys.Next(r.Key)
	}
	w.oneGroup = keys.GroupSpan(r.Key).Covers(w.span)
	switch {
	case !w.span.Contains(r.Key):
		return errEmptyWatch
	case r.PrevKv:
		return errWatchPrevKV
	case r.StartRevision < 0:
		return errNegativeWatch
	case r.StartRevision > 0 && !w.oneGroup:
		return errWatchOfGroups
	}
	return nil
}

// resumeFromRead reports whether a read shows all that a watch of one key has missed, and sends that.
// A key that exists has had no event since its own revision, so such a watch needs no history.
func (w *watch) resumeFromRead(now *api.Response) bool {
	results := now.Result.GetResults()
	if len(w.request.RangeEnd) > 0 || len(results) == 0 || len(results[0].Kvs) == 0 {
		return false
	}
	// A key from before a recovery may have been taken back, or restored.
	written := results[0].Kvs[0].ModRevision
	if written > w.next || written <= int64(now.RecoveryEpoch) {
		return false
	}
	if written == w.next {
		w.sendEvents(written, w.eventsOf(&api.Change{Writes: results[0].Kvs}))
		w.next++
	}
	return true
}

func (w *watch) deliver(ctx context.Context, resp *api.FeedResponse) error {
	for _, change := range resp.Changes {
		w.revision = max(w.revision, change.Revision)
		switch {
		case change.LostKeysChanged && change.Revision >= w.next-1:
			return compactedError{change.Revision + 1, "an operator has changed which keys are lost"}
		case change.Revision < w.next:
		case len(change.DeletedSpans) > 0 && !slices.Contains(w.request.Filters, pb.WatchCreateRequest_NODELETE):
			return compactedError{change.Revision + 1, "a delete of over 256 keys does not list them"}
		default:
			w.sendEvents(change.Revision, w.eventsOf(change))
		}
	}
	if resp.Mark != nil {
		w.reportProgress(ctx, resp.Mark)
	}
	return nil
}

// fragmentBytes keeps a fragment well under gRPC's usual limit of 4 MiB.
const fragmentBytes = 2 << 20

func (w *watch) sendEvents(revision int64, events []*mvccpb.Event) {
	var fragments []*pb.WatchResponse
	for len(events) > 0 {
		count := 1
		for size := proto.Size(events[0]); count < len(events); count++ {
			if size += proto.Size(events[count]); w.request.Fragment && size > fragmentBytes {
				break
			}
		}
		fragments = append(fragments, &pb.WatchResponse{Header: w.header(revision), WatchId: w.id, Events: events[:count], Fragment: count < len(events)})
		events = events[count:]
	}
	w.send(fragments...)
}

func (w *watch) eventsOf(change *api.Change) (events []*mvccpb.Event) {
	for _, kv := range keyValues(change.Writes) {
		event, filter := &mvccpb.Event{Type: mvccpb.PUT, Kv: kv}, pb.WatchCreateRequest_NOPUT
		if kv.Version == 0 {
			event.Type, kv.ModRevision, filter = mvccpb.DELETE, change.Revision, pb.WatchCreateRequest_NODELETE
		}
		if !slices.Contains(w.request.Filters, filter) {
			events = append(events, event)
		}
	}
	return events
}

// reportProgress tells the client of a revision up to which it has had every event, if that is due.
func (w *watch) reportProgress(ctx context.Context, mark *api.FeedMark) {
	due := w.request.ProgressNotify && time.Now().After(w.progressAt)
	if w.progress == nil && (w.progressWanted.Swap(false) || due) {
		w.progress, _ = w.readHorizon(ctx, w.span) // etcd too may leave a request for progress unanswered.
		w.progressAt = time.Now().Add(progressEvery)
	}
	if w.progress == nil || mark.Time < w.progress.timestamp {
		return
	}
	// Across groups, an event's revision says nothing of the other groups.
	reached := w.progress.revision
	if w.progress = nil; w.oneGroup {
		w.revision = max(w.revision, reached)
		reached = w.revision
	}
	// A lower revision would make a client that resumes repeat events, or ask for some that it never wanted.
	if reached >= w.next-1 {
		w.send(&pb.WatchResponse{Header: w.header(reached), WatchId: w.id})
	}
}
