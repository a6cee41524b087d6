package cli

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// lostMidCall stands for several nodes, of which the first to be asked meets its fate.
type lostMidCall struct {
	api.UnimplementedKeysServer
	server *grpc.Server
	asked  *atomic.Int64
	fate   func(context.Context, *grpc.Server)
}

func (n lostMidCall) Status(ctx context.Context, _ *api.KeysStatusRequest) (*api.NodeKeys, error) {
	if n.asked.Add(1) == 1 {
		n.fate(ctx, n.server)
		return nil, ctx.Err()
	}
	return &api.NodeKeys{Key: "fingerprint"}, nil
}

func TestAQuestionOutlivesItsNode(t *testing.T) {
	for name, fate := range map[string]func(context.Context, *grpc.Server){
		"killed": func(ctx context.Context, s *grpc.Server) { go s.Stop(); <-ctx.Done() },
		"frozen": func(ctx context.Context, _ *grpc.Server) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			c, asked := &cluster{timeout: 3 * time.Second}, new(atomic.Int64)
			for range 2 {
				c.addrs.list = append(c.addrs.list, serveNode(t, func(s *grpc.Server, _ string) {
					api.RegisterKeysServer(s, lostMidCall{server: s, asked: asked, fate: fate})
				}))
			}
			if encrypted, err := isEncrypted(t.Context(), c); !encrypted || err != nil || asked.Load() != 2 {
				t.Errorf("after %d calls the answer is %v, %v", asked.Load(), encrypted, err)
			}
		})
	}
}
