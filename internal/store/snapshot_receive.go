package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const maxSnapshotsIn = 48

// errNotNeeded is a success to the sender: the replica is already that far.
var errNotNeeded = errors.New("the replica has already applied the snapshot's entries")

// ReceiveSnapshot reads a snapshot from r, and replaces or creates its replica. It
// reports nil once the replica is durably at least that far.
func (s *Store) ReceiveSnapshot(r io.Reader, done func(error)) {
	s.inbox.post(func() {
		in := s.track(&incoming{done: done})
		in.step(func() (err error) {
			if in.Incoming, err = s.cfg.Engine.Receive(r); err == nil && s.board.diskFull.Load() {
				in.occupied, _ = s.cfg.Engine.Estimate(in.State.Desc) // Tables that cannot be read count as empty.
			}
			return err
		}, in.stage)
	}, func() { done(ErrStopped) })
}

// incoming takes one snapshot through its steps. A snapshot is committed state, so
// it is safe to install whoever sent it.
type incoming struct {
	*state.Incoming
	store *Store
	// done is nil for a copy that this node has salvaged.
	done func(error)
	// working means that a worker has it, and will report if the store has stopped.
	working bool
	// accepted means that its header has been read, and fitted when it was.
	accepted bool
	// occupied is the space that its keys take on this disk already. Only a full node measures it.
	occupied int64

	// replaced is the same replica, closed, while the snapshot is installed over it.
	replaced *localReplica
	// displaced is the stale ancestor that was retired to make room.
	displaced *localReplica
}

// track lists in until it is finished.
func (s *Store) track(in *incoming) *incoming {
	in.store, s.snapshots.incoming = s, append(s.snapshots.incoming, in)
	return in
}

// step runs job on a worker, and if it succeeds then next on the loop.
func (in *incoming) step(job func() error, next func()) {
	s := in.store
	in.working = true
	s.cfg.Workers.Go(ChoreLane, func() {
		if err := job(); err != nil {
			next = func() { in.finish(err) }
		}
		s.inbox.post(func() {
			in.working = false
			next()
		}, func() { in.report(ErrStopped) })
	})
}

func (in *incoming) finish(err error) {
	q := &in.store.snapshots
	q.incoming = slices.DeleteFunc(q.incoming, func(other *incoming) bool { return other == in })
	in.store.cfg.Workers.Go(ChoreLane, func() { in.report(err) })
}

// abandon answers the senders that would otherwise wait for a stopped loop.
func (q *snapshots) abandon() {
	for _, in := range q.incoming {
		if !in.working {
			in.report(ErrStopped)
		}
	}
}

func (in *incoming) report(err error) {
	if in.Incoming != nil {
		in.Discard()
	}
	if errors.Is(err, errNotNeeded) {
		err = nil
	}
	if in.done != nil {
		in.done(err)
	}
}

func (in *incoming) key() raftlog.Key { return raftlog.Key{Range: in.State.Desc.ID, Replica: in.To} }

// check says why the snapshot cannot be installed as things now stand. It first has local
// replicas apply the splits that the snapshot proves, which may make it needless.
func (in *incoming) check() error {
	s, desc := in.store, in.State.Desc
	switch {
	case !s.self.vetted:
		return errors.New("the node is still starting")
	case s.snapshots.installingOver(desc):
		return fmt.Errorf("another snapshot of range %d's keys is being installed", desc.ID)
	case !s.applySplits(desc, in.Births):
		return fmt.Errorf("a split of range %d's keys has yet to be applied", desc.ID)
	}
	if err := s.admit(desc, in.Births); err != nil {
		return err
	}
	member, _ := desc.On(s.cfg.Node)
	local := s.replicas[desc.ID]
	switch {
	case in.To == 0 || member.ID != in.To || in.To <= s.tombstones[desc.ID] || local != nil && local.self > in.To:
		return fmt.Errorf("replica %d of range %d does not belong on node %d", in.To, desc.ID, s.cfg.Node)
	case local != nil && local.self == in.To && !local.damaged() && local.state.Applied.Index >= in.State.Applied.Index:
		return errNotNeeded
	case s.logStart(in.key()) > in.State.Applied.Index && !s.logIsFenced(in.key()):
		return fmt.Errorf("the snapshot of range %d is older than the start of the replica's log", desc.ID)
	}
	if err := in.checkOwners(); err != nil {
		return err
	}
	if err := in.checkForks(); err != nil {
		return err
	}
	if s.keepLaterWrites(desc) {
		return fmt.Errorf("range %d would replace writes from an older recovery epoch, which are being saved first", desc.ID)
	}
	return nil
}

