package etcdkv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

const (
	present      = clock.Timestamp(1_800_000_000_000_000)
	lastRevision = 7
)

// quietRange has had one write, some time ago, and keeps its history for a given time.
type quietRange struct {
	Backend
	written, kept time.Duration
	// broken ends one running feed with each error that it brings.
	broken chan error
}

func (quietRange) Do(ctx context.Context, req *api.Request) (*api.Response, error) {
	switch string(req.Batch.ThenOps[0].GetGet().Key) {
	case "down":
		<-ctx.Done()
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
	case "far":
		select {
		case <-time.After(3 * 150 * time.Millisecond):
		case <-ctx.Done():
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
		}
	case "set":
		found := &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Key: []byte("set"), CreateRevision: 2, ModRevision: 5, Version: 2}}}}}
		return &api.Response{Result: found, Revision: lastRevision, Timestamp: int64(present)}, nil
	case "lost":
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_KEYS_LOST, Message: "the keys are lost"}}, nil
	}
	return &api.Response{Revision: lastRevision, Timestamp: int64(present)}, nil
}

func (r quietRange) follow(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
	if string(req.Start) == "down" {
		<-ctx.Done()
		return status.FromContextError(ctx.Err()).Err()
	}
	from := feed.Cursor{Time: present}
	resp := &api.FeedResponse{Mark: &api.FeedMark{Cursor: from.String(), Time: int64(present)}}
	if req.Cursor != "" {
		from, _ = feed.ParseCursor(req.Cursor)
	}
	if from.Time < present.Add(-r.kept) {
		return follow.Status(&feed.GapError{KeptAfter: present.Add(-r.kept)})
	}
	if from.Time < present.Add(-r.written) {
		resp.Changes = []*api.Change{{Revision: lastRevision, Writes: []*api.KeyValue{{Key: req.Start, Version: 1}}}}
	}
	if err := deliver(resp); err != nil {
		return err
	}
	select {
	case err := <-r.broken:
		return err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// watchCall is a client's end of a stream. Its fields may be read once the test's bubble is idle.
type watchCall struct {
	grpc.ServerStream
	ctx       context.Context
	creates   []*pb.WatchCreateRequest
	responses []*pb.WatchResponse
	ended     error
}

func (c *watchCall) Context() context.Context { return c.ctx }

func (c *watchCall) Send(resp *pb.WatchResponse) error {
	c.responses = append(c.responses, resp)
	return nil
}

func (c *watchCall) Recv() (*pb.WatchRequest, error) {
	if len(c.creates) == 0 {
		<-c.ctx.Done()
		return nil, c.ctx.Err()
	}
	create := c.creates[0]
	c.creates = c.creates[1:]
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}, nil
}

func (r quietRange) watch(ctx context.Context, creates ...*pb.WatchCreateRequest) *watchCall {
	call := &watchCall{ctx: ctx, creates: creates}
	go func() { call.ended = watches{service: &service{backend: r}, follow: r.follow}.Watch(call) }()
	time.Sleep(3 * time.Second)
	synctest.Wait()
	return call
}

func TestOneFailingWatchCancelsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := quietRange{written: time.Minute, kept: time.Hour, broken: make(chan error)}
		call := r.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a")}, &pb.WatchCreateRequest{Key: []byte("b")})
		r.broken <- status.Error(codes.Unavailable, "down")
		synctest.Wait()
		if status.Code(call.ended) != codes.Unavailable || len(call.responses) != 2 {
			t.Errorf("the stream gave %v, and ended with %v", call.responses, call.ended)
		}
	})
}

func TestAWatchFindsAnyRevisionThatIsKept(t *testing.T) {
	for _, kept := range []time.Duration{3 * time.Second, 45 * time.Second, time.Hour, 24 * time.Hour} {
		for _, written := range []time.Duration{kept / 4, kept - time.Second, kept + time.Second} {
			synctest.Test(t, func(t *testing.T) {
				call := quietRange{written: written, kept: kept}.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: lastRevision})
				if got := call.responses[1]; (len(got.Events) == 1) != (written < kept) || (got.CompactRevision != 0) != (written > kept) {
					t.Errorf("with %v of history, a revision from %v ago gave %v", kept, written, got)
				}
			})
		}
	}
}

