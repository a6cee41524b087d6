package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/rules/feed"
)

func (n *testNode) dialClient() *client.Client {
	kv := value(client.Dial(n.t.Context(), []string{n.cfg.Addr}, client.Options{Timeout: time.Minute}))
	n.t.Cleanup(func() { kv.Close() })
	return kv
}

// gateway follows feeds as a program in another language would.
func (n *testNode) gateway() client.FollowFunc {
	conn := n.conn()
	return func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := api.NewFeedClient(conn).Follow(ctx, req)
		for err == nil {
			var resp *api.FeedResponse
			if resp, err = stream.Recv(); err == nil {
				err = deliver(resp)
			}
		}
		return err
	}
}

func TestBadFeedsAndTimestampsAreRefused(t *testing.T) {
	t.Parallel()
	n := newCluster(t)[0]
	kv := n.dialClient()
	for _, from := range []client.Feeder{kv, n.gateway()} {
		for opts, want := range map[client.FeedOptions]error{
			{Cursor: feed.Cursor{Cluster: feed.TagOf("other"), Time: 1}.String()}: client.ErrOtherCluster,
			{Cursor: "yesterday"}: client.ErrInvalid,
			{Shard: 2, Shards: 2}: client.ErrInvalid,
			{Shard: -1}:           client.ErrInvalid,
		} {
			for _, err := range from.Feed(t.Context(), client.Span{}, opts) {
				if !errors.Is(err, want) {
					t.Fatalf("%+v gave %v", opts, err)
				}
			}
		}
	}

	// Rights are checked only for the feed's span.
	stream := value(api.NewFeedClient(n.conn()).Pull(t.Context()))
	err := stream.Send(&api.PullRequest{
		Feed: &api.FeedRequest{Start: []byte("a"), End: []byte("b")}, Subscriptions: []*api.Subscription{{Start: []byte("a")}}, Credit: 1,
	})
	if err == nil || errors.Is(err, io.EOF) {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("a subscription outside the span gave %v", err)
	}

	put := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: []byte("future")}}}}}
	soon := time.Now().Add(3 * time.Second).UnixMicro()
	if resp := value(api.NewKVClient(n.conn()).Do(t.Context(), &api.Request{Batch: put, After: soon})); resp.Timestamp <= soon {
		t.Errorf("a write after %d gave %v", soon, resp)
	} else if lead := time.Until(time.UnixMicro(resp.Timestamp)); lead > time.Second {
		t.Errorf("a caller has put the cluster's timestamps %v ahead", lead)
	}
	if read := value(kv.Do(t.Context(), client.Batch{Then: []client.Op{client.Get("future")}})); read.Timestamp <= soon {
		t.Errorf("a read of that write has the timestamp %d", read.Timestamp)
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if resp, _ := api.NewKVClient(n.conn()).Do(brief, &api.Request{Batch: put, After: math.MaxInt64}); resp.GetResult() != nil {
		t.Errorf("a write after the end of time gave %v", resp)
	}

	for event, err := range kv.Feed(t.Context(), client.Span{}, client.FeedOptions{}) {
		if event.Mark != nil {
			kv.Close()
		} else if !errors.Is(err, client.ErrClosed) {
			t.Fatalf("the feed of a closed client gave %v, %v", event, err)
		}
	}
}

func TestTheLedgersRightsAreEnoughForItsFeedAndTrialBalance(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	books := api.NewLedgerClient(s.conn(s.issue("app", certs.Client, auth.Grant{Right: auth.LedgerRead, Prefix: "east/"}).Dialing, 0))
	eventually(t, func() error { return second(books.TrialBalance(ctx, &api.TrialBalanceRequest{Prefix: "east/"})) })
	eventually(t, func() error {
		stream, err := books.Feed(ctx, &api.LedgerFeedRequest{Prefix: "east/"})
		if err != nil {
			return err
		}
		return second(stream.Recv())
	})
}

func TestARelayedFeedIsHeldToItsCallersRights(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), follow.RelayHeader, "2"), 2*time.Minute)
	defer cancel()
	feeds := api.NewFeedClient(s.conn(s.issue("app", certs.Client, auth.Grant{Right: auth.Read, Prefix: "a"}).Dialing, 0))
	for _, c := range []struct {
		feedEnd, subscriptionEnd string
		want                     codes.Code
	}{{"b", "b", codes.OK}, {"c", "b", codes.PermissionDenied}, {"b", "c", codes.InvalidArgument}} {
		eventually(t, func() error {
			stream, err := feeds.Pull(ctx)
			if err != nil {
				return err
			}
			_ = stream.Send(&api.PullRequest{ // Recv reports any failure.
				Feed:          &api.FeedRequest{Start: []byte("a"), End: []byte(c.feedEnd)},
				Subscriptions: []*api.Subscription{{Start: []byte("a"), End: []byte(c.subscriptionEnd)}}, Credit: 1,
			})
			_, err = stream.Recv()
			if header, _ := stream.Header(); status.Code(err) != c.want || err == nil && len(header[follow.RelayHeader]) == 0 {
				return fmt.Errorf("%+v gave the status %v, and the header %v", c, status.Convert(err), header)
			}
			return nil
		})
	}
}
