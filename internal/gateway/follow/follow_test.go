package follow

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

const holder = 1

// fakePull is a call to one of two replicas of the only range.
type fakePull struct {
	grpc.ClientStream
	done     <-chan struct{}
	holds    bool
	header   metadata.MD
	requests chan *api.PullRequest
}

func (p *fakePull) Header() (metadata.MD, error) { return p.header, nil }

func (p *fakePull) Send(req *api.PullRequest) error {
	p.requests <- req
	return nil
}

func (p *fakePull) Recv() (*api.PullResponse, error) {
	select {
	case <-p.done:
		return nil, context.Canceled
	case req := <-p.requests:
		if p.holds {
			return &api.PullResponse{Request: req.Number, Closed: 5, Latest: 5}, nil
		}
		return &api.PullResponse{Request: req.Number, Ended: []*api.EndedSubscription{{Reason: api.EndReason_END_REASON_NOT_LEADER, Leader: holder}}}, nil
	}
}

func twoNodes(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
	return &api.LocateResponse{Nodes: []*api.NodeAddress{{Id: holder, Addr: "a"}, {Id: 2, Addr: "b"}}}, nil
}

var errMarked = errors.New("the feed has had its first mark")

// start runs a new feed whose direct calls to the leaseholder fail with the given code.
func start(t *testing.T, refusal codes.Code) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := Cluster{
		Locate: twoNodes,
		Pull: func(ctx context.Context, node ranges.NodeID, _ string) (api.Feed_PullClient, error) {
			header, relayed := metadata.FromOutgoingContext(ctx)
			if node == holder || relayed && refusal == codes.ResourceExhausted {
				return nil, status.Error(refusal, "refused")
			}
			return &fakePull{done: ctx.Done(), holds: relayed, header: header, requests: make(chan *api.PullRequest, 16)}, nil
		},
	}
	return Run(ctx, cluster, new(api.FeedRequest), func(resp *api.FeedResponse) error {
		if resp.Mark != nil {
			return errMarked
		}
		return nil
	})
}

func TestANewFeedGoesRoundACutLinkToTheLeaseholder(t *testing.T) {
	t.Parallel()
	if err := start(t, codes.Unavailable); !errors.Is(err, errMarked) {
		t.Error(err)
	}
}

func TestANewFeedEndsIfTheLeaseholderHasNoRoomForIt(t *testing.T) {
	t.Parallel()
	if err := start(t, codes.ResourceExhausted); status.Code(err) != codes.ResourceExhausted {
		t.Error(err)
	}
}

func TestAFeedEndsOnceItsNodesHaveAnotherAuthority(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	handshake := &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
	cluster := Cluster{Locate: twoNodes, Pull: func(context.Context, ranges.NodeID, string) (api.Feed_PullClient, error) {
		return nil, status.Errorf(codes.Unavailable, "authentication handshake failed: %v", handshake)
	}}
	if err := Run(ctx, cluster, new(api.FeedRequest), nil); status.Code(err) != codes.PermissionDenied {
		t.Error(err)
	}
}

// largePull announces and gives one large change after another.
type largePull struct {
	grpc.ClientStream
	done      <-chan struct{}
	value     []byte
	announced bool
}

func (*largePull) Send(*api.PullRequest) error { return nil }

func (p *largePull) Recv() (*api.PullResponse, error) {
	select {
	case <-p.done:
		return nil, context.Canceled
	default:
	}
	if p.announced = !p.announced; p.announced {
		return &api.PullResponse{NextBytes: uint32(len(p.value))}, nil
	}
	return &api.PullResponse{Changes: []*api.PulledChange{{Change: &api.Change{Puts: []*api.KeyValue{{Value: p.value}}}}}}, nil
}

// twoRanges answers for a cluster whose two nodes each hold one range.
func twoRanges(_ context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	table := routes.NewTable()
	table.Merge(routes.PageOf(&ranges.Descriptor{Span: keys.Span{End: []byte("m")}, Generation: 1}, 1))
	table.Merge(routes.PageOf(&ranges.Descriptor{Span: keys.Span{Start: []byte("m")}, Generation: 1}, 2))
	return &api.LocateResponse{Routes: table.Encode(req.Key, req.End, 1<<10), Nodes: []*api.NodeAddress{{Id: 1, Addr: "a"}, {Id: 2, Addr: "b"}}}, nil
}