func TestOnlyEtcd3GetsASecondAnswerToARefusedWatch(t *testing.T) {
	for agent, want := range map[string]int{"grpc-node-js/1.14.0": 2, "grpc-go/1.80.0": 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", agent))
			got := quietRange{}.watch(ctx, &pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true}).responses
			if len(got) != want || !got[0].Canceled || want == 2 && (!got[1].Created || got[1].Canceled) {
				t.Errorf("%s got %v", agent, got)
			}
		})
	}
}

func TestAListAcrossRangesHasARevisionThatSkipsNoEvent(t *testing.T) {
	c, s := newFake(nil, "a", "z")
	c.edges, c.listed = []string{"m"}, []string{"m"}
	for range 10 {
		c.rewrite("a")
	}
	resp, err := s.Range(t.Context(), &pb.RangeRequest{Key: first, RangeEnd: noEnd})
	if want := c.records["z"].ModRevision; resp.GetHeader().GetRevision() != want {
		t.Errorf("got %v and %v, and the quiet range is at revision %d", resp, err, want)
	}
}

func TestAWatchOfARangeThatIsDownHoldsNoOtherUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down, healthy := []byte("down"), &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: lastRevision}
		r := quietRange{written: time.Second, kept: time.Hour}
		got := r.watch(t.Context(), &pb.WatchCreateRequest{Key: down, StartRevision: 3}, healthy).responses
		if len(got) != 3 || got[1].Header.Revision != lastRevision || len(got[2].Events) != 1 {
			t.Errorf("beside a resumed watch, the stream gave %v", got)
		}
		call := r.watch(t.Context(), &pb.WatchCreateRequest{Key: down}, healthy)
		time.Sleep(time.Minute)
		synctest.Wait()
		if got = call.responses; len(got) != 3 || got[0].CancelReason == "" || len(got[2].Events) != 1 {
			t.Errorf("beside a new watch, the stream gave %v", got)
		}
	})
}

func TestALargeChangeComesInFragmentsOnlyIfAsked(t *testing.T) {
	events := slices.Repeat([]*mvccpb.Event{{Kv: &mvccpb.KeyValue{Value: make([]byte, 1<<20)}}}, 5)
	for asked, want := range map[bool][]bool{false: {false}, true: {true, true, true, true, false}} {
		call := new(watchCall)
		w := &watch{watchStream: &watchStream{watches: watches{service: new(service)}, stream: call}, request: &pb.WatchCreateRequest{Fragment: asked}}
		w.sendEvents(lastRevision, events)
		if !slices.EqualFunc(call.responses, want, func(r *pb.WatchResponse, more bool) bool { return r.Fragment == more && len(r.Events) == 5/len(want) }) {
			t.Errorf("with fragment %t, the events came in %d responses", asked, len(call.responses))
		}
	}
}

// etcd's Go client resumes a watch that has had no event at the revision of its creation.
func TestAWatchOfAQuietKeyResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := quietRange{written: 2 * time.Hour, kept: time.Hour}.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: lastRevision}).responses
		var bug error
		if len(got) == 2 && got[1].CompactRevision == lastRevision+1 {
			bug = errors.New(got[1].CancelReason)
		} else if len(got) != 1 || got[0].Canceled {
			t.Errorf("the stream gave %v", got)
		}
		known.Failure(t, "quiet-watch-is-compacted", bug)
	})
}

func TestAWatchAcrossGroupsReportsProgress(t *testing.T) {
	for name, listed := range map[string][]string{"known": {"m"}, "not yet in the directory": nil} {
		c, s := newFake(nil, "a", "z")
		c.edges, c.listed = []string{"m"}, listed
		c.rewrite("a")
		call := new(watchCall)
		w := &watch{watchStream: &watchStream{watches: watches{service: s}, stream: call}, request: &pb.WatchCreateRequest{Key: first, RangeEnd: noEnd, ProgressNotify: true}}
		if err := errors.Join(w.check(), w.deliver(t.Context(), &api.FeedResponse{Mark: &api.FeedMark{Time: int64(present)}})); err != nil {
			t.Fatal(err)
		}
		if len(call.responses) != len(listed) || listed != nil && call.responses[0].Header.Revision != c.records["z"].ModRevision {
			t.Errorf("with the quiet range %s, a mark gave %v", name, call.responses)
		}
	}
}

