//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// steadyRanges are too few for a lease to move in order to even out their numbers.
const steadyRanges = 9

// keyReader reads one key through one API, and returns its value.
type keyReader func(context.Context) (string, error)

// dialNode returns a connection to one node, which lasts for the test.
func dialNode(t *testing.T, n lab.Node) *grpc.ClientConn {
	conn := must(grpc.NewClient(n.Addr, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	t.Cleanup(func() { check(t, conn.Close()) })
	return conn
}

func getRequest(key string) *api.Request {
	return &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte(key)}}}}}}
}

func valueIn(resp *api.Response, err error) (string, error) {
	if err != nil {
		return "", err
	}
	if resp.Error != nil {
		return "", errors.New(resp.Error.Message)
	}
	return string(resp.Result.Results[0].Kvs[0].Value), nil
}

func readByClient(kv *client.Client, key string) keyReader {
	return func(ctx context.Context) (string, error) {
		found, err := kv.Get(ctx, key)
		return string(found.GetValue()), err
	}
}

func readByDo(conn *grpc.ClientConn, key string) keyReader {
	return func(ctx context.Context) (string, error) {
		return valueIn(api.NewKVClient(conn).Do(ctx, getRequest(key)))
	}
}

func readByEtcd(conn *grpc.ClientConn, key string) keyReader {
	return func(ctx context.Context) (string, error) {
		resp, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key)})
		if err != nil {
			return "", err
		}
		return string(resp.Kvs[0].Value), nil
	}
}

// readByNewStream opens a stream for each read. With late set, it stamps the read from a
// sample that it takes there, which may be from after a thaw.
func readByNewStream(conn *grpc.ClientConn, key string, late bool) keyReader {
	return func(ctx context.Context) (string, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := api.NewKVClient(conn).Stream(ctx)
		if err != nil {
			return "", err
		}
		// exchange sends a frame, and returns the first that has a response.
		exchange := func(sent *api.Requests) (frame *api.Responses, sample *api.ClockSample, err error) {
			for err = stream.Send(sent); err == nil && len(frame.GetResponses()) == 0; {
				if frame, err = stream.Recv(); frame.GetClock() != nil {
					sample = frame.Clock
				}
			}
			return frame, sample, err
		}
		req := getRequest(key)
		if late {
			asked := time.Now()
			_, sample, err := exchange(&api.Requests{SampleClock: true, Requests: []*api.Request{{}}})
			if err != nil {
				return "", err
			}
			req.Stamp = &api.Stamp{Sample: sample, ElapsedNanos: int64(time.Since(asked))}
		}
		frame, _, err := exchange(&api.Requests{Requests: []*api.Request{req}})
		if err != nil {
			return "", err
		}
		return valueIn(frame.Responses[0], nil)
	}
}

// probeKey is at home in the east.
const probeKey = "east/{00000000}/probe"

// writeProbe gives probeKey its first value, and returns its range.
func (c cluster) writeProbe(t *testing.T) ranges.ID {
	return ranges.ID(must(c.connect(t).Do(c.ctx, client.Batch{Then: []client.Op{client.Put(probeKey, []byte("old"))}}))(t).Range)
}

// settledHolder returns the node that holds a range once every lease is at home, and its lease.
func (c cluster) settledHolder(t *testing.T, id ranges.ID) (holder lab.Node, lease lab.Lease) {
	census := c.settle(t)
	lease = census.Ranges()[id]
	for node, leases := range census {
		if slices.Contains(leases, lease) {
			holder = must(c.Node(node))(t)
		}
	}
	return holder, lease
}

// The holder wakes cut off from its peers, with clocks which say that no time has passed.
// Reads that began after its successor's write are waiting in its sockets, and more follow.
func TestFrozenMachineAnswersNoStaleRead(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 6, steadyRanges)
	const key = probeKey
	holder, _ := c.settledHolder(t, c.writeProbe(t))
	conn, writer := dialNode(t, holder), c.connect(t)
	readers := map[string]keyReader{
		"a client that was connected": readByClient(c.connect(t), key),
		"Do":                          readByDo(conn, key),
		"etcd":                        readByEtcd(conn, key),
		"a stream with no stamps":     readByNewStream(conn, key, false),
		"a stream with a late sample": readByNewStream(conn, key, true),
	}
	// This one is left alone until the thaw, so that it still takes the holder for working.
	idle := readByClient(c.connect(t), key)
	for range 20 {
		for name, read := range readers {
			if got, err := read(c.ctx); got != "old" {
				t.Fatalf("%s: read %q before any fault: %v", name, got, err)
			}
		}
		must(idle(c.ctx))(t)
		c.hold(t, 40*time.Millisecond)
	}

	victim := []lab.NodeID{holder.ID}
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.FreezeMachine, Nodes: victim}))
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Isolate, Nodes: victim}))
	check(t, writer.Put(c.ctx, key, []byte("new")))

	ctx, stop := context.WithTimeout(c.ctx, 2*time.Second)
	defer stop()
	readers["a client that has been idle"] = idle
	var reading sync.WaitGroup
	for name, read := range readers {
		reading.Go(func() {
			var stale, fresh, refused atomic.Int64
			var callers sync.WaitGroup
			for range 4 {
				callers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
						switch got, err := read(ctx); {
						case err != nil:
							refused.Add(1)
						case got == "new":
							fresh.Add(1)
						default:
							stale.Add(1)
						}
					}
				})
			}
			callers.Wait()
			t.Logf("%s: %d stale, %d fresh, %d refused or unanswered", name, stale.Load(), fresh.Load(), refused.Load())
			if stale.Load() > 0 {
				t.Errorf("%s: the thawed holder answered stale reads", name)
			}
		})
	}
	healed := c.HealOnly(c.ctx, lab.FreezeMachine, holder.ID)
	leases, err := holder.Leases(c.ctx)
	reading.Wait()
	check(t, errors.Join(healed, err))
	if len(leases) == 0 {
		t.Error("the holder did not wake believing in its leases, so this shows nothing")
	}

	check(t, c.Heal(c.ctx))
	c.within(t, 10*time.Second, func(ctx context.Context) error {
		got, err := readers["etcd"](ctx)
		if err == nil && got != "new" {
			t.Errorf("after the heal the old holder's node reads %q", got)
		}
		return err
	})
}

// One node hears nothing, while a holder in another region is cut off from the other regions.
// The holder's neighbours still support it, and some of its ranges need one's answer.
//
//lanes:quiet
func TestTwoFaultsCostUnderTwoSeconds(t *testing.T) {
	const limit = 2 * time.Second
	c := newClusterOf(t, 9, 300)
	for _, regions := range [][2]string{{"east", "central"}, {"west", "east"}} {
		before := c.settle(t)
		home := must(c.InRegion(regions[0]))(t)
		holder, deaf := before.Busiest(home), must(c.InRegion(regions[1]))(t)[0]
		abroad := c.IDs(home...)

		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: c.IDs(deaf), To: []lab.NodeID{deaf}}))
		began := time.Now()
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: []lab.NodeID{holder}, To: abroad}))
		check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Cut, Nodes: abroad, To: []lab.NodeID{holder}}))
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		took, err := c.AwaitRecovery(ctx, before, began, holder, deaf)
		cancel()
		check(t, err)

		outcome := fmt.Sprintf("with node %d cut off and node %d deaf, system ranges took %v and user ranges %v", holder, deaf, round(took.System), round(took.User))
		if t.Log(outcome); max(took.System, took.User) >= limit {
			t.Errorf("%s, and the limit is %v", outcome, limit)
		}
		check(t, c.Heal(c.ctx))
	}
}
