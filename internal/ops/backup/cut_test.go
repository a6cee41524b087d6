package backup_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/testkit/instant"
)

// holdEverywhere is the first half of a cut, by a command that then dies.
func (c cluster) holdEverywhere(ctx context.Context) (nodes []api.BackupClient, epoch uint64) {
	var names []*api.IdentifyResponse
	for _, addr := range c.addrs {
		conn := must(rpc.Dial(addr, nil))(c.t)
		c.t.Cleanup(func() { check(c.t, conn.Close()) })
		node := api.NewBackupClient(conn)
		name := must(node.Identify(ctx, &api.IdentifyRequest{}))(c.t)
		nodes, names, epoch = append(nodes, node), append(names, name), max(epoch, name.Epoch+1)
	}
	for i, node := range nodes {
		if _, err := node.Hold(ctx, &api.HoldRequest{Epoch: epoch, NodeId: names[i].NodeId, Process: names[i].Process + 1}); err == nil {
			c.t.Fatal("a node held in the name of another process")
		}
		must(node.Hold(ctx, &api.HoldRequest{Epoch: epoch, NodeId: names[i].NodeId, Process: names[i].Process}))(c.t)
	}
	return nodes, epoch
}

func TestAHoldDelaysAWriteAndThenLapsesForGood(t *testing.T) {
	ctx, c := t.Context(), startNodes(t, "east", "")
	c.create(layout)
	kv := c.dial()
	check(t, kv.Put(ctx, "a", []byte("before")))

	began := time.Now()
	nodes, epoch := c.holdEverywhere(ctx)
	check(t, kv.Put(ctx, "a", []byte("held")))
	if waited := time.Since(began); waited < cut.MaxHold {
		t.Errorf("a write passed the hold after %v", waited)
	}
	time.Sleep(2 * cut.MaxHold)
	for _, node := range nodes {
		if _, err := node.Resume(ctx, &api.ResumeRequest{Epoch: epoch}); err == nil {
			t.Error("a node confirmed a hold that had lapsed")
		}
		if page := must(node.ListPins(ctx, &api.ListPinsRequest{Epoch: epoch}))(t); len(page.Pins) > 0 {
			t.Errorf("a cut that was never confirmed has pinned %v", page.Pins)
		}
	}
	c.expect(0, "4 ranges, 1 key", "backup", t.TempDir())

	must(nodes[0].Release(ctx, &api.ReleaseRequest{Epoch: epoch}))(t)
	for err := error(nil); status.Code(err) != codes.NotFound; {
		if _, err = nodes[0].ListPins(ctx, &api.ListPinsRequest{Epoch: epoch}); err != nil && status.Code(err) != codes.NotFound {
			t.Fatal(err)
		}
	}
}

func TestNoLeaseIsAcquiredDuringAHold(t *testing.T) {
	ctx, c := t.Context(), startNodes(t, "east", "")
	c.create(layout)
	check(t, c.dial().Put(ctx, "a", nil))
	conn := must(rpc.Dial(c.addrs[0], nil))(t)
	defer conn.Close()
	get := &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("a")}}}}}}

	// A move is refused until its target has been healthy for a while.
	for moved := false; !moved; {
		holder := must(api.NewKVClient(conn).Do(ctx, get))(t).NodeId
		began := time.Now()
		nodes, epoch := c.holdEverywhere(ctx)
		resp, err := api.NewAdminClient(conn).Transfer(ctx, &api.TransferRequest{Range: &api.RangeRef{Key: []byte("a")}, To: holder%5 + 1})
		if moved = err == nil; moved && time.Since(began) < cut.MaxHold {
			t.Fatalf("a lease moved %v into a hold: %v", time.Since(began), resp)
		}
		for _, node := range nodes {
			must(node.Release(ctx, &api.ReleaseRequest{Epoch: epoch}))(t)
		}
		time.Sleep(cut.MaxHold)
	}
}

