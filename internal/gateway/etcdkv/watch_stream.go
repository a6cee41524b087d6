package etcdkv

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

// Follow is the node's own Feed service for users. It returns a status, or deliver's error.
type Follow func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error

// noWatchID is what etcd gives a watch that it refuses to create.
const noWatchID = -1

var errCancelled = errors.New("the client has cancelled the watch")

type watches struct {
	pb.UnimplementedWatchServer
	*service
	follow Follow
}

// watchStream is one call of Watch, which carries any number of watches.
type watchStream struct {
	watches
	stream pb.Watch_WatchServer
	// fail ends the call.
	fail context.CancelCauseFunc
	work sync.WaitGroup
	// timeouts belongs to the watch that is being created.
	timeouts timeouts

	sending sync.Mutex
	mu      sync.Mutex
	byID    map[int64]*watch
	nextID  int64
}

// Watch cancels a watch that it cannot serve, which is how etcd refuses one. Ending
// the stream would not do: etcd3 opens it again for ever, whatever the code, and
// etcd's Go client hangs if it ends just after a cancellation.
func (w watches) Watch(stream pb.Watch_WatchServer) error {
	ctx, fail := context.WithCancelCause(stream.Context())
	s := &watchStream{watches: w, stream: stream, fail: fail, byID: map[int64]*watch{}}
	defer s.work.Wait()
	defer fail(nil)
	requests := make(chan *pb.WatchRequest)
	go s.receive(ctx, requests)
	for {
		select {
		case req, open := <-requests:
			if !open {
				s.work.Wait() // As in etcd, watches outlast the client's side of the stream.
				return context.Cause(ctx)
			}
			s.take(ctx, req)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *watchStream) receive(ctx context.Context, requests chan<- *pb.WatchRequest) {
	defer close(requests)
	for {
		req, err := s.stream.Recv()
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			s.fail(err)
			return
		}
		select {
		case requests <- req:
		case <-ctx.Done():
			return
		}
	}
}

func (s *watchStream) take(ctx context.Context, req *pb.WatchRequest) {
	if create := req.GetCreateRequest(); create != nil {
		s.create(ctx, create)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := req.GetCancelRequest(); cancel != nil && s.byID[cancel.WatchId] != nil {
		s.byID[cancel.WatchId].cancel(errCancelled)
	}
	// No one revision is true of all key groups, so each watch reports its own progress.
	if req.GetProgressRequest() != nil {
		for _, w := range s.byID {
			w.progressWanted.Store(true)
		}
	}
}

// create returns once the watch has been answered, since clients match answers to requests by their order.
func (s *watchStream) create(ctx context.Context, req *pb.WatchCreateRequest) {
	w := &watch{watchStream: s, request: req, answered: make(chan struct{})}
	ctx, w.cancel = context.WithCancelCause(ctx)
	s.work.Go(func() {
		defer w.cancel(nil)
		err := s.enlist(w)
		if err == nil {
			err = w.run(ctx)
			s.mu.Lock()
			delete(s.byID, w.id)
			s.mu.Unlock()
		}
		w.finish(ctx, err)
	})
	<-w.answered
}

// enlist gives the watch its ID.
func (s *watchStream) enlist(w *watch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.id = w.request.WatchId; w.id == 0 {
		for s.byID[s.nextID] != nil {
			s.nextID++
		}
		w.id, s.nextID = s.nextID, s.nextID+1
	}
	if s.byID[w.id] != nil || w.id < 0 {
		return errWatchID
	}
	s.byID[w.id] = w
	return nil
}

// send lets no other watch's response come between its own, since etcd's Go client joins only adjacent fragments.
func (s *watchStream) send(responses ...*pb.WatchResponse) {
	s.sending.Lock()
	defer s.sending.Unlock()
	for _, resp := range responses {
		err := s.stream.Send(resp)
		if status.Code(err) == codes.ResourceExhausted {
			err = unavailable(status.Convert(err).Message()) // The client then resumes its watches.
		}
		if err != nil {
			s.fail(err)
			return
		}
	}
}

// finish tells the client why the watch has ended.
func (w *watch) finish(ctx context.Context, err error) {
	resp := &pb.WatchResponse{Header: w.header(w.revision), WatchId: w.id, Canceled: true}
	if !w.created {
		defer close(w.answered)
		resp.WatchId, resp.Created = noWatchID, true
	}
	switch code := status.Code(err); {
	case w.created && code == codes.FailedPrecondition:
		// Its keys are lost. The client reads them again, and is told so.
		err = compactedError{w.revision + 1, status.Convert(err).Message()}
	case w.created && code == codes.ResourceExhausted:
		// The client then resumes its watches, and only this one is refused.
		err = unavailable(status.Convert(err).Message())
	}
	missed, compacted := errors.AsType[compactedError](err)
	switch {
	case errors.Is(context.Cause(ctx), errCancelled):
	case ctx.Err() != nil:
		return // The stream is ending, and a client resumes only the watches that were not cancelled.
	case compacted:
		resp.CompactRevision, resp.CancelReason = missed.next, missed.Error()
	case w.created, status.Code(err) == codes.Unavailable:
		// The client then resumes all its watches, or reports the error. etcd's Go client would
		// take the cancellation of a running watch for its own, and say nothing.
		w.fail(err)
		return
	default:
		resp.CancelReason = status.Convert(err).Message()
	}
	w.send(resp)
	if !w.created && isFromNode(ctx) {
		time.Sleep(rejectionTime)
		w.send(&pb.WatchResponse{Header: resp.Header, WatchId: noWatchID, Created: true})
	}
}

// rejectionTime lets etcd3 reject a refused watch's promise, before the second answer could fulfil it.
const rejectionTime = 100 * time.Millisecond

// isFromNode reports whether the caller may be npm's etcd3. That reports a refusal, but asks for no
// more watches on the stream until the refused one is also answered as created.
func isFromNode(ctx context.Context) bool {
	return strings.Contains(strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " "), "grpc-node")
}
