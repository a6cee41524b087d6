// Package store runs one node's replicas: their Raft groups, their leases and
// the requests that they serve.
//
// One goroutine, the loop, owns all of that and never waits on a disk. It hands
// disk work to Workers, and everything reaches it through an inbox, so a
// simulator that supplies the clock, the workers and the network can replay it
// from a seed. Only reads go round the loop, on a grant that it publishes.
//
// Exported methods are safe from any goroutine unless they say otherwise. Each
// callback is called exactly once, from any goroutine, and must not block.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/heartbeat"
)

var (
	// ErrOldDisk means that the disk has lost something that the node
	// acknowledged. It must never again take part under its node ID.
	ErrOldDisk = errors.New("the data directory is older than what its peers have seen of it")
	// ErrStopped means that the store stopped before it could finish.
	ErrStopped = errors.New("the node is stopping")
)

// Network carries what the store sends. No method may block.
type Network interface {
	// Send takes the frame. Frames to one node arrive in order, or not at all.
	Send(to ranges.NodeID, frame []byte)
	// SendHeartbeat is Send on a connection of its own, in no order with those frames.
	SendHeartbeat(to ranges.NodeID, frame []byte)
	// SendSnapshot streams snap to the other node's ReceiveSnapshot, and reports
	// its verdict. It has finished with snap when it calls done.
	SendSnapshot(to ranges.NodeID, snap *state.Snapshot, done func(error))
}

// Config connects a store to its node.
type Config struct {
	Node ranges.NodeID
	// Process must be above that of every earlier start, and already on the disk.
	Process ranges.ProcessID
	// Incarnation may be that of the last start only if the disk cannot have gone back since.
	Incarnation proof.Incarnation
	// TrustDisk makes the node's replicas count as proved in every incarnation.
	TrustDisk bool

	FS     vfs.FS
	LogDir string
	Engine *state.Engine
	Clock  clock.Clock
	// Machine is the one whose clocks Clock reads. Zero means the one that the process runs on.
	Machine clock.Machine
	Network Network
	// Version says which features the store may propose or send. It can rise at any moment.
	Version *version.Gate
	// Packets, if set, reads the counts of the connection that Network.Send uses. It must not block.
	Packets func(to ranges.NodeID) health.Packets
	// Logger must not wait on the disk.
	Logger *slog.Logger
	// Workers is nil for goroutines.
	Workers Workers
	// RequestMemory is the budget for requests and responses, or zero for the largest.
	RequestMemory int64
	// Retention is zero for the defaults. Extended.Bytes may be given alone.
	Retention Retention
	// Copied means that the directory may be an old copy, so the node takes no part
	// until every peer has shown it to be current.
	Copied bool
	// Excused, if set, names the peers that a copy does not wait for. It must not block.
	Excused func(ranges.NodeID) bool
	// Synced, if set, is told the log's position after each sync, by a worker, before anything in it is acknowledged.
	Synced func(ranges.LogPosition)
	// Failed, if set, is told why Run is about to end, which a failed disk can put off for ever.
	Failed func(error)
}

// Store is one node's replicas.
type Store struct {
	cfg   Config
	inbox inbox
	// board is what the loop publishes for other goroutines.
	board board
	index index
	// timings is written by whichever goroutine did the work.
	timings Timings
	// admission has its own lock, and runs the requests that come to Serve.
	admission *admission.Controller
	// witnesses has its own lock, and is used by every goroutine that answers a read.
	witnesses  witnesses
	heartbeats *heartbeat.Set

	// The loop owns the rest.

	// now is read once in each turn, after the inbox has been emptied.
	now    clock.Time
	random *rand.Rand
	// failure stops the loop.
	failure error

	log         *raftlog.Log
	host        *consensus.Host
	replicas    map[ranges.ID]*localReplica
	tombstones  map[ranges.ID]ranges.ReplicaID
	placement   *placement.Table
	self        self
	links       links
	news        news
	vouching    vouching
	claims      claims
	waitList    waitList
	pulse       pulse
	schedule    schedule
	parking     parking
	applier     applier
	repairs     repairs
	sealing     sealing
	leftovers   leftovers
	losses      lossWatch
	catchUps    catchUps
	elections   elections
	snapshots   snapshots
	checkpoints checkpoints
	cuts        cuts
	// stalledWrites wait to be proposed until the log's sync has finished.
	stalledWrites []*evaluated
	counters      Counters
	// gaps lists the replicas that may know of no valid lease.
	gaps  gapCount
	forks forks
	// fences is the loop's, apart from the fields that say otherwise.
	fences fences
	kept   keptCopies
}

