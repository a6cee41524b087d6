//go:build faults

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// In a lab of three ranges, the first has all of these groups, and the last has elsewhere.
const (
	leftHalf  = "east/{00000010}"
	rightHalf = "east/{00000050}"
	elsewhere = "west/{00000200}"
)

func (c cluster) killNodes(t *testing.T, ids ...lab.NodeID) {
	t.Helper()
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: ids}))
}

func (c cluster) startNodes(t *testing.T, ids ...lab.NodeID) {
	t.Helper()
	for _, id := range ids {
		check(t, c.Start(c.ctx, id))
	}
}

// putMiB writes count values of 1 MiB that do not compress, in turn to the given number
// of keys under prefix. It returns the value.
func (c cluster) putMiB(t *testing.T, kv *client.Client, prefix string, keys, count int) []byte {
	t.Helper()
	value := make([]byte, 1<<20)
	rand.Read(value)
	var all errgroup.Group
	all.SetLimit(4)
	for i := range count {
		all.Go(func() error { return kv.Put(c.ctx, fmt.Sprint(prefix, i%keys), value) })
	}
	check(t, all.Wait())
	return value
}

// expectValue returns an error unless key has the value.
func expectValue(ctx context.Context, kv *client.Client, key string, value []byte) error {
	found, err := kv.Get(ctx, key)
	if err == nil && !bytes.Equal(found.Value, value) {
		return fmt.Errorf("%s has the wrong value", key)
	}
	return err
}

// votersOf returns the lab's nodes that have the range of key, as the node at addr sees it,
// or an error while the range is being changed.
func (c cluster) votersOf(ctx context.Context, addr, key string) (ids []lab.NodeID, err error) {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	found, err := api.NewKVClient(conn).Locate(ctx, &api.LocateRequest{Key: []byte(key), Limit: 1})
	if err != nil {
		return nil, err
	}
	for _, r := range found.Ranges[0].Range.Replicas {
		if r.Role != api.Role_ROLE_VOTER {
			return nil, errors.New("the range is being changed")
		}
		at := found.Nodes[slices.IndexFunc(found.Nodes, func(n *api.NodeAddress) bool { return n.Id == r.NodeId })].Addr
		ids = append(ids, c.Nodes[slices.Index(c.Addrs(), at)].ID)
	}
	return ids, nil
}

// awaitVoters waits until the range of key has voters that wanted accepts. Node 1 must be up.
func (c cluster) awaitVoters(t *testing.T, key string, wanted func([]lab.NodeID) bool) (ids []lab.NodeID) {
	t.Helper()
	c.within(t, time.Minute, func(ctx context.Context) (err error) {
		if ids, err = c.votersOf(ctx, c.Nodes[0].Addr, key); err == nil && !wanted(ids) {
			err = fmt.Errorf("the range of %s is on nodes %v", key, ids)
		}
		return err
	})
	return ids
}

func anyVoters([]lab.NodeID) bool { return true }

// centralVoter returns one of the voters in the region next to the range's home.
func (c cluster) centralVoter(voters []lab.NodeID) lab.NodeID {
	return voters[slices.IndexFunc(voters, func(id lab.NodeID) bool { return c.Nodes[id-1].Region == "central" })]
}

func without(all []lab.NodeID, some ...lab.NodeID) []lab.NodeID {
	return slices.DeleteFunc(slices.Clone(all), func(id lab.NodeID) bool { return slices.Contains(some, id) })
}

