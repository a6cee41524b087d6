package lifecycle

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/serve"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Service decides which replicas a node has. The loop owns it, apart from the methods that take
// a callback or a context, or say otherwise.
type Service struct {
	loop     *loop.Loop
	peers    *peer.Set
	server   *serve.Server
	applier  *apply.Applier
	replicas *replicas.Set

	// Tombstones has, for each range, the highest replica ID that has been removed from this node.
	Tombstones map[ranges.ID]ranges.ReplicaID
	Leftovers  Leftovers
	Fences     Fences
	saver      saver
	shelf      shelf
	pleas      pleas
	// resumed has the replicas that were being stopped when the last process ended.
	resumed []*replicas.Replica
	// leavers has the replicas that heed no message, because they are about to stop or be fenced.
	// Each has the method that it is leaving by.
	leavers map[*replicas.Replica]func(*replicas.Replica)
	// resisting has, for each replica that ignores an overriding leader, when it will stop.
	resisting map[*replicas.Replica]clock.Mono
	incoming  []*Incoming
	// merging has every replica whose log has a merge that it has yet to apply, and some that had one until lately.
	merging []*replicas.Replica
	// Installs lists the ranges being replaced, as they were and as they will be.
	Installs []*ranges.Descriptor
	// garbage lists destroyed replicas. Their logs go once the tombstones are durable.
	garbage []raftlog.Key
	// gcCount counts the checkpoints that have had any.
	gcCount uint64
	// Unexamined is for the node to set, from any goroutine, and is only passed on to Status.
	Unexamined atomic.Bool
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, peers *peer.Set, server *serve.Server, applier *apply.Applier, set *replicas.Set) *Service {
	return &Service{
		loop: l, peers: peers, server: server, applier: applier, replicas: set,
		leavers: map[*replicas.Replica]func(*replicas.Replica){}, resisting: map[*replicas.Replica]clock.Mono{},
	}
}

// Stored is what a starting node has found on its disk.
type Stored struct {
	// states are of the replicas that can be opened, and holed of those that have lost entries to damage in the log.
	states, holed []replica.State
	tombstones    map[ranges.ID]ranges.ReplicaID
	notes         state.Notes
	gcCount       uint64
}

// OpenFiles reads the replicas in cfg.Engine, and opens their log. The error may wrap raftlog.ErrCorrupt or loop.ErrOldDisk.
func OpenFiles(cfg loop.Config) (*raftlog.Log, *Stored, error) {
	states, tombstones, err := cfg.Engine.Load()
	if err != nil {
		return nil, nil, err
	}
	notes := loadNotes(&cfg)
	applied := make(map[raftlog.Key]uint64, len(states))
	for i := range states {
		member, ok := states[i].Desc.On(cfg.Node)
		if !ok {
			return nil, nil, fmt.Errorf("%w: range %d has no replica on node %d", state.ErrCorrupt, states[i].Desc.ID, cfg.Node)
		}
		applied[raftlog.Key{Range: states[i].Desc.ID, Replica: member.ID}] = states[i].Applied.Index
	}
	if err := cfg.Engine.LoadInherited(states); err != nil {
		return nil, nil, err
	}
	cfg.Retention.Segment.Expected = slices.AppendSeq([]raftlog.Key{}, maps.Keys(applied))
	log, err := raftlog.Open(cfg.FS, cfg.LogDir, func(key raftlog.Key) uint64 { return applied[key] }, cfg.Retention.Segment)
	if err != nil {
		return nil, nil, err
	}
	if err := checkBothKept(log, states, len(tombstones)+len(notes.Remnants) > 0 || cfg.Engine.DroppedReplicas()); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	gcCount, err := checkGCCount(cfg.Engine, log)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	if torn := log.Torn(); torn > 0 {
		cfg.Logger.Info("cut an unfinished write off the log", "bytes", torn)
	}
	reportLogDamage(&cfg, log)
	states, holed, err := setHoledApart(&cfg, log, states)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}

	return log, &Stored{states, holed, tombstones, notes, gcCount}, nil
}

// Start opens the replicas that OpenFiles has found.
func (s *Service) Start(found *Stored) error {
	s.Tombstones, s.gcCount = found.tombstones, found.gcCount
	s.loadEpochs()
	for _, st := range found.states {
		r, err := s.replicas.Open(st)
		if err != nil {
			return err
		}
		r.Durable = st.Applied.Index
	}
	s.adoptLeftovers(found.notes)
	s.standDown(found.holed)
	return s.resumeStops()
}

// Tick goes on with the copies that wait for room.
func (s *Service) Tick() {
	s.saveResumed()
	s.saveNext()
	s.forgetOverrides()
	s.forgetMerges()
}

// checkBothKept notices a log or an engine that has lost all its files, and so has
// opened as new. Each shows what the other must have: no lease comes before the log's
// first write, and no group before its replica, or its parent, is flushed.
func checkBothKept(log *raftlog.Log, states []replica.State, hadOthers bool) error {
	// A restored range has a sequence before it has had a lease.
	leased := func(st replica.State) bool { return st.Lease.Sequence > 0 && st.Applied.Index > replica.Origin.Index }
	switch {
	case log.Position() == 0 && slices.ContainsFunc(states, leased):
		return fmt.Errorf("%w: its log is empty, and its state is not", loop.ErrOldDisk)
	case len(states) == 0 && !hadOthers && len(log.Keys()) > 0:
		return fmt.Errorf("%w: its state is empty, and its log is not", loop.ErrOldDisk)
	}
	return nil
}

// Describe fills in what status says of kept copies, forks and leftovers.
func (s *Service) Describe(status *stats.Status) {
	status.Conflicts = int(s.shelf.count.Load())
	status.Unsaved, status.Unexamined = s.unsaved(), s.Unexamined.Load()
	for i := range s.Leftovers.Remnants {
		if stopped(&s.Leftovers.Remnants[i]) {
			status.Forked++
		}
	}
	status.Leftovers = s.Leftovers.Count()
}