func TestALargeDeleteDoesNotCancelAWatchThatWantsNoDeletes(t *testing.T) {
	call := new(watchCall)
	request := &pb.WatchCreateRequest{Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE}}
	w := &watch{watchStream: &watchStream{watches: watches{service: new(service)}, stream: call}, request: request}
	change := &api.Change{DeletedSpans: []*api.KeySpan{{}}, Writes: []*api.KeyValue{{Key: first, Version: 1}}}
	if err := w.deliver(t.Context(), &api.FeedResponse{Changes: []*api.Change{change}}); err != nil || len(call.responses) != 1 {
		t.Errorf("it gave %v, and ended with %v", call.responses, err)
	}
}

func TestManyResumedWatchesOfARangeThatIsDownDelayTheNextLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		creates := slices.Repeat([]*pb.WatchCreateRequest{{Key: []byte("down"), StartRevision: 3}}, 50)
		r, call := quietRange{kept: time.Hour}, &watchCall{ctx: t.Context(), creates: append(creates, &pb.WatchCreateRequest{Key: []byte("a")})}
		go func() { call.ended = watches{service: &service{backend: r}, follow: r.follow}.Watch(call) }()
		time.Sleep(time.Second)
		if synctest.Wait(); len(call.responses) != len(creates)+1 {
			t.Errorf("after 1 s, %d watches had been answered", len(call.responses))
		}
	})
}

func TestAWatchOfOneKeyThatExistsResumesWithNoHistory(t *testing.T) {
	for name, test := range map[string]struct {
		from, events int
		compacted    bool
	}{
		"after its last write":  {from: 6},
		"at its last write":     {from: 5, events: 1},
		"before its last write": {from: 4, compacted: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			call := quietRange{written: 2 * time.Hour, kept: time.Hour}.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("set"), StartRevision: int64(test.from)})
			if last := call.responses[len(call.responses)-1]; len(call.responses) > 2 || len(last.Events) != test.events || last.Canceled != test.compacted {
				t.Errorf("a watch from %s gave %v", name, call.responses)
			}
		})
	}
}

func TestAWatchOfLostKeysIsRefusedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := quietRange{kept: time.Hour}.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("lost"), StartRevision: 3})
		if call.ended != nil || call.responses[0].CancelReason == "" {
			t.Errorf("the stream gave %v, and ended with %v", call.responses, call.ended)
		}
	})
}

func TestEtcd3CannotResumePastEventsThatItHasYetToGet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", "grpc-node-js/1.14.0"))
		if got := (quietRange{kept: time.Hour}).watch(ctx, &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3}).responses[0]; got.Header.Revision != 2 {
			t.Errorf("a watch from revision 3 was answered with %v", got)
		}
	})
}

func TestARunningWatchWhoseKeysAreLostEndsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := quietRange{written: time.Minute, kept: time.Hour, broken: make(chan error, 1)}
		r.broken <- status.Error(codes.FailedPrecondition, "the keys are lost")
		if call := r.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a")}); call.ended != nil || call.responses[1].CompactRevision == 0 {
			t.Errorf("the stream gave %v, and ended with %v", call.responses, call.ended)
		}
	})
}

func TestAResumedWatchOfARangeThatIsDownDelaysTheNextByHalfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := quietRange{kept: time.Hour}
		call := &watchCall{ctx: t.Context(), creates: []*pb.WatchCreateRequest{{Key: []byte("down"), StartRevision: 3}, {Key: []byte("a")}}}
		timed := &timedCall{watchCall: call}
		began := time.Now()
		go func() { call.ended = watches{service: &service{backend: r}, follow: r.follow}.Watch(timed) }()
		time.Sleep(3 * time.Second)
		if synctest.Wait(); call.ended != nil || len(call.responses) != 2 {
			t.Fatalf("the stream gave %v, and ended with %v", call.responses, call.ended)
		}
		var bug error
		if wait := timed.sentAt.Sub(began); wait > 0 {
			if bug = fmt.Errorf("the watch of a sound range waited %v", wait); wait > time.Second/2 {
				t.Error(bug)
			}
		}
		known.Limit(t, "resumed-watch-delays-the-next", bug)
	})
}

// timedCall notes when its latest response was sent.
type timedCall struct {
	*watchCall
	sentAt time.Time
}

func (c *timedCall) Send(resp *pb.WatchResponse) error {
	c.sentAt = time.Now()
	return c.watchCall.Send(resp)
}

func TestAResumedWatchOfAFarRangeGetsThePresentRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := quietRange{kept: time.Hour}.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("far"), StartRevision: 3})
		if got := call.responses[0]; got.Header.Revision != lastRevision {
			t.Errorf("it was answered with %v", got)
		}
	})
}
