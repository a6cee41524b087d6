package follow

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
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

var errMarked = errors.New("the feed has had its first mark")

// start runs a new feed whose direct calls to the leaseholder fail with the given code.
func start(t *testing.T, refusal codes.Code) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := Cluster{
		Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
			return &api.LocateResponse{Nodes: []*api.NodeAddress{{Id: holder, Addr: "a"}, {Id: 2, Addr: "b"}}}, nil
		},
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