// largeChanges is a cluster of largePulls, whose feeds all have the same caller.
func largeChanges(size int, memory *quota.Quota) Cluster {
	value := make([]byte, size)
	return Cluster{
		Locate: twoRanges,
		Pull: func(ctx context.Context, _ ranges.NodeID, _ string) (api.Feed_PullClient, error) {
			return &largePull{done: ctx.Done(), value: value}, nil
		},
		Reserve: func(ctx context.Context, bytes int) (func(), error) {
			claim, err := memory.Await(ctx, 1, bytes)
			return claim.Release, err
		},
	}
}

// besideSlowFeeds runs a prompt feed after the slow ones, and returns an error unless it keeps up.
// Their caller's share has room for six responses, and each feed has two calls.
func besideSlowFeeds(t *testing.T, slowFeeds int) error {
	const size, prompt, lasts = 1 << 20, 100 * time.Millisecond, time.Minute
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	cluster := largeChanges(size, quota.New(6*size*4/3, "memory"))
	consume := func(each time.Duration) (got int, err error) {
		err = Run(ctx, cluster, new(api.FeedRequest), func(resp *api.FeedResponse) error {
			got += len(resp.Changes)
			time.Sleep(each * time.Duration(len(resp.Changes)))
			return nil
		})
		return got, err
	}
	for range slowFeeds {
		running.Go(func() { _, _ = consume(2 * quota.Patience) })
	}
	synctest.Wait()
	if got, err := consume(prompt); got < int(lasts/prompt) {
		return fmt.Errorf("the prompt feed got %d of %d changes, and then: %w", got, lasts/prompt, err)
	}
	return nil
}

func TestSlowFeedsLeaveRoomForAPromptOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := besideSlowFeeds(t, 5); err != nil {
			t.Error(err)
		}
	})
}

// hungPull announces a change, and never sends it.
type hungPull struct{ largePull }

func (p *hungPull) Recv() (*api.PullResponse, error) {
	if p.announced {
		<-p.done
	}
	return p.largePull.Recv()
}

func TestASourceThatHangsHoldsUpNoOtherForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := largeChanges(7<<20, quota.New(1<<30, "memory"))
		sound, calls := cluster.Pull, new(atomic.Int64)
		cluster.Pull = func(ctx context.Context, node ranges.NodeID, addr string) (api.Feed_PullClient, error) {
			stream, err := sound(ctx, node, addr)
			if calls.Add(1) == 1 {
				return &hungPull{*stream.(*largePull)}, err
			}
			time.Sleep(time.Millisecond)
			return stream, err
		}
		if waited := untilAChange(t, cluster); waited > 2*silence {
			t.Errorf("the other source's change came after %v", waited)
		}
	})
}

// slowPull takes the given time to send each change that it has announced.
type slowPull struct {
	largePull
	takes time.Duration
}

func (p *slowPull) Recv() (*api.PullResponse, error) {
	if p.announced {
		time.Sleep(p.takes)
	}
	return p.largePull.Recv()
}

// besideASlowLink returns an error unless a fast source keeps half its pace beside one whose responses take the given time.
func besideASlowLink(t *testing.T, size int, slow time.Duration) (failure error) {
	synctest.Test(t, func(t *testing.T) {
		const fast, lasts = 5 * time.Millisecond, 5 * time.Second
		cluster := largeChanges(size, quota.New(1<<30, "memory"))
		cluster.Pull = func(ctx context.Context, node ranges.NodeID, _ string) (api.Feed_PullClient, error) {
			takes := map[ranges.NodeID]time.Duration{1: slow, 2: fast}[node]
			return &slowPull{largePull{done: ctx.Done(), value: make([]byte, size)}, takes}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), lasts)
		defer cancel()
		got := 0
		err := Run(ctx, cluster, new(api.FeedRequest), func(resp *api.FeedResponse) error {
			got += len(resp.Changes)
			return nil
		})
		if inTurn := 2 * int(lasts/(slow+fast)); got < inTurn {
			t.Errorf("the feed got %d changes, where taking turns gives %d, and then: %v", got, inTurn, err)
		}
		if alone := int(lasts / fast); got < alone/2 {
			failure = fmt.Errorf("beside responses of %d bytes that take %v, the feed got %d changes, where the fast source alone gives %d", size, slow, got, alone)
		}
	})
	return failure
}

func TestASourceOnASlowLinkLeavesTheOthersMostOfTheirTime(t *testing.T) {
	// The second is just faster than promptLink.
	for _, slow := range []time.Duration{450 * time.Millisecond, 125 * time.Millisecond} {
		if err := besideASlowLink(t, 128<<10, slow); err != nil {
			t.Error(err)
		}
	}
	known.Failure(t, "slow-link-delays-large-changes", besideASlowLink(t, 600_000, 400*time.Millisecond))
}

