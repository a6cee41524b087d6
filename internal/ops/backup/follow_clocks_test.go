package backup

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// identifier is a node that has a clock and no feed.
type identifier struct {
	api.UnimplementedBackupServer
	id      atomic.Uint32
	process atomic.Uint64
}

func (n *identifier) Identify(context.Context, *api.IdentifyRequest) (*api.IdentifyResponse, error) {
	return &api.IdentifyResponse{NodeId: n.id.Load(), Process: n.process.Load(), Timestamp: time.Now().UnixMicro()}, nil
}

func (s sketch) followerOf(node *identifier) *follower {
	f := s.follower()
	f.opts.Addrs = []string{serve(s.t, node)}
	f.cluster = newCluster(f.opts.Options)
	s.t.Cleanup(func() { f.cluster.conns.Close() })
	return f
}

// awaitReading allows for a machine that is too busy to answer in time.
func awaitReading(t *testing.T, w *clockWatch, try func()) reading {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		try()
		if taken := w.take(); len(taken) > 0 {
			return taken[0]
		}
	}
	t.Fatal("there was no reading")
	return reading{}
}

func TestAFollowerReadsTheClocksWhileItCanSaveNothing(t *testing.T) {
	s := newSketch(t)
	f := s.followerOf(new(identifier))
	s.check(os.Rename(s.store.Path(""), t.TempDir()+"/aside"))
	s.check(os.WriteFile(s.store.Path(""), nil, 0o600))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- f.saveLog(ctx) }()
	awaitReading(t, &f.clocks, func() {
		if len(ended) > 0 {
			t.Fatalf("it ended with %v", <-ended)
		}
	})
	stop()
	s.check(<-ended)
}

func TestAReadingSaysWhetherTheNodesHaveRestarted(t *testing.T) {
	node := new(identifier)
	f := newSketch(t).followerOf(node)
	for i, process := range []uint64{1, 1, 2, 2} {
		node.process.Store(process)
		if r := awaitReading(t, &f.clocks, func() { f.clocks.read(t.Context(), f.cluster) }); r.restarted != (i%2 == 0) {
			t.Errorf("reading %d is %+v", i, r)
		}
	}
}

func TestANodeThatMissesAReadingHasNotRestarted(t *testing.T) {
	node := new(identifier)
	f := newSketch(t).followerOf(node)
	for i, id := range []uint32{1, 2, 1} {
		node.id.Store(id)
		if r := awaitReading(t, &f.clocks, func() { f.clocks.read(t.Context(), f.cluster) }); r.restarted != (i < 2) {
			t.Errorf("reading %d is %+v", i, r)
		}
	}
}