// The restored cluster is checked as it is, and then with one step of each kind undone.
func TestARestoredStateExistedAndAnAlteredOneIsCaught(t *testing.T) {
	ctx, old, dir := t.Context(), startNodes(t, "east", ""), t.TempDir()
	old.create("split east\n")
	traffic := must(instant.Start(ctx, instant.Config{
		Regions: []string{"east"},
		Dial: func(ctx context.Context) (*client.Client, error) {
			return client.Dial(ctx, old.addrs, client.Options{})
		},
		Split: func(ctx context.Context, key string) error {
			if code, out := command(ctx, "", "range", "split", "--addr", old.addrs[0], key); code != 0 {
				return errors.New(out)
			}
			return nil
		},
	}))(t)
	defer traffic.Stop()
	for slices.Min(traffic.Floor()) < 6 {
		time.Sleep(10 * time.Millisecond)
	}
	floor := traffic.Floor()
	old.expect(0, "made backup", "backup", "--rate=100kB", "--parallel=1", dir)
	traffic.Stop()

	fresh := startNodes(t, "east", "")
	fresh.expect(0, "restored backup", "restore", dir)
	kv := fresh.dial()
	must(traffic.Check(ctx, kv, floor))(t)

	const place = "east/~instant/"
	must(kv.Delete(ctx, place+"link-2/0"))(t)
	must(kv.Do(ctx, client.Batch{Then: []client.Op{client.Add(place+"{payee-0}/balance", -1)}}))(t)
	must(kv.DeleteRange(ctx, client.Prefix(place+"ledger/{00000000~e/")))(t) // Entry 1 is in a block there.
	floor[1] += 1e6
	_, err := traffic.Check(ctx, kv, floor)
	for _, want := range []string{"in 4 of 16", "chain 0: it has write", "before the backup began", "was received", "entry 1 is missing"} {
		if !errors.Is(err, instant.ErrNeverExisted) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestBackupsAtOnceEachSucceed(t *testing.T) {
	c := startNodes(t, "east", "")
	c.create(layout)
	check(t, c.dial().Put(t.Context(), "a", nil))
	var backups errgroup.Group
	for range 6 {
		dir := t.TempDir()
		backups.Go(func() error {
			m, err := backup.Take(t.Context(), dir, c.options(), new(backup.Progress))
			if err == nil && (len(m.Pieces) != 4 || m.Pieces[0].Keys != 1) {
				err = fmt.Errorf("a backup has %+v", m.Pieces)
			}
			return err
		})
	}
	check(t, backups.Wait())
}

func TestTheCopyIsCompressedAndKeepsToEachNodesPace(t *testing.T) {
	const ranges, valueBytes, nodeRate = 40, 250_000, 1 << 20
	ctx, c := t.Context(), startNodes(t, "east", "")
	var splits string
	for i := range ranges {
		splits += fmt.Sprintf("split k%02d\n", i)
	}
	c.create(splits)
	kv := c.dial()
	for i := range ranges {
		check(t, kv.Put(ctx, fmt.Sprintf("k%02d", i), []byte(strings.Repeat(rand.Text(), valueBytes)[:valueBytes])))
	}
	opts := c.options()
	opts.Parallel, opts.NodeBytesPerSecond = 0, nodeRate
	m := must(backup.Take(ctx, t.TempDir(), opts, new(backup.Progress)))(t)

	// A busy machine can add any time, so TestEveryNodeSendsItsShareOfTheCopyAtOnce has the upper bound.
	took, least := time.Since(m.Instant), time.Second*ranges*valueBytes/nodeRate/5
	if took < least*9/10 {
		t.Errorf("the copy took %v, and five nodes at their pace take %v", took, least)
	}
	workers := map[int]bool{} // Each has a file of its own.
	for _, piece := range m.Pieces {
		workers[piece.File] = true
	}
	if len(workers) < len(c.addrs) {
		t.Errorf("%d workers made the copy, which cannot keep %d nodes busy", len(workers), len(c.addrs))
	}
	if _, stored := m.Size(); stored > ranges*valueBytes/10 {
		t.Errorf("%d bytes that repeat take %d", ranges*valueBytes, stored)
	}
}
