//go:build faults

package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func idFrom(at time.Time) *api.RequestID {
	return &api.RequestID{UnixMilli: at.UnixMilli(), Nonce: []byte(rand.Text()[:16])}
}

func addUnder(id *api.RequestID, key string, delta int64) *api.Request {
	return &api.Request{Id: id, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: []byte(key), Delta: delta}}}}}}
}

func TestReusedAndOldRequestIDsAreRefusedByName(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	kv, id := api.NewKVClient(dialNode(t, c.Nodes[0])), idFrom(time.Now())
	must(kv.Do(c.ctx, addUnder(id, "sum", 5)))(t)
	if resp := must(kv.Do(c.ctx, addUnder(id, "sum", 700)))(t); resp.Error.GetCode() != api.Code_CODE_INVALID || !strings.Contains(resp.Error.Message, "already used") {
		t.Errorf("another batch under the same ID got %v", resp)
	}
	if resp := must(kv.Do(c.ctx, addUnder(idFrom(time.Now().Add(-11*time.Minute)), "sum", 30)))(t); resp.Error.GetCode() != api.Code_CODE_ID_TOO_OLD {
		t.Errorf("an ID of 11 minutes ago got %v", resp)
	}
	if sum := must(c.connect(t).Get(c.ctx, "sum"))(t); string(sum.Value) != "5" {
		t.Errorf("the sum is %s", sum.Value)
	}
}

func TestWritesOutliveAMajorityOfWrongClocks(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	raw, kv := api.NewKVClient(dialNode(t, c.Nodes[4])), c.connect(t)
	first := addUnder(idFrom(time.Now()), "once", 1)
	must(raw.Do(c.ctx, first))(t)

	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: []lab.NodeID{1, 2, 3}, By: 365 * 24 * time.Hour}))
	c.hold(t, 8*time.Second)
	check(t, c.HealOnly(c.ctx, lab.Skew))
	c.within(t, time.Minute, func(ctx context.Context) error {
		for _, key := range []string{"central/", "east/", "west/"} {
			if _, err := kv.Do(ctx, client.Batch{Then: []client.Op{client.Put(key+"{new}", nil)}}); err != nil {
				return err
			}
		}
		return nil
	})
	if again := must(raw.Do(c.ctx, first))(t); again.Error != nil || string(must(kv.Get(c.ctx, "once"))(t).Value) != "1" {
		t.Errorf("a retry from before the clocks went wrong got %v", again)
	}
}

func TestNodeWithAWrongClockFailsNoWriteOnceItIsCutOff(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 30)
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Skew, Nodes: []lab.NodeID{1}, By: time.Hour}))
	kv := must(client.Dial(c.ctx, c.Addrs(), client.Options{Region: "east"}))(t)
	defer kv.Close()
	var calls sync.WaitGroup
	var failed atomic.Int64
	for i := range 8000 {
		if i == 2000 {
			// Nodes 1 and 4 are the east. The calls for its merchants keep the client listening to them.
			calls.Go(func() {
				if err := c.Inject(c.ctx, lab.Fault{Kind: lab.Isolate, Nodes: []lab.NodeID{1, 4}}); err != nil {
					t.Error(err)
				}
			})
		}
		key := fmt.Sprintf("%s/{%08d}/n", lab.Regions[i%3], i%3*750+i%749)
		calls.Go(func() {
			if _, err := kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Add(key, 1)}}); err != nil && failed.Add(1) == 1 {
				t.Errorf("adding to %s: %v", key, err)
			}
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	t.Logf("%d writes failed", failed.Load())

	// A new client has no other time than that of the node which it first reaches.
	newcomer := must(client.Dial(c.ctx, []string{c.Nodes[0].Addr}, client.Options{}))(t)
	defer newcomer.Close()
	must(newcomer.Do(c.ctx, client.Batch{Then: []client.Op{client.Add("central/{00000750}/n", 1)}}))(t)
}

func TestRevisionOfAReadNeverGoesBack(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	const key = "east/{00000001}/k"
	var highest int64
	read := func(n lab.Node) {
		resp := must(etcdserverpb.NewKVClient(dialNode(t, n)).Range(c.ctx, &etcdserverpb.RangeRequest{Key: []byte(key)}))(t)
		if resp.Header.Revision < highest {
			t.Errorf("the revision went from %d to %d", highest, resp.Header.Revision)
		}
		highest = resp.Header.Revision
	}
	raw := api.NewKVClient(dialNode(t, c.Nodes[1]))
	holder := must(raw.Do(c.ctx, addUnder(idFrom(time.Now()), key, 1)))(t).NodeId
	c.hold(t, 6*time.Second) // A renewal moves the log on, and writes nothing.

	// 80 MiB in another range makes every node checkpoint. A node that was down meanwhile,
	// or has yet to do so, has saved less of the first range's log.
	kv := c.connect(t)
	other := lab.NodeID(5 - holder) // Nodes 1 and 4 are the east.
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Pause, Nodes: []lab.NodeID{other}}))
	for i := range 80 {
		must(kv.Do(c.ctx, client.Batch{Then: []client.Op{client.Put("west/{filler}"+strconv.Itoa(i%4), make([]byte, 1<<20))}}))(t)
	}
	c.hold(t, time.Second)
	read(c.Nodes[1])
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{other}}))
	check(t, c.HealOnly(c.ctx, lab.Pause))
	check(t, c.Start(c.ctx, other))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{lab.NodeID(holder)}}))
	for range 40 {
		read(c.Nodes[1])
		c.hold(t, 200*time.Millisecond)
	}
}