func TestAPausedFeedOfManyDistantSourcesHoldsLittleRoom(t *testing.T) {
	for _, size := range []int{AnnouncedBytes + 1, 128 << 10, 300 << 10, 800 << 10} {
		synctest.Test(t, func(t *testing.T) {
			var held atomic.Int64
			room := func(ctx context.Context, bytes int) (func(), error) {
				held.Add(int64(bytes))
				return func() {}, ctx.Err()
			}
			feed := newTurns()
			for range 90 {
				go func() {
					if r, err := feed.reserve(t.Context(), room, size); err == nil {
						// The link has a round trip of 140 ms, and carries twice promptLink.
						time.Sleep(140*time.Millisecond + time.Duration(size)*time.Second/(2*promptLink))
						r.arrived()
					}
				}()
			}
			time.Sleep(time.Minute)
			if held.Load() > int64(max(size, 512<<10)) {
				t.Errorf("it holds room for %d responses of %d bytes", held.Load()/int64(size), size)
			}
		})
	}
}

func TestPausedFeedsTakeNoMoreThanTheRoomThatTheyAreGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const feeds, size, budget = 120, 7 << 20, 256 << 20
		var running sync.WaitGroup
		var given, refused atomic.Int64
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		memory := quota.New(budget, "memory")
		cluster := largeChanges(size, memory)
		uncounted := cluster.Pull
		cluster.Pull = func(ctx context.Context, node ranges.NodeID, addr string) (api.Feed_PullClient, error) {
			stream, err := uncounted(ctx, node, addr)
			return countedPull{stream, &given}, err
		}
		for range feeds {
			running.Go(func() {
				err := Run(ctx, cluster, new(api.FeedRequest), func(*api.FeedResponse) error {
					<-ctx.Done()
					return ctx.Err()
				})
				if status.Code(err) == codes.ResourceExhausted {
					refused.Add(1)
				}
			})
		}
		if running.Wait(); given.Load()*size > budget || refused.Load() == 0 {
			t.Errorf("paused feeds took %d bytes of changes, and %d were refused", given.Load()*size, refused.Load())
		}
		if _, err := memory.Try(1, budget*3/4); err != nil {
			t.Errorf("feeds that have ended still hold memory: %v", err)
		}
	})
}

type countedPull struct {
	api.Feed_PullClient
	changes *atomic.Int64
}

func (p countedPull) Recv() (*api.PullResponse, error) {
	resp, err := p.Feed_PullClient.Recv()
	p.changes.Add(int64(len(resp.GetChanges())))
	return resp, err
}

// offeringPull offers one large change, and sends it slowly once it is asked for, unless it has hung.
type offeringPull struct {
	largePull
	hung  bool
	asked chan struct{}
	sent  int
}

func (p *offeringPull) Send(req *api.PullRequest) error {
	if IsAsking(req) && !p.hung {
		close(p.asked)
	}
	return nil
}

func (p *offeringPull) Recv() (*api.PullResponse, error) {
	switch p.sent++; p.sent {
	case 1:
		return &api.PullResponse{NextBytes: uint32(len(p.value)), Offered: true}, nil
	case 2:
		select {
		case <-p.asked:
		case <-p.done:
		}
	case 3:
		time.Sleep(5 * silence)
	default:
		<-p.done
	}
	return p.largePull.Recv()
}

func TestASourceThatHangsAfterAnOfferIsSoonReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// There is room for one response, so its announcement must not claim it again.
		cluster := largeChanges(3<<20, quota.New(4<<20, "memory"))
		cluster.Locate = twoNodes
		cluster.Pull = func(ctx context.Context, node ranges.NodeID, _ string) (api.Feed_PullClient, error) {
			return &offeringPull{largePull: largePull{done: ctx.Done(), value: make([]byte, 3<<20)}, hung: node == holder, asked: make(chan struct{})}, nil
		}
		if took := untilAChange(t, cluster); took != silence+5*silence {
			t.Errorf("the other replica's change came after %v", took)
		}
	})
}

func untilAChange(t *testing.T, cluster Cluster) time.Duration {
	began := time.Now()
	err := Run(t.Context(), cluster, new(api.FeedRequest), func(resp *api.FeedResponse) error {
		if len(resp.Changes) > 0 {
			return errMarked
		}
		return nil
	})
	if !errors.Is(err, errMarked) {
		t.Fatal(err)
	}
	return time.Since(began)
}
