package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tallybrook.example/leasekeeper/api"
)

const (
	diskSize = "2g"      // The least that the manual allows. Its reserve is 512 MiB.
	lowSpace = 400 << 20 // Below the reserve, and above the third of it at which compactions stop.
)

// cramping faults fill real file systems. They need the right to mount, so they run only if named.
var cramping = []fault{
	{"low-space", false, func(t *trial) {
		h := t.aimAtHot()
		t.run.client.roomy.Store(true)
		defer t.run.client.roomy.Store(false)
		t.fill(lowSpace, t.victim)
		var vitals *api.NodeVitals
		await(t.ctx, 10*time.Second, func() bool { vitals = t.summary(t.victim).GetVitals(); return hasStoodDown(vitals) })
		t.run.checkStoodDown(vitals)
		// With a region gone, the full node's syncs are needed for a majority.
		t.burst(h, time.Second, func() { t.kill("power-loss", t.region(t.victim%3+1)...) })
		t.wait(4 * time.Second)
		t.free(t.victim)
	}},
	// Writes are cut short in earnest, and the node is started again before there is room.
	{"no-space", false, func(t *trial) {
		h := t.aimAtHot()
		id := t.clusterID(t.victim)
		t.burst(h, time.Second, func() {
			t.fill(t.random.Int64N(300<<10), t.victim)
			await(t.ctx, 10*time.Second, func() bool { return !t.run.lab.alive(t.victim) })
		})
		t.startHarmed()
		t.wait(2 * time.Second)
		t.free(t.victim)
		t.checkReturn(harm{name: "no-space", fate: kept}, id)
	}},
	{"all-low-space", true, func(t *trial) {
		key := merchant(0, 2) + "spare"
		t.run.client.settle(t.ctx, t.run.client.write(batch(put(key, "1"))))
		t.fill(lowSpace, t.all()...)
		t.wait(4 * time.Second)
		t.kill("power-loss", t.region(t.victim)...)
		t.wait(2 * time.Second)
		t.revive()
		t.wait(3 * time.Second)
		t.run.checkAllFull(key, func(op *api.Op) *api.Response {
			req := read(op)
			if op.GetGet() == nil {
				req = t.run.client.write(batch(op))
			}
			return t.run.client.attempt(t.ctx, anyNode(), routed, req, 10*time.Second)
		})
		t.free(t.all()...)
	}},
	// Room runs out and returns amid a burst, so that writes and their repeats straddle both moments.
	{"hot-low-space", true, func(t *trial) {
		for range 3 {
			h := t.aimAtHot()
			t.burst(h, time.Second, func() {
				t.fill(lowSpace, t.all()...)
				t.waitUpTo(2 * time.Second)
				t.sigkill(t.victim)
				t.wait(4 * time.Second)
				t.revive()
				t.free(t.all()...)
				t.wait(3 * time.Second)
			})
		}
	}},
	// Every log ends in a torn write at about the same moment, and none may be taken for damage.
	{"all-no-space", true, func(t *trial) {
		var before []uint32
		for _, n := range t.all() {
			before = append(before, t.clusterID(n))
		}
		t.fill(600<<20, t.all()...)
		t.fill(0, t.all()...)
		t.wait(3 * time.Second)
		t.kill("kill", t.all()...)
		t.free(t.all()...)
		t.revive()
		whole := t.run.awaitWhole(t.ctx) == nil
		for i, n := range t.all() {
			comeback{harm: "all-no-space", fate: kept, node: n, was: before[i], is: t.clusterID(n), whole: whole}.check(t.run.promises)
		}
	}},
}

func hasStoodDown(v *api.NodeVitals) bool { return v.GetNotReady() != "" && v.GetLeases() == 0 }

func (p *promises) checkStoodDown(v *api.NodeVitals) {
	p.cramped.check(hasStoodDown(v), func() string { return fmt.Sprint("10 s after its disk filled: ", v) })
}

// checkAllFull tries each kind of operation on a key that holds 1.
func (p *promises) checkAllFull(key string, try func(*api.Op) *api.Response) {
	want := func(op *api.Op, fits func(*api.Response) bool) {
		resp := try(op)
		p.cramped.check(fits(resp), func() string { return fmt.Sprint(op, " gave ", resp) })
	}
	want(put(key, "2"), isDiskFull)
	want(add(key, 1), isDiskFull)
	want(get(key), func(resp *api.Response) bool { return strings.Join(valuesOf(resp), "") == "1" })
	want(deleteRange(key, after(key)), func(resp *api.Response) bool { return resp.Result != nil })
	want(get(key), func(resp *api.Response) bool { return resp.Result != nil && len(valuesOf(resp)) == 0 })
}

// checkSpared takes the final answer to a write, made while only one disk was nearly full.
func (p *promises) checkSpared(resp *api.Response) {
	p.spared.check(!isDiskFull(resp), resp.String)
}

func (l *lab) disk(n labNode) string { return filepath.Join(l.dir, fmt.Sprint("disk", n)) }

// mountDisks gives each node a file system in memory, with its data directory inside.
func (l *lab) mountDisks() error {
	for n := labNode(1); n <= labNodes; n++ {
		data := filepath.Join(l.disk(n), "data")
		if err := errors.Join(os.MkdirAll(l.disk(n), 0o700), os.MkdirAll(l.labDir(), 0o700)); err != nil {
			return err
		}
		if err := syscall.Mount("tmpfs", l.disk(n), "tmpfs", 0, "size="+diskSize); err != nil {
			return fmt.Errorf("mounting a small disk: %w: the faults of space need root", err)
		}
		if err := errors.Join(os.Mkdir(data, 0o700), os.Symlink(data, l.dataDir(n))); err != nil {
			return err
		}
	}
	return nil
}

// unmountDisks first copies the data to where the lab expects it, in case it is evidence.
func (l *lab) unmountDisks() (err error) {
	for n := labNode(1); n <= labNodes; n++ {
		if data, notLink := os.Readlink(l.dataDir(n)); notLink == nil {
			err = errors.Join(err, os.Remove(l.dataDir(n)), os.CopyFS(l.dataDir(n), os.DirFS(data)))
		}
		_ = syscall.Unmount(l.disk(n), syscall.MNT_DETACH) // It may never have been mounted.
	}
	return err
}

// fill grows a ballast file until only so much of each node's disk is left.
func (t *trial) fill(left int64, nodes ...labNode) {
	if t.run.botch {
		return
	}
	for _, n := range nodes {
		t.err = errors.Join(t.err, growBallast(t.run.lab.disk(n), left))
	}
}

func growBallast(disk string, left int64) error {
	f, err := os.OpenFile(filepath.Join(disk, "ballast"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	for {
		var space syscall.Statfs_t
		info, err := f.Stat()
		if err = errors.Join(err, syscall.Statfs(disk, &space)); err != nil {
			return err
		}
		excess := int64(space.Bavail)*space.Bsize - left
		if excess <= 0 {
			return nil
		}
		// The node is writing too, and may get there first.
		if err := syscall.Fallocate(int(f.Fd()), 0, info.Size(), min(excess, 64<<20)); err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

func (t *trial) free(nodes ...labNode) {
	for _, n := range nodes {
		t.err = errors.Join(t.err, os.RemoveAll(filepath.Join(t.run.lab.disk(n), "ballast")))
	}
}
