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
	"tallybrook.example/leasekeeper/internal/base/ranges"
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
	// given counts the bytes of all calls.
	given *atomic.Int64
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
	p.given.Add(int64(len(p.value)))
	return &api.PullResponse{Changes: []*api.PulledChange{{Change: &api.Change{Puts: []*api.KeyValue{{Value: p.value}}}}}}, nil
}

// largeChanges is a cluster of largePulls, whose feeds all have the same caller.
func largeChanges(size int, memory *quota.Quota, given *atomic.Int64) Cluster {
	value := make([]byte, size)
	return Cluster{
		Locate: twoNodes,
		Pull: func(ctx context.Context, _ ranges.NodeID, _ string) (api.Feed_PullClient, error) {
			return &largePull{done: ctx.Done(), value: value, given: given}, nil
		},
		Reserve: func(ctx context.Context, bytes int) (func(), error) {
			claim, err := memory.Await(ctx, 1, bytes)
			return claim.Release, err
		},
	}
}

func TestPausedFeedsShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const feeds, budget = 120, 256 << 20
		var running sync.WaitGroup
		var given, refused atomic.Int64
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		memory := quota.New(budget, "memory")
		cluster := largeChanges(7<<20, memory, &given)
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
		if running.Wait(); given.Load() > budget || refused.Load() == 0 {
			t.Errorf("paused feeds took %d bytes of changes, and %d were refused", given.Load(), refused.Load())
		}
		if _, err := memory.Try(1, budget*3/4); err != nil {
			t.Errorf("feeds that have ended still hold memory: %v", err)
		}
	})
}

// besideSlowFeeds runs a prompt feed after the slow ones, and returns an error unless it keeps up.
// Their caller's share has room for six responses, and each feed has two calls.
func besideSlowFeeds(t *testing.T, slowFeeds int) error {
	const size, prompt, lasts = 1 << 20, 100 * time.Millisecond, time.Minute
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	cluster := largeChanges(size, quota.New(6*size*4/3, "memory"), new(atomic.Int64))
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

func TestAPromptFeedOutlastsMoreSlowOnesThanThereIsRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known.Failure(t, "slow-feeds-fill-a-share", besideSlowFeeds(t, 6))
	})
}
