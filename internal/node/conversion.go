package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/dial"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/storage/migrate"
)

const (
	// conversionEvery spaces the rounds in which an unconverted node asks its peers what they run.
	conversionEvery = 100 * time.Millisecond
	// conversionTimeout allows for a new connection and a call to the farthest region.
	conversionTimeout = time.Second
)

// conversion is the wait of a directory that release 0.1 last used, until it can take part.
type conversion struct {
	// waiting is set while the directory is held back, and heard once a later release has called.
	waiting, heard atomic.Bool
}

// called notes a call from another node, which has passed the handshake and so is not of
// release 0.1. It reports whether the directory is being held back.
func (c *conversion) called() bool {
	c.heard.Store(true)
	return c.waiting.Load()
}

// awaitConversion returns true once the directory may be opened, or false if ctx ends first.
func (p *process) awaitConversion(ctx context.Context) bool {
	cache, unconverted := datadir.Unconverted(p.cfg.FS, p.cfg.Dir)
	if !unconverted {
		return true
	}
	p.conversion.waiting.Store(true)
	defer p.conversion.waiting.Store(false)
	peers := slices.Clone(p.cfg.Join)
	if view, err := membership.DecodeView(cache); err == nil {
		for _, node := range addresses(view) {
			peers = append(peers, node.Addr)
		}
	}
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(addr string) bool { return addr == p.advertise })

	for reported := ""; ; {
		obstacle := migrate.DirectoryObstacle(p.askVersions(ctx, peers), p.conversion.heard.Load())
		if obstacle == "" {
			return ctx.Err() == nil
		}
		if obstacle != reported {
			reported = obstacle
			p.enter("leaving its directory of release 0.1 unchanged, because " + obstacle)
			p.log.Warn("the directory is of release 0.1, and is left unchanged for now", "why", obstacle)
		}
		if !system.Pause(ctx, conversionEvery) {
			return false
		}
	}
}

// askVersions returns the newest version of each address at which a node may be running.
func (p *process) askVersions(ctx context.Context, addrs []string) map[string]version.Cluster {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		newest = map[string]version.Cluster{}
	)
	for _, addr := range addrs {
		asking.Go(func() {
			if v, running := p.askVersion(ctx, addr); running {
				mu.Lock()
				defer mu.Unlock()
				newest[addr] = v
			}
		})
	}
	asking.Wait()
	return newest
}

func (p *process) askVersion(ctx context.Context, addr string) (_ version.Cluster, running bool) {
	asking, cancel := context.WithTimeout(ctx, conversionTimeout)
	defer cancel()
	v, err := p.endpoint.NewestAt(asking, addr)
	if deadline, _ := asking.Deadline(); err == nil || time.Now().Before(deadline) {
		return v, err == nil
	}
	// A machine's kernel takes connections for a program however slow that is.
	dialing, cancel := context.WithTimeout(ctx, conversionTimeout)
	defer cancel()
	conn, err := dial.TCP(dialing, addr)
	if err == nil {
		conn.Close()
	}
	return migrate.Mute, err == nil
}
