package compat

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/test/compat/cluster"
)

// The settings are those of docs/etcd.md. Without them every fifth call goes to the paused node for good.
func TestClientLeavesAPausedNode(t *testing.T) {
	c := must(cluster.Leasekeeper(bounded(t), cluster.Options{Bin: bin, Dir: t.TempDir(), Nodes: 5, Ranges: 3}))(t)
	t.Cleanup(func() { must(0, c.Stop())(t) })
	kv := must(clientv3.New(clientv3.Config{
		Endpoints: c.Addrs, Logger: zap.NewNop(),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 2 * time.Second, PermitWithoutStream: true,
	}))(t)
	defer kv.Close()
	ctx, answered := bounded(t), map[uint64]bool{}
	for len(answered) < len(c.Addrs) {
		answered[must(kv.Put(ctx, "paused", "v"))(t).Header.MemberId] = true
	}

	must(0, c.Lab.Inject(ctx, lab.Fault{Kind: lab.Pause, Nodes: []lab.NodeID{1}}))(t)
	ctx, paused := bounded(t), time.Now()
	for inARow := 0; inARow < 4*len(c.Addrs); inARow++ {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := kv.Put(call, "paused", "v")
		cancel()
		if ctx.Err() != nil {
			t.Fatalf("calls still fail %v after the pause: %v", time.Since(paused), err)
		} else if err != nil {
			inARow = -1
		}
	}
	t.Logf("calls had left the node %v after the pause", time.Since(paused))
}
