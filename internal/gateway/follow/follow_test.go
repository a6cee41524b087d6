package follow

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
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

// largePull gives one large change after another.
type largePull struct {
	grpc.ClientStream
	done  <-chan struct{}
	value []byte
}

func (largePull) Send(*api.PullRequest) error { return nil }

func (p largePull) Recv() (*api.PullResponse, error) {
	select {
	case <-p.done:
		return nil, context.Canceled
	default:
		return &api.PullResponse{Changes: []*api.PulledChange{{Change: &api.Change{Puts: []*api.KeyValue{{Value: p.value}}}}}}, nil
	}
}

func TestPausedFeedsShareABudget(t *testing.T) {
	const feeds, budget = 120, 256 << 20
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	value, paused := make([]byte, 7<<20), make(chan struct{}, feeds)
	cluster := Cluster{Locate: twoNodes, Pull: func(ctx context.Context, _ ranges.NodeID, _ string) (api.Feed_PullClient, error) {
		return largePull{done: ctx.Done(), value: value}, nil
	}}
	for range feeds {
		running.Go(func() {
			_ = Run(ctx, cluster, new(api.FeedRequest), func(*api.FeedResponse) error { // It ends with ctx.
				paused <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			})
		})
	}
	var err error
	for held := 0; err == nil && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-paused:
			if held += len(value); held > budget {
				err = fmt.Errorf("paused feeds hold over %d bytes of changes", budget)
			}
		}
	}
	known.Failure(t, "paused-feeds-hold-memory", err)
}
