//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// smallDisk is a file system in memory, with a node's data directory and a file that fills it.
type smallDisk string

func (d smallDisk) free(t *testing.T) int64 {
	var stat syscall.Statfs_t
	check(t, syscall.Statfs(string(d), &stat))
	return int64(stat.Bavail * uint64(stat.Bsize))
}

// fillTo adds a file that leaves so many bytes free.
func (d smallDisk) fillTo(t *testing.T, left int64) {
	f := must(os.CreateTemp(string(d), "filler"))(t)
	defer f.Close()
	for chunk := make([]byte, 1<<20); d.free(t) > left; {
		if _, err := f.Write(chunk); errors.Is(err, syscall.ENOSPC) {
			return
		} else {
			check(t, err)
		}
	}
}

// moveToSmallDisks restarts each node on a disk of its own.
func (c costly) moveToSmallDisks(t *testing.T, size int) (disks []smallDisk) {
	for _, n := range c.Nodes {
		disk := t.TempDir()
		if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
			t.Skipf("a small disk needs the right to mount one: %v", err)
		}
		t.Cleanup(func() { check(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
		disks = append(disks, smallDisk(disk))
		data := filepath.Join(disk, "data")
		check(t, c.Stop(c.ctx, n.ID))
		check(t, errors.Join(os.CopyFS(data, os.DirFS(n.Dir)), os.RemoveAll(n.Dir), os.Symlink(data, n.Dir)))
		check(t, c.Start(c.ctx, n.ID))
		check(t, c.AwaitHome(c.ctx, c.Ranges))
	}
	return disks
}

func TestFullDisksKeepRunningAndDeletesFreeSpace(t *testing.T) {
	// The reserve is a quarter of a disk this small.
	const diskBytes, reserve, values, valueBytes = 768 << 20, 192 << 20, 1000, 100_000
	c := newCostly(t)
	disks, prefix := c.moveToSmallDisks(t, diskBytes), c.group(0)
	c.fill(t, prefix, values, valueBytes)
	c.hold(t, steadyFor) // for the followers to apply it
	fill := func() {
		for _, d := range disks {
			d.fillTo(t, reserve*9/10)
		}
	}
	// A full node gives up the log that it can spare. That may be enough, so the space that it frees is taken too.
	fill()
	c.hold(t, 5*time.Second)
	fill()
	c.hold(t, 15*time.Second)
	fill()
	c.within(t, 10*time.Second, func(ctx context.Context) error {
		if err := c.kv.Put(ctx, prefix+"more", nil); !errors.Is(err, client.ErrDiskFull) {
			return fmt.Errorf("a put must find the disks full, and got %w", err)
		}
		return nil
	})

	// Each of these would keep a megabyte under its ID, to free a tenth of that.
	read := client.Scan(client.Prefix(prefix), client.ScanOptions{MaxKeys: 10})
	for i := range 300 {
		if _, err := c.kv.Do(c.ctx, batchOf(read, client.Delete(itemKey(prefix, i)))); err != nil && !errors.Is(err, client.ErrDiskFull) {
			t.Fatal(err)
		}
	}

	victim := c.Nodes[0]
	check(t, c.Inject(c.ctx, lab.Fault{Kind: lab.Kill, Nodes: []lab.NodeID{victim.ID}}))
	disks[0].fillTo(t, 0)
	check(t, c.Start(c.ctx, victim.ID))
	c.within(t, 10*time.Second, func(context.Context) error {
		if c.metric(t, "caught_up", victim) == 0 {
			return errors.New("the node that started with no free bytes has not caught up")
		}
		return nil
	})

	must(c.kv.DeleteRange(c.ctx, client.Prefix(prefix)))(t)
	c.within(t, 40*time.Second, func(ctx context.Context) error { return c.kv.Put(ctx, prefix+"more", nil) })
	for _, n := range must(c.Lab.Cluster())(t).Nodes {
		if _, state, err := n.Process(); err != nil || state != lab.Running {
			t.Errorf("node %d is %v: %v", n.ID, state, err)
		}
	}
}