// New loads the replicas in cfg.Engine and replays their log. The error may wrap
// raftlog.ErrCorrupt or ErrOldDisk.
func New(cfg Config) (*Store, error) {
	states, tombstones, err := cfg.Engine.Load()
	if err != nil {
		return nil, err
	}
	if cfg.Machine == 0 {
		cfg.Machine = clock.ThisMachine()
	}
	notes := loadNotes(&cfg)
	applied := make(map[raftlog.Key]uint64, len(states))
	for i := range states {
		member, ok := states[i].Desc.On(cfg.Node)
		if !ok {
			return nil, fmt.Errorf("%w: range %d has no replica on node %d", state.ErrCorrupt, states[i].Desc.ID, cfg.Node)
		}
		applied[raftlog.Key{Range: states[i].Desc.ID, Replica: member.ID}] = states[i].Applied.Index
	}
	if err := cfg.Engine.LoadInherited(states); err != nil {
		return nil, err
	}
	if cfg.Retention.Usual == (LogSize{}) {
		cfg.Retention = retentionFor(cfg.Engine.MemTableBytes(), cfg.Retention.Extended.Bytes)
	}
	cfg.Retention.Segment.Expected = slices.AppendSeq([]raftlog.Key{}, maps.Keys(applied))
	log, err := raftlog.Open(cfg.FS, cfg.LogDir, func(key raftlog.Key) uint64 { return applied[key] }, cfg.Retention.Segment)
	if err != nil {
		return nil, err
	}
	if err := checkBothKept(log, states, len(tombstones)+len(notes.Remnants) > 0 || cfg.Engine.DroppedReplicas()); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	burials, err := checkBurials(cfg.Engine, log)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	if torn := log.Torn(); torn > 0 {
		cfg.Logger.Info("cut an unfinished write off the log", "bytes", torn)
	}
	reportLogDamage(&cfg, log)
	states, holed, err := setHoledApart(&cfg, log, states)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}

	s := &Store{
		cfg: cfg, now: cfg.Clock.Now(), random: rand.New(rand.NewPCG(uint64(cfg.Node), uint64(cfg.Process))),
		log: log, host: consensus.NewHost(log),
		replicas: make(map[ranges.ID]*localReplica, len(states)), tombstones: tombstones,
	}
	s.admission = admission.New(admission.Config{Clock: cfg.Clock, Memory: cfg.RequestMemory})
	s.inbox.wake, s.inbox.prompt = make(chan struct{}, 1), make(chan struct{}, 1)
	s.board.changed, s.board.heartbeatsWanted = make(chan struct{}, 1), make(chan struct{}, 1)
	s.heartbeats = s.newHeartbeats()
	s.self = self{startedAt: s.now.Mono, startPosition: log.Position()}
	s.claims.own = proof.Claim{Incarnation: cfg.Incarnation, Trusted: cfg.TrustDisk, Copy: cfg.Copied}
	s.pulse.round = minRound
	s.elections = elections{allowance: firstElections, left: firstElections}
	s.applier.writer.Writer = cfg.Engine.NewWriter()
	s.schedule.nodes = s.node
	s.host.SetTime(s.now.Mono)
	s.checkpoints.burials = burials
	s.loadEpochs()
	for _, st := range states {
		r, err := s.open(st)
		if err != nil {
			return nil, errors.Join(err, log.Close())
		}
		r.durable = st.Applied.Index
	}
	s.adoptLeftovers(notes)
	s.standDown(holed)
	s.noteLosses()
	s.watchVersion()
	s.index.publish()
	s.publishStatus()
	return s, nil
}

// checkBothKept notices a log or an engine that has lost all its files, and so has
// opened as new. Each shows what the other must have: no lease comes before the log's
// first write, and no group before its replica, or its parent, is flushed.
func checkBothKept(log *raftlog.Log, states []replica.State, hadOthers bool) error {
	// A restored range has a sequence before it has had a lease.
	leased := func(st replica.State) bool { return st.Lease.Sequence > 0 && st.Applied.Index > replica.Origin.Index }
	switch {
	case log.Position() == 0 && slices.ContainsFunc(states, leased):
		return fmt.Errorf("%w: its log is empty, and its state is not", ErrOldDisk)
	case len(states) == 0 && !hadOthers && len(log.Keys()) > 0:
		return fmt.Errorf("%w: its state is empty, and its log is not", ErrOldDisk)
	}
	return nil
}

// open starts the local replica of st's range.
func (s *Store) open(st replica.State) (*localReplica, error) {
	member, _ := st.Desc.On(s.cfg.Node)
	r := &localReplica{store: s, self: member.ID, state: st, saved: st.Applied.Index, leaseSeen: s.now.Mono, since: s.now.Mono}
	var err error
	if r.group, err = s.host.Open(&r.state, r.self, r); err != nil {
		return nil, err
	}
	s.replicas[st.Desc.ID] = r
	s.claims.sent = s.claims.sent || st.Roll != proof.Roll{}
	s.index.add(r)
	s.share(st.Desc, +1)
	r.noteEpoch()
	r.poke()
	return r, nil
}

// close stops r, and leaves its log and data alone.
func (s *Store) close(r *localReplica) {
	r.unshelve()
	r.endTenure()
	r.abandonProposals()
	r.endUpkeep()
	r.group.Close()
	r.closed = true
	delete(s.replicas, r.state.Desc.ID)
	s.index.remove(r)
	s.share(r.state.Desc, -1)
	s.schedule.agenda.Set(r, clock.Never)
}

// fail stops the loop at the end of the turn, unless err is nil.
func (s *Store) fail(err error) {
	if s.failure == nil {
		s.failure = err
	}
}