// A follower crashes just after a split. When it returns, its disk is the only one with the
// right half, and the first thing that it is sent is a snapshot of the left.
func TestRightHalfSurvivesOnACrashedFollower(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 5, 3)
	home, crashed, away := []lab.NodeID{1, 4}, lab.NodeID(2), []lab.NodeID{3, 5}
	kv := c.connect(t)
	c.killNodes(t, away...)
	value := c.putMiB(t, kv, rightHalf, 24, 24)
	c.putMiB(t, kv, elsewhere, 1, 1200) // The longest log is 1 GiB.

	check(t, kv.Put(c.ctx, leftHalf, nil)) // This puts off the next renewal.
	must(c.runCLI("range", "split", rightHalf))(t)
	check(t, kv.Put(c.ctx, rightHalf, value))
	c.killNodes(t, crashed)

	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.SlowLink, Nodes: away, Rate: 512 << 10}))
	c.startNodes(t, away...)
	// The left half commits only once one of them has its snapshot, and again without the others.
	c.within(t, 30*time.Second, func(ctx context.Context) error { return kv.Put(ctx, leftHalf, nil) })
	c.hold(t, 8*time.Second)
	c.killNodes(t, home...)
	check(t, c.HealOnly(c.ctx, lab.SlowLink))
	c.startNodes(t, crashed)

	c.within(t, 30*time.Second, func(ctx context.Context) error {
		return errors.Join(expectValue(ctx, kv, rightHalf, value), expectValue(ctx, kv, rightHalf+"23", value))
	})
}

// A node returns with a parent that has missed a split, and whose range has no majority to
// tell it so. The right half needs that node for its own majority.
func TestStaleParentDoesNotBlockTheRightHalf(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, 9, 3)
	before := c.awaitVoters(t, leftHalf, anyVoters)
	stale := c.centralVoter(before)
	c.killNodes(t, stale)
	// A new home splits the range, and moves one replica of the right half there.
	must(c.runCLI("placement", "set", rightHalf, "west,central,east"))(t)
	after := c.awaitVoters(t, rightHalf, func(ids []lab.NodeID) bool { return len(without(ids, before...)) == 1 })
	if !slices.Contains(after, stale) {
		t.Fatalf("the right half moved from %v to %v, and so off node %d", before, after, stale)
	}

	movedOff := without(before, after...)
	c.killNodes(t, append(movedOff, without(before, movedOff[0], stale)[:2]...)...)
	c.hold(t, 3*time.Second)
	c.startNodes(t, stale)
	began := time.Now()
	c.within(t, 10*time.Second, func(ctx context.Context) error {
		for _, id := range after {
			leases, _ := c.Nodes[id-1].Leases(ctx) // Some of them are dead.
			if slices.ContainsFunc(leases, func(l lab.Lease) bool { return l.Start == rightHalf }) {
				return nil
			}
		}
		return errors.New("the right half has three live voters, and no lease")
	})
	t.Logf("the right half had a lease after %v", round(time.Since(began)))
}

// A follower crashes with a large log for the right half of a split, and returns once
// both halves have replaced it. That log must not keep its others from being truncated.
func TestLogOfARemovedRightHalfIsDropped(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, lab.Options{Nodes: 9, Ranges: 3, StartFlags: []string{"--dead-after", "15s"}})
	crashed, kv := c.centralVoter(c.awaitVoters(t, leftHalf, anyVoters)), c.connect(t)
	check(t, kv.Put(c.ctx, leftHalf, nil)) // This puts off the next renewal.
	must(c.runCLI("range", "split", rightHalf))(t)
	c.putMiB(t, kv, rightHalf, 10, 10)
	c.hold(t, 300*time.Millisecond)
	c.killNodes(t, crashed)
	for _, half := range []string{leftHalf, rightHalf} {
		c.awaitVoters(t, half, func(ids []lab.NodeID) bool { return !slices.Contains(ids, crashed) })
	}

	// With the rest of its region gone, it is given replicas again, and their writes.
	c.startNodes(t, crashed)
	c.hold(t, 3*time.Second)
	c.killNodes(t, without(must(c.InRegion("central"))(t), crashed)[0])
	c.awaitVoters(t, elsewhere, func(ids []lab.NodeID) bool { return slices.Contains(ids, crashed) })
	c.putMiB(t, kv, elsewhere, 1, 200)
	c.within(t, 70*time.Second, func(ctx context.Context) error {
		size := must(must(c.Nodes[crashed-1].Metrics(ctx))(t).Sum("leasekeeper_log_bytes"))(t)
		if size > 128<<20 {
			return fmt.Errorf("node %d still has %.0f MiB of log", crashed, size/(1<<20))
		}
		return nil
	})
}
