package feedserver

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// gateway serves one caller's feeds with a node's budget, from two sources that never run out of large changes.
type gateway struct {
	t        *testing.T
	budget   *Budget
	listener *bufconn.Listener
	value    []byte
	// given counts the bytes that the sources have sent.
	given atomic.Int64
	// mostCredit is the most that one request has given.
	mostCredit atomic.Int64
	endedCalls atomic.Int64
}

func serveChangesOf(t *testing.T, size int) *gateway {
	g := &gateway{t: t, budget: NewBudget(), listener: bufconn.Listen(32 << 10), value: make([]byte, size)}
	cluster := follow.Cluster{
		Locate: twoRanges,
		Pull: func(ctx context.Context, _ ranges.NodeID, _ string) (api.Feed_PullClient, error) {
			context.AfterFunc(ctx, func() { g.endedCalls.Add(1) })
			return &endlessPull{gateway: g, ended: ctx.Err}, nil
		},
	}
	s := rpc.NewServer(nil, g.budget.Outbox.ServerOption(api.Feed_Follow_FullMethodName))
	api.RegisterFeedServer(s, New(Config{Cluster: cluster, Budget: g.budget, Closed: func() string { return "" }}))
	go func() { _ = s.Serve(g.listener) }()
	t.Cleanup(s.Stop)
	return g
}

// twoRanges answers for a cluster whose two nodes each hold one range.
func twoRanges(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	table := routes.NewTable()
	table.Merge(routes.PageOf(&ranges.Descriptor{Span: keys.Span{End: []byte("m")}, Generation: 1}, 1))
	table.Merge(routes.PageOf(&ranges.Descriptor{Span: keys.Span{Start: []byte("m")}, Generation: 1}, 2))
	return &api.LocateResponse{Routes: table.Encode(req.Key, req.End, 1<<10), Nodes: []*api.NodeAddress{{Id: 1, Addr: "a"}, {Id: 2, Addr: "b"}}}, nil
}

type endlessPull struct {
	grpc.ClientStream
	gateway   *gateway
	ended     func() error
	announced bool
}

func (p *endlessPull) Send(req *api.PullRequest) error {
	for most := &p.gateway.mostCredit; ; {
		if old := most.Load(); most.CompareAndSwap(old, max(old, int64(req.Credit))) {
			return nil
		}
	}
}

func (p *endlessPull) Recv() (*api.PullResponse, error) {
	value := p.gateway.value
	if p.announced = !p.announced; p.announced {
		return &api.PullResponse{NextBytes: uint32(len(value))}, p.ended()
	}
	p.gateway.given.Add(int64(len(value)))
	return &api.PullResponse{Changes: []*api.PulledChange{{Change: &api.Change{Puts: []*api.KeyValue{{Value: value}}}}}}, p.ended()
}

// follow starts feeds that nobody reads yet, and returns once the node has done all that it can for them.
func (g *gateway) follow(ctx context.Context, count int) (feeds []api.Feed_FollowClient) {
	conn, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(rpc.MaxMessage)),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return g.listener.Dial() }))
	if err != nil {
		g.t.Fatal(err)
	}
	g.t.Cleanup(func() { conn.Close() })
	for range count {
		feed, err := api.NewFeedClient(conn).Follow(ctx, new(api.FeedRequest))
		if err != nil {
			g.t.Fatal(err)
		}
		feeds = append(feeds, feed)
	}
	synctest.Wait()
	return feeds
}

func TestPausedFeedsShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		g := serveChangesOf(t, 7<<20)
		feeds := g.follow(ctx, 120)
		// That is the caller's share of the changes that are gathered, and of those that are unread.
		if given := g.given.Load(); given > (stageBytes+2*stageBytes)*3/4 {
			t.Errorf("paused feeds took %d bytes of changes", given)
		}
		time.Sleep(2 * quota.Patience)
		var err error
		for i := len(feeds) - 1; i >= 0 && err == nil; i-- {
			_, err = feeds[i].Recv()
		}
		if status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a feed that had no room got %v", err)
		}
		cancel()
		synctest.Wait()
		for _, stage := range []*quota.Quota{g.budget.read, g.budget.gathered} {
			if _, err := stage.Try(1, stageBytes*3/4); err != nil {
				t.Errorf("feeds that have ended still hold memory: %v", err)
			}
		}
	})
}

// besideSlowFeeds returns an error unless a prompt feed keeps up beside as many slow ones as its caller may have.
func besideSlowFeeds(t *testing.T, size int) (failure error) {
	synctest.Test(t, func(t *testing.T) {
		g := serveChangesOf(t, size)
		g.follow(t.Context(), maxFeeds*3/4-1)
		prompt, began := g.follow(t.Context(), 1)[0], time.Now()
		for i := 0; i < 10 && failure == nil; i++ {
			_, err := prompt.Recv()
			// A response can wait for room twice, to be gathered and to be sent.
			if err != nil && status.Code(err) != codes.ResourceExhausted || time.Since(began) > time.Duration(i+1)*2*quota.Patience {
				t.Fatalf("response %d ended after %v with %v", i, time.Since(began), err)
			}
			if err != nil || time.Since(began) > 0 {
				failure = fmt.Errorf("with changes of %d bytes, response %d took until %v, with the code %v", size, i, time.Since(began), status.Code(err))
			}
		}
	})
	return failure
}

func TestAPromptFeedKeepsUpBesideAsManySlowOnesAsItsCallerMayHave(t *testing.T) {
	for _, size := range []int{128 << 10, 250 << 10, 1_000_000} {
		if err := besideSlowFeeds(t, size); err != nil {
			t.Error(err)
		}
	}
	known.Failure(t, "slow-feeds-fill-a-share", besideSlowFeeds(t, 2<<20))
}

func TestStoppedFeedsGiveUpWideWindowsOnlyWhenOthersNeedThem(t *testing.T) {
	for _, size := range []int{follow.AnnouncedBytes, 200 << 10} {
		synctest.Test(t, func(t *testing.T) {
			g := serveChangesOf(t, size)
			// The caller's share is for one feed at 4 MB/s, whose two calls have up to 1 MB each.
			g.budget.windows = newWindows(quota.New(2<<20*4/3, "memory"))
			read := func(feed api.Feed_FollowClient, duration time.Duration) {
				for began := time.Now(); time.Since(began) < duration; {
					time.Sleep(time.Duration(size) * time.Second / 4_000_000)
					if _, err := feed.Recv(); err != nil {
						t.Fatal(err)
					}
				}
			}
			stopped := g.follow(t.Context(), 1)[0]
			read(stopped, 3*time.Second)
			time.Sleep(2 * quota.StallTime)
			if ended := g.endedCalls.Load(); ended > 0 {
				t.Errorf("%d calls were ended while nobody needed their memory", ended)
			}
			busy := g.follow(t.Context(), 1)[0]
			read(busy, 3*time.Second)
			if synctest.Wait(); g.endedCalls.Load() != 2 {
				t.Errorf("%d calls were ended, want the two of the stopped feed", g.endedCalls.Load())
			}
			read(stopped, time.Second)
		})
	}
}

func TestABusyFeedGetsAWideWindowBesideQuietOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := serveChangesOf(t, 200<<10)
		g.follow(t.Context(), 100)
		busy := g.follow(t.Context(), 1)[0]
		for range 100 {
			time.Sleep(25 * time.Millisecond)
			if _, err := busy.Recv(); err != nil {
				t.Fatal(err)
			}
		}
		if synctest.Wait(); g.mostCredit.Load() < 512<<10 {
			t.Errorf("at 8 MB/s, a source got at most %d bytes of credit at once", g.mostCredit.Load())
		}
	})
}
