package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/feedserver"
	"tallybrook.example/leasekeeper/internal/gateway/quota"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/node/marker"
	"tallybrook.example/leasekeeper/internal/ops/encryption"
	"tallybrook.example/leasekeeper/internal/ops/guard"
	"tallybrook.example/leasekeeper/internal/ops/security"
	"tallybrook.example/leasekeeper/internal/ops/web"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
)

// defaultStopTime bounds a whole stop. A stalled disk can hold up the rest for ever, and
// nothing that was acknowledged depends on a clean exit.
const defaultStopTime = drainTime + callGrace + 2*time.Second

// reopenEvery keeps damage that a new start does not cure from spinning the node.
const reopenEvery = time.Second

// process is what outlives a node's identity.
type process struct {
	cfg        Config
	log        *slog.Logger
	limits     limits
	advertise  string
	endpoint   *transport.Endpoint
	inbox      *quota.Inbox
	feedBudget *feedserver.Budget
	web        *web.Server
	// keyring is nil without certificates.
	keyring *certs.Keyring
	// guard checks every caller, and guarded has what it records and the keys that it refuses.
	guard   *guard.Guard
	guarded *security.Local
	// encrypting is cfg.FS if the node has a key, and otherwise only lists the files.
	encrypting *crypt.FS
	encryption *encryption.Service
	// version is the directory's stage. Only advance raises it, so it is never ahead of the disk.
	version *version.Gate
	// dir is set once, before any goroutine that uses it starts.
	dir *datadir.Dir
	// waiting means that the node is looking for a cluster, with its log and state closed.
	// It changes only under files, so whoever holds that may use them meanwhile.
	files   sync.Mutex
	waiting bool
	// first means that the node's ID is new, and that this process asked for it under a name that no earlier one used.
	first bool
	// declaredCurrent means that the flags confirm a copied directory, as 'node confirm' would.
	declaredCurrent bool
	// applicants outlast each of the node's identities.
	applicants applicants
	// blank means that the directory is known never to have had a cluster, and so has missed no revocation.
	blank atomic.Bool
	// phase says why there is no store.
	phase atomic.Pointer[string]
	// aborted takes a failure after which the node cannot stop cleanly.
	aborted chan error
}

// Run runs a node until ctx ends, then hands its leases over and stops.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.settle(); err != nil {
		return err
	}
	out := newLogWriter(cfg.Log)
	defer out.close()
	p := &process{cfg: cfg, log: slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{Level: cfg.LogLevel})), aborted: make(chan error, 1)}
	p.inbox, p.feedBudget = quota.NewInbox(), feedserver.NewBudget()
	p.version = version.NewGate(version.Oldest)
	p.web = web.New(p.log)
	defer p.web.Close()
	p.cfg.FS = disk.Observe(cfg.FS, p.web.CountSync)
	if err := p.fitLimits(); err != nil {
		return err
	}
	p.enter("opening the data directory")
	p.wrapFiles()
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
	case err := <-p.aborted:
		return err
	case <-ctx.Done():
	}
	stopTime := cmp.Or(cfg.StopTime, defaultStopTime)
	select {
	case err := <-stopped:
		return err
	case err := <-p.aborted:
		return err
	case <-time.After(stopTime):
		return fmt.Errorf("did not stop cleanly within %v: is the disk under %s stalled?", stopTime, cfg.Dir)
	}
}

func (p *process) listen() error {
	listener, err := p.cfg.listen("--addr", p.cfg.Addr)
	if err != nil {
		return err
	}
	if p.advertise, err = p.cfg.advertised(listener.Addr()); err == nil {
		p.postGuard()
		err = p.listenForHTTP()
	}
	if err == nil {
		opts := p.endpointOptions()
		opts.MaxClients = p.limits.clients
		p.endpoint, err = transport.NewEndpoint(listener, opts)
	}
	if err != nil {
		listener.Close()
	}
	return err
}

