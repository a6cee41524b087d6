package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/certs"
	"tallybrook.example/leasekeeper/internal/datadir"
	"tallybrook.example/leasekeeper/internal/disk"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/raftlog"
	"tallybrook.example/leasekeeper/internal/state"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/transport"
	"tallybrook.example/leasekeeper/internal/web"
)

// defaultStopTime bounds a whole stop. A stalled disk can hold up the rest for ever, and
// nothing that was acknowledged depends on a clean exit.
const defaultStopTime = drainTime + callGrace + 2*time.Second

// process is what outlives a node's identity.
type process struct {
	cfg       Config
	log       *slog.Logger
	advertise string
	endpoint  *transport.Endpoint
	web       *web.Server
	// keyring is nil without certificates.
	keyring *certs.Keyring
	// dir is set once, before any goroutine that uses it starts.
	dir *datadir.Dir
	// phase says why there is no store.
	phase atomic.Pointer[string]
}

// Run runs a node until ctx ends, then hands its leases over and stops.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.settle(); err != nil {
		return err
	}
	out := newLogWriter(cfg.Log)
	defer out.close()
	p := &process{cfg: cfg, log: slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{Level: cfg.LogLevel}))}
	p.web = web.New(p.log)
	defer p.web.Close()
	p.cfg.FS = disk.Observe(cfg.FS, p.web.CountSync)
	p.enter("opening the data directory")
	if cfg.Certs != "" {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		if err := p.loadKeyring(watching); err != nil {
			return err
		}
	}
	if err := p.listen(); err != nil {
		return err
	}
	defer p.endpoint.Close()
	p.log.Info("listening", "addr", p.advertise, "http", cfg.HTTP, "region", cfg.Region, "dir", cfg.Dir, "tls", p.keyring != nil)

	stopped := make(chan error, 1)
	go func() { stopped <- p.run(ctx) }()
	select {
	case err := <-stopped:
		return err
	case <-ctx.Done():
	}
	stopTime := cmp.Or(cfg.StopTime, defaultStopTime)
	select {
	case err := <-stopped:
		return err
	case <-time.After(stopTime):
		return fmt.Errorf("did not stop cleanly within %v: is the disk under %s stalled?", stopTime, cfg.Dir)
	}
}

func (p *process) listen() error {
	if p.cfg.HTTP != "" {
		listener, err := p.cfg.listen("--http", p.cfg.HTTP)
		if err != nil {
			return err
		}
		if p.keyring != nil {
			p.web.StartTLS(listener, p.keyring)
		} else {
			p.web.Start(listener)
		}
	}
	listener, err := p.cfg.listen("--addr", p.cfg.Addr)
	if err != nil {
		return err
	}
	if p.advertise, err = p.cfg.advertised(listener.Addr()); err == nil {
		p.endpoint, err = transport.NewEndpoint(listener, p.endpointOptions())
	}
	if err != nil {
		listener.Close()
	}
	return err
}

// enter says what the node is doing instead of serving.
func (p *process) enter(phase string) {
	p.phase.Store(&phase)
	p.web.Waiting(phase)
}

// run takes the directory through one identity after another.
func (p *process) run(ctx context.Context) (err error) {
	lobby := p.openLobby()
	defer func() { lobby.close() }()
	p.dir, err = datadir.Open(datadir.Options{FS: p.cfg.FS, Path: p.cfg.Dir, Region: p.cfg.Region, Now: p.cfg.Clock.Now().Wall, Moved: p.cfg.Moved})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.dir.Close()) }()
	for {
		err := p.live(ctx, lobby)
		switch {
		case err == nil || errors.Is(err, context.Canceled):
			p.log.Info("stopped")
			return nil
		case !lostForGood(err):
			return fmt.Errorf("node in %s: %w", p.cfg.Dir, err)
		}
		p.log.Error("this directory can no longer be the node that it was, and will join as a new one",
			"node", p.dir.Identity().Node, "why", err, "old_files", p.dir.SetAsidePath())
		p.enter("setting old data aside")
		lobby.close()
		lobby = p.openLobby()
		if err := p.dir.Retire(); err != nil {
			return fmt.Errorf("setting aside the data in %s: %w", p.cfg.Dir, err)
		}
	}
}

// lostForGood reports whether err shows that the directory has lost what the node
// acknowledged. A failing disk does not, and would fail a new node as well.
func lostForGood(err error) bool {
	for _, proof := range []error{store.ErrOldDisk, raftlog.ErrCorrupt, state.ErrCorrupt, datadir.ErrLostFiles, membership.ErrGone} {
		if errors.Is(err, proof) {
			return true
		}
	}
	return pebble.IsCorruptionError(err)
}

// live runs one identity, from finding its cluster to its end.
func (p *process) live(ctx context.Context, lobby *lobby) error {
	view, err := p.findCluster(ctx, lobby)
	if err != nil {
		return err
	}
	p.enter("loading replicas")
	if err := p.dir.Check(); err != nil {
		return err
	}
	m, err := p.newMember(view, lobby)
	if err != nil {
		return err
	}
	return m.run(ctx)
}

func (p *process) openEngine() (*state.Engine, error) {
	usage, err := p.cfg.FS.GetDiskUsage(p.cfg.Dir)
	if err != nil {
		return nil, err
	}
	return state.Open(state.Options{
		FS: p.cfg.FS, Dir: p.dir.StatePath(), CacheBytes: p.cfg.CacheBytes, MemTableBytes: p.cfg.MemTableBytes,
		SpareBytes: logReserve(usage.TotalBytes), Logger: p.log,
	})
}