// checkOwners says why the present owners of the snapshot's keys must keep them.
func (in *incoming) checkOwners() error {
	s, desc := in.store, in.State.Desc
	newer := func(m state.Remnant) bool {
		return remnantOverlaps(&m, desc) && m.State.Desc.Generation > desc.Generation && m.State.Desc.RecoveryEpoch() >= desc.RecoveryEpoch()
	}
	overlapping := s.index.current.overlapping(desc)
	if slices.ContainsFunc(s.leftovers.remnants, newer) || slices.ContainsFunc(overlapping, func(e entry) bool { return e.desc.Generation > desc.Generation }) {
		return fmt.Errorf("the snapshot of range %d is from before a change that this node has applied", desc.ID)
	}
	// Any other is an ancestor whose log lacks the split. Its leader will soon bring it there,
	// which is cheaper. Without one it must not keep this range from a majority.
	for _, e := range overlapping {
		if _, led := e.replica.leaderElsewhere(); e.desc.ID != desc.ID && led && !in.Urgent {
			return fmt.Errorf("range %d overlaps the replica of range %d, which is catching up", desc.ID, e.desc.ID)
		}
	}
	return nil
}

func (in *incoming) stage() {
	s, err := in.store, in.check()
	switch {
	case err != nil, in.State.Desc.System():
	case s.self.diskFull && !in.shrinks() && !in.revives():
		err = errors.New("the disk is nearly full")
	case len(s.snapshots.incoming) > maxSnapshotsIn:
		err = fmt.Errorf("the node is already receiving %d snapshots", maxSnapshotsIn)
	}
	if err != nil {
		in.finish(err)
		return
	}
	in.accepted = true
	in.step(in.Stage, in.install)
}

// shrinks reports whether the snapshot is smaller than what it replaces. A replica that is
// behind the log learns of deletes in no other way.
func (in *incoming) shrinks() bool {
	replaced := in.occupied
	// That counts compressed bytes, which Size does not, so a replica of the same keys says more.
	if r := in.store.replicas[in.State.Desc.ID]; r != nil && !r.state.Unmeasured && in.State.Desc.Span.Covers(r.state.Desc.Span) {
		replaced = max(replaced, r.state.Size)
	}
	return !in.State.Unmeasured && in.State.Size < replaced
}

// revives reports whether a rebuilt range may need the snapshot for a majority. Without one it takes no deletes, which may
// be the only way to make room. A range with all its replicas is urgent after any change of leader, and can do without this one.
func (in *incoming) revives() bool {
	member, _ := in.State.Desc.On(in.store.cfg.Node)
	return in.Urgent && member.Votes() && len(in.State.Desc.Replicas) < placement.Replicas
}

