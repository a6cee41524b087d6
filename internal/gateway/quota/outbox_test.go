package quota

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/rpc/pace"
)

const changeBytes = 200 << 10

// endless sends large changes for as long as it can.
type endless struct {
	api.UnimplementedFeedServer
	sent atomic.Int64
}

func (e *endless) Follow(_ *api.FeedRequest, stream api.Feed_FollowServer) error {
	for resp := (&api.FeedResponse{Changes: []*api.Change{{TransactionId: make([]byte, changeBytes)}}}); ; e.sent.Add(changeBytes) {
		if err := stream.Send(resp); err != nil {
			return err
		}
	}
}

func TestPausedConsumersKeepWithinTheOutboxAndGiveWayToOneThatReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		outbox, feeds, listener := NewOutbox(New(limit, "1 MiB"), func() bool { return false }), new(endless), bufconn.Listen(1<<10)
		s := rpc.NewServer(nil, append(pace.Options(insecure.NewCredentials()), outbox.ServerOption(api.Feed_Follow_FullMethodName))...)
		api.RegisterFeedServer(s, feeds)
		go func() { _ = s.Serve(listener) }()
		defer s.Stop()
		follow := func() api.Feed_FollowClient {
			conn, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
			stream, err := api.NewFeedClient(conn).Follow(t.Context(), new(api.FeedRequest))
			if err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			return stream
		}
		for range 3 {
			follow()
		}
		reading := follow()
		if sent := feeds.sent.Load(); sent > limit*3/4 {
			t.Errorf("paused consumers hold %d bytes", sent)
		}
		for range 10 {
			if _, err := reading.Recv(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
