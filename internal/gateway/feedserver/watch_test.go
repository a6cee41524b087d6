package feedserver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

// ticking is one range whose keys a, b and c are each written twice in every second. A timestamp
// counts seconds, and marks trail by two.
type ticking struct {
	*Server
	began time.Time
	feeds atomic.Int64
	// failures ends one feed of the whole range with each error.
	failures chan error
}

func newTicking() *ticking {
	table := routes.NewTable()
	table.Merge(routes.PageOf(&ranges.Descriptor{Generation: 1}, 0))
	locate := func(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
		return &api.LocateResponse{Routes: table.Encode(req.Key, req.End, 1<<10)}, nil
	}
	r := &ticking{began: time.Now(), failures: make(chan error, 1)}
	r.Server = New(Config{Cluster: follow.Cluster{Locate: locate}, Budget: NewBudget(), Closed: func() string { return "" }})
	r.gather = r.follow
	return r
}

func (r *ticking) now() int64 { return 100 + int64(time.Since(r.began)/time.Second) }

func cursorAt(t int64) string { return feed.Cursor{Time: clock.Timestamp(t)}.String() }

func (r *ticking) follow(ctx context.Context, _ quota.Caller, req *api.FeedRequest, deliver func(*api.FeedResponse) error) (err error) {
	r.feeds.Add(1)
	defer r.feeds.Add(-1)
	cursor, _ := feed.ParseCursor(req.Cursor)
	start := int64(cursor.Time)
	switch {
	case cursor.Epoch != 0:
		return follow.Status(feed.ErrRewritten)
	case start == 0:
		start = r.now()
		err = deliver(&api.FeedResponse{Mark: &api.FeedMark{Time: start}})
	}
	for at := start + 1; err == nil; at++ {
		var failures chan error
		if len(req.Start) == 0 {
			failures = r.failures
		}
		select {
		case <-time.After(time.Duration(at-r.now()) * time.Second):
		case err := <-failures:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
		resp := &api.FeedResponse{Changes: []*api.Change{{Timestamp: at}}}
		for _, key := range []byte("abcabc") {
			if (keys.Span{Start: req.Start, End: req.End}).Contains([]byte{key}) {
				resp.Changes[0].Writes = append(resp.Changes[0].Writes, &api.KeyValue{Key: []byte{key}})
			}
		}
		if at-2 > start {
			resp.Mark = &api.FeedMark{Time: at - 2}
		}
		err = deliver(resp)
	}
	return err
}

func watchOf(key byte, cursor string) *api.FeedRequest {
	return &api.FeedRequest{Start: []byte{key}, End: []byte{key + 1}, InOrder: true, Cursor: cursor}
}

func TestWatchesShareAFeedAndEachGetsItsOwnChangesOnce(t *testing.T) {
	// In Go 1.26, a bubble's timers share one context of the race detector, which crashes if two threads fire them at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		r, random := newTicking(), rand.New(rand.NewPCG(1, 2))
		ctx, cancel := context.WithCancel(t.Context())
		var watches sync.WaitGroup
		for i := range 300 {
			key, delay, behind, pauseAt, pause := "abc"[i%3], random.IntN(20), random.Int64N(20), 100+random.Int64N(30), random.IntN(15)
			watches.Go(func() {
				time.Sleep(time.Duration(delay) * time.Second)
				last := r.now() - behind
				err := r.Watch(ctx, watchOf(key, cursorAt(last)), func(resp *api.FeedResponse) error {
					for _, c := range resp.Changes {
						if last++; c.Timestamp != last || len(c.Writes) != 2 || c.Writes[0].Key[0] != key || c.Writes[1].Key[0] != key {
							return fmt.Errorf("in place of change %d came %v", last, c)
						}
						if last == pauseAt {
							time.Sleep(time.Duration(pause) * time.Second)
						}
					}
					if resp.Mark.GetTime() > last {
						return fmt.Errorf("a mark at %d came too soon", resp.Mark.Time)
					}
					return nil
				})
				if ctx.Err() == nil || last != r.now() {
					t.Errorf("a watch of %c ended at %d of %d: %v", key, last, r.now(), err)
				}
			})
		}
		time.Sleep(15 * time.Second)
		r.failures <- follow.Status(feed.ErrCompacted)
		time.Sleep(40 * time.Second)
		if synctest.Wait(); r.feeds.Load() > maxPrivate {
			t.Errorf("the watches have %d feeds", r.feeds.Load())
		}
		cancel()
		if watches.Wait(); r.feeds.Load() != 0 || len(r.audiences) != 0 {
			t.Errorf("%d feeds and %d audiences have outlasted their watches", r.feeds.Load(), len(r.audiences))
		}
	})
}

func ignore(*api.FeedResponse) error { return nil }

func TestAWatchFromAnotherEpochJoinsNoSharedFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTicking()
		for range maxPrivate {
			go func() { _ = r.Watch(t.Context(), watchOf('a', cursorAt(r.now())), ignore) }()
		}
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := r.Watch(ctx, watchOf('a', feed.Cursor{Epoch: 1, Time: clock.Timestamp(r.now())}.String()), ignore); status.Code(err) != codes.DataLoss {
			t.Errorf("it ended with %v", err)
		}
	})
}

func from(ctx context.Context, host byte, port int) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host), Port: port}})
}

func TestOneCallersFeedsLeaveRoomForItsWatchesAndForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTicking()
		for port := range maxFeeds {
			go func() { _ = r.Run(from(t.Context(), 1, port), new(api.FeedRequest), ignore) }()
		}
		synctest.Wait()
		over, cancel := context.WithCancel(t.Context())
		cancel()
		if err := r.Run(from(over, 1, 0), new(api.FeedRequest), ignore); !strings.Contains(err.Error(), "limit of 256 feeds") {
			t.Errorf("one more got %v", err)
		}
		for _, err := range []error{r.Run(from(over, 2, 0), new(api.FeedRequest), ignore), r.Watch(from(over, 1, 0), new(api.FeedRequest), ignore)} {
			if status.Code(err) == codes.ResourceExhausted {
				t.Error(err)
			}
		}
	})
}

func TestOnlyANodeCanPullAtAnothersExpense(t *testing.T) {
	header, _ := metadata.FromOutgoingContext(onBehalfOf(t.Context(), 7))
	ctx := metadata.NewIncomingContext(t.Context(), header)
	if caller, byNode := New(Config{}).puller(ctx); caller != 7 || !byNode {
		t.Errorf("a node's call counts against %d", caller)
	}
	if caller, byNode := New(Config{Check: func(*auth.Caller, *api.FeedRequest) error { return nil }}).puller(ctx); caller == 7 || byNode {
		t.Error("a client was believed")
	}
}