func (p *process) listenForHTTP() error {
	if p.cfg.HTTP == "" {
		return nil
	}
	listener, err := p.cfg.listen("--http", p.cfg.HTTP)
	if err != nil {
		return err
	}
	p.web.Guard(p.guard)
	if p.keyring != nil {
		p.web.StartTLS(listener, p.limits.http, p.keyring)
	} else {
		p.web.Start(listener, p.limits.http)
	}
	return nil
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
	p.loadRevoked()
	keys, err := p.unlock(ctx)
	if err != nil {
		return err
	}
	if obstacle := datadir.CheckRolling(p.cfg.FS, p.cfg.Dir); obstacle != nil {
		if !p.cfg.Migrate {
			return obstacle
		}
		p.log.Warn("migrating the data directory: delete its old files once the cluster has been checked", "kept_in", p.cfg.FS.PathJoin(p.cfg.Dir, datadir.KeptName))
	}
	p.dropBallast()
	p.declaredCurrent = p.cfg.Moved && p.cfg.TrustDisk
	p.dir, err = datadir.Open(datadir.Options{
		FS: p.cfg.FS, Path: p.cfg.Dir, Region: p.cfg.Region, Now: p.cfg.Clock.Now().Wall, Current: p.declaredCurrent, Migrate: p.cfg.Migrate,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.dir.Close()) }()
	stopEncrypting, err := p.encrypt(keys)
	if err != nil {
		return err
	}
	defer stopEncrypting()
	defer p.keepGuardsFiles()()
	p.version.Advance(p.dir.Identity().Stage)
	p.blank.Store(p.dir.Identity().Cluster == "")
	var loss error
	for {
		began := time.Now()
		err := p.live(ctx, lobby, loss)
		if err == nil || errors.Is(err, context.Canceled) {
			p.log.Info("stopped")
			return nil
		}
		lobby.close()
		lobby = p.openLobby()
		loss = nil
		switch {
		case errors.Is(err, errUnusable), errors.Is(err, membership.ErrIDTaken):
			loss = err
		case errors.Is(err, loop.ErrOldDisk):
			if err := p.dir.MarkOld(err.Error()); err != nil {
				return fmt.Errorf("node in %s: %w", p.cfg.Dir, err)
			}
		case reopens(err):
			p.log.Warn("opening the store again", "why", err)
			p.enter("opening its store again")
			if !system.Pause(ctx, reopenEvery-time.Since(began)) {
				return nil
			}
		default:
			return fmt.Errorf("node in %s: %w", p.cfg.Dir, err)
		}
		if err := p.dir.NextProcess(p.cfg.Clock.Now().Wall); err != nil {
			return fmt.Errorf("node in %s: %w", p.cfg.Dir, err)
		}
	}
}

// errUnusable marks files that cannot be opened as the node that they were. That is
// found anew at each start and never recorded, so putting the files right undoes it.
var errUnusable = errors.New("the files cannot be opened")

// damaged reports whether err is about what the files hold. A failing disk is not, and
// would fail a new node as well.
func damaged(err error) bool {
	for _, kind := range []error{loop.ErrOldDisk, raftlog.ErrCorrupt, state.ErrCorrupt, datadir.ErrLostFiles} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return pebble.IsCorruptionError(err)
}

// live runs one identity, from finding its cluster to its end. loss says why the
// directory's files cannot be opened, if that has been found.
func (p *process) live(ctx context.Context, lobby *lobby, loss error) error {
	view, err := p.findCluster(ctx, lobby, loss)
	if err != nil {
		return err
	}
	held := p.openMarker()
	defer held.Close()
	m, err := p.load(view, lobby, held)
	if damaged(err) {
		return fmt.Errorf("%w: %w", errUnusable, err)
	} else if err != nil {
		return err
	}
	return m.run(ctx)
}

// load opens the log and state.
func (p *process) load(view *membership.View, lobby *lobby, held *marker.Marker) (*member, error) {
	p.enter("loading replicas")
	if err := p.dir.Check(); err != nil {
		return nil, err
	}
	return p.newMember(view, lobby, held)
}

func (p *process) openEngine(beforeColdRead func()) (*state.Engine, error) {
	usage, err := p.cfg.FS.GetDiskUsage(p.cfg.Dir)
	if err != nil {
		return nil, err
	}
	return state.Open(state.Options{
		FS: p.cfg.FS, Dir: p.dir.StatePath(), CacheBytes: p.cfg.CacheBytes, MemTableBytes: p.cfg.memTableBytes(usage.TotalBytes),
		MaxOpenFiles: p.limits.tables, SpareBytes: logReserve(usage.TotalBytes), Logger: p.log, Fatal: p.engineFailed, BeforeColdRead: beforeColdRead,
	})
}
