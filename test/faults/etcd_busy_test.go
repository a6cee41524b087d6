//go:build faults

package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Each write adds one to a counter at each end of the span, so they are equal at every instant.
func TestALargeEtcdRangeIsOneInstantOfABusyGroup(t *testing.T) {
	t.Parallel()
	const group, large = "east/{00000043}/", 10
	c := newClusterOf(t, 5, 3)
	kv := c.connect(t)
	for i := range large {
		check(t, kv.Put(c.ctx, fmt.Sprint(group, "m", i), noise(batch.MaxValueBytes)))
	}
	both := batchOf(client.Add(group+"a", 1), client.Add(group+"z", 1))
	must(kv.Do(c.ctx, both))(t)
	busy, stop := context.WithCancel(c.ctx)
	var writers errgroup.Group
	for range 8 {
		writers.Go(func() (err error) {
			for busy.Err() == nil && err == nil {
				_, err = kv.Do(c.ctx, both)
			}
			return err
		})
	}
	defer func() { stop(); check(t, writers.Wait()) }()

	for _, addr := range c.Addrs() {
		conn := must(rpc.Dial(addr, nil))(t)
		defer conn.Close()
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		began, span := time.Now(), client.Prefix(group)
		kvs := must(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(span.Start), RangeEnd: []byte(span.End)}))(t).Kvs
		if t.Logf("through %s it took %v", addr, round(time.Since(began))); len(kvs) != large+2 {
			t.Fatalf("it has %d keys", len(kvs))
		}
		if a, z := string(kvs[0].Value), string(kvs[large+1].Value); a != z {
			t.Errorf("the counters are %s and %s", a, z)
		}
	}
}
