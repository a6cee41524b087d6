package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/rebuild"
)

// roomToOpen holds two write buffers. An engine that cannot write its manifest ends the process.
const roomToOpen = 16 << 20

// OldFiles is the log and state of a node that may never again take part under its ID.
type OldFiles struct {
	Node             ranges.NodeID
	FS               vfs.FS
	LogDir, StateDir string
}

// Use runs a store on the files for as long as use takes. That store reaches no peer, and
// is good for an inventory and as the source of a rebuild. It has whatever can be read of
// the log, in memory, and never changes the log's files.
func (f OldFiles) Use(ctx context.Context, now clock.Clock, use func(*rebuild.Service) error) (err error) {
	// Opening a state that is missing would create one.
	if _, err := f.FS.Stat(f.StateDir); err != nil {
		return err
	}
	opts := state.Options{FS: f.FS, Dir: f.StateDir, CacheBytes: 8 << 20, MemTableBytes: 8 << 20}
	if usage, err := f.FS.GetDiskUsage(f.StateDir); err == nil {
		if opts.SpareBytes = roomToOpen; usage.AvailBytes < roomToOpen {
			return fmt.Errorf("opening old files takes %d MiB, so make room on the disk: %w", roomToOpen>>20, syscall.ENOSPC)
		}
	}
	engine, err := state.Open(opts)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	cfg := loop.Config{
		Node: f.Node, Process: 1, FS: vfs.NewMem(), LogDir: "log", Engine: engine,
		Clock: now, Network: nowhere{}, Logger: slog.New(slog.DiscardHandler), Copied: true,
		Version: version.NewGate(version.Oldest),
	}
	if err := f.salvageLog(cfg); err != nil {
		return err
	}
	s, err := New(cfg)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	stopped := make(chan error, 1)
	go func() { stopped <- s.Run(running) }()
	// A half that has a log is born only once its parent has applied the split.
	err = s.loop.OnLoop(ctx, func(done func(error)) {
		s.loop.Host.Process()
		s.Replicas.PublishIndex()
		done(nil)
	})
	if err == nil {
		err = use(s.Rebuilder)
	}
	stop()
	return errors.Join(err, <-stopped)
}

// salvageLog gives cfg a log with the entries that follow each replica's state, and those of the halves that they split off.
func (f OldFiles) salvageLog(cfg loop.Config) error {
	states, _, err := cfg.Engine.Load()
	if err != nil {
		return err
	}
	applied := map[raftlog.Key]replica.Position{}
	for _, st := range states {
		self, _ := st.Desc.On(f.Node)
		applied[raftlog.Key{Range: st.Desc.ID, Replica: self.ID}] = st.Applied
	}
	runs, err := raftlog.Salvage(f.FS, f.LogDir, applied)
	for err == nil && addHalves(applied, runs) {
		runs, err = raftlog.Salvage(f.FS, f.LogDir, applied)
	}
	if err != nil {
		return err
	}
	log, err := raftlog.Open(cfg.FS, cfg.LogDir, func(raftlog.Key) uint64 { return 0 }, raftlog.Options{})
	if err != nil {
		return err
	}
	for key, run := range runs {
		g := log.Group(key)
		g.Reset(run.After)
		g.Append(raftlog.HardState{Term: run.Entries[len(run.Entries)-1].Term}, run.Entries)
	}
	return errors.Join(log.StartWrite().Run(), log.Close())
}

// addHalves adds to applied where the right half of each split in runs would begin, and reports whether
// any is new. A half that was born since the engine's last flush has all its writes in its own log.
func addHalves(applied map[raftlog.Key]replica.Position, runs map[raftlog.Key]raftlog.Run) (some bool) {
	for parent, run := range runs {
		for _, e := range run.Entries {
			if c, err := replica.DecodeCommand(e.Data); !e.Conf && err == nil && c.Kind == replica.Split {
				half := raftlog.Key{Range: c.Right, Replica: parent.Replica}
				if _, known := applied[half]; !known {
					applied[half], some = replica.Position{Index: e.Index, Term: e.Term}, true
				}
			}
		}
	}
	return some
}

// nowhere is the network of a store that must reach nobody.
type nowhere struct{}

func (nowhere) Send(ranges.NodeID, []byte) {}

func (nowhere) SendHeartbeat(ranges.NodeID, []byte) {}

func (nowhere) SendSnapshot(_ ranges.NodeID, _ *state.Snapshot, done func(error)) {
	done(loop.ErrStopped)
}