func (in *incoming) install() {
	s, desc := in.store, in.State.Desc
	if err := in.check(); err != nil {
		in.finish(err)
		return
	}
	in.makeRoom()
	s.edit(desc, func(w *state.Writer) { w.SaveBirths(desc.ID, in.Births) })

	// The old replica's log must be durable before Raft is opened on it again, and
	// tasks for the keys' earlier owners must not land on top of the snapshot.
	s.host.WhenSynced(func() {
		s.applier.afterAll(func() {
			var reload *raftlog.Load
			if _, kept := s.leftovers.logs[in.key()]; kept || in.replaced != nil {
				reload = s.log.Group(in.key()).StartReload(in.State.Applied.Index)
			}
			var later []raftlog.Entry
			var readErr, installErr error
			in.step(func() error {
				if reload != nil {
					later, readErr = reload.Run()
				}
				if readErr == nil {
					installErr = in.Install()
				}
				return nil
			}, func() { in.open(later, readErr, installErr) })
		})
	})
}

// makeRoom closes the replicas that have any of the snapshot's keys. Whatever else they
// have stays on the disk as a remnant, since it belongs to other ranges.
func (in *incoming) makeRoom() {
	s, desc := in.store, in.State.Desc
	// A node gets a new replica only after its old one has left. That one's keys stay until
	// the snapshot replaces them, since after a recovery they are its only source.
	s.snapshots.installs = append(s.snapshots.installs, desc)
	if s.logIsFenced(in.key()) {
		s.host.Disown(in.key())
		s.leftovers.logs[in.key()] = 0
	}
	s.release(desc, in.Births)
	for _, e := range s.index.current.overlapping(desc) {
		if e.desc.ID != desc.ID {
			// It keeps its log and votes, and is absent until its own range sends a snapshot.
			in.displaced = e.replica
			s.retire(e.replica)
			continue
		}
		// It stays in the engine, so that a crash leaves either it or the snapshot.
		in.replaced = e.replica
		s.close(e.replica)
		s.snapshots.installs = append(s.snapshots.installs, e.desc)
		if !desc.Span.Covers(e.desc.Span) {
			s.keepRemnant(e.replica.state)
		}
	}
}

// open follows the install. later has the entries after the snapshot that the old replica
// had applied. A failure of the disk may have replaced the data or not, so it stops the store.
func (in *incoming) open(later []raftlog.Entry, readErr, installErr error) {
	s, old := in.store, in.replaced
	s.snapshots.installs = slices.DeleteFunc(s.snapshots.installs, func(d *ranges.Descriptor) bool { return d.ID == in.State.Desc.ID })
	err := cmp.Or(readErr, installErr)
	switch {
	case err == nil:
		s.log.Group(in.key()).Recache(later)
		in.adopt()
	case installErr != nil && !errors.Is(installErr, state.ErrNotInstalled):
		s.fail(err)
	case old != nil:
		if r := s.adopt(old.state, old.upkeep.births); r != nil {
			r.durable = old.durable
			if old.damaged() {
				r.markDamaged()
			}
		}
	}
	in.finish(err)
}

// adopt opens the replica that has been installed.
func (in *incoming) adopt() {
	s, old := in.store, in.replaced
	r := s.adopt(in.State, in.Births)
	if r == nil {
		return
	}
	r.durable = r.saved
	s.bury(in.State.Desc)
	s.counters.SnapshotsInstalled++
	if in.done != nil {
		r.holdBack()
	}
	if old != nil {
		r.group.CommitThrough(old.state.Applied)
	}
	if old != nil && old.damaged() {
		s.counters.Refills++
		s.cfg.Logger.Info("refilled a damaged replica", "range", r.state.Desc.ID, "salvaged", in.done == nil)
	}
	// The install has flushed the ancestor's remnant, so its log need not hold up truncation.
	if gone := in.displaced; gone != nil {
		if through, kept := s.leftovers.logs[gone.group.Key()]; kept {
			s.leftovers.logs[gone.group.Key()] = max(through, gone.state.Applied.Index)
		}
	}
}

func (q *snapshots) installingOver(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(q.installs, func(d *ranges.Descriptor) bool { return overlap(d, desc) })
}

func (q *snapshots) installing(id ranges.ID) bool {
	return slices.ContainsFunc(q.installs, func(d *ranges.Descriptor) bool { return d.ID == id })
}
