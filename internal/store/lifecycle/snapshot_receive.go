package lifecycle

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
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const maxSnapshotsIn = 48

// errNotNeeded is a success to the sender: the replica is already that far.
var errNotNeeded = errors.New("the replica has already applied the snapshot's entries")

// pacedReader is a snapshot's stream that shares a limited rate with the others.
type pacedReader interface {
	// Expedite keeps it from waiting behind those that are not urgent.
	Expedite()
}

// ReceiveSnapshot reads a snapshot from r, and replaces or creates its replica. It
// reports nil once the replica is durably at least that far.
func (s *Service) ReceiveSnapshot(r io.Reader, done func(error)) {
	s.loop.Post(func() {
		in := s.track(&Incoming{done: done})
		in.Step(func() (err error) {
			if in.Incoming, err = s.loop.Engine.Receive(r); err == nil && s.peers.Published.DiskFull.Load() {
				in.occupied, _ = s.loop.Engine.Estimate(in.State.Desc) // Tables that cannot be read count as empty.
			}
			if paced, ok := r.(pacedReader); ok && err == nil && (in.Urgent || in.State.Desc.System()) {
				paced.Expedite()
			}
			return err
		}, in.stage)
	}, func() { done(loop.ErrStopped) })
}

// Incoming takes one snapshot through its steps. A snapshot is committed state, so
// it is safe to install whoever sent it.
type Incoming struct {
	*state.Incoming
	service *Service
	// done is nil for a copy that this node has salvaged.
	done func(error)
	// Working means that a worker has it, and will report if the store has stopped.
	Working bool
	// accepted means that its header has been read, and fitted when it was.
	accepted bool
	// occupied is the space that its keys take on this disk already. Only a full node measures it.
	occupied int64

	// replaced is the same replica, closed, while the snapshot is installed over it.
	replaced *replicas.Replica
	// displaced is the stale ancestor that was retired to make room.
	displaced *replicas.Replica
}

// TrackCopy treats a copy that this node puts together as a snapshot on its way in. done is nil for a salvage.
func (s *Service) TrackCopy(staged *state.Incoming, done func(error)) *Incoming {
	return s.track(&Incoming{Incoming: staged, done: done})
}

// track lists in until it is finished.
func (s *Service) track(in *Incoming) *Incoming {
	in.service, s.incoming = s, append(s.incoming, in)
	return in
}

// Step runs job on a worker, and if it succeeds then next on the loop.
func (in *Incoming) Step(job func() error, next func()) {
	s := in.service
	in.Working = true
	s.loop.Workers.Go(loop.ChoreLane, func() {
		if err := job(); err != nil {
			next = func() { in.Finish(err) }
		}
		s.loop.Post(func() {
			in.Working = false
			next()
		}, func() { in.report(loop.ErrStopped) })
	})
}

// Finish discards what has been staged, and tells the sender how the snapshot ended.
func (in *Incoming) Finish(err error) {
	s := in.service
	s.incoming = slices.DeleteFunc(s.incoming, func(other *Incoming) bool { return other == in })
	in.service.loop.Workers.Go(loop.ChoreLane, func() { in.report(err) })
}

// Abandon answers the senders that would otherwise wait for a stopped loop.
func (s *Service) Abandon() {
	for _, in := range s.incoming {
		if !in.Working {
			in.report(loop.ErrStopped)
		}
	}
}

func (in *Incoming) report(err error) {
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

func (in *Incoming) key() raftlog.Key { return raftlog.Key{Range: in.State.Desc.ID, Replica: in.To} }

// check says why the snapshot cannot be installed as things now stand. It first has local
// replicas apply the splits that the snapshot proves, which may make it needless.
func (in *Incoming) check() error {
	s, desc := in.service, in.State.Desc
	switch {
	case !s.peers.Self.Vetted:
		return errors.New("the node is still starting")
	case s.InstallingOver(desc):
		return fmt.Errorf("some of range %d's keys are being saved, or replaced by another snapshot", desc.ID)
	case !s.applySplits(desc, in.Births):
		return fmt.Errorf("a split of range %d's keys has yet to be applied", desc.ID)
	}
	if err := s.admit(desc, in.Births); err != nil {
		return err
	}
	member, _ := desc.On(s.loop.Node)
	local := s.replicas.Get(desc.ID)
	switch {
	case in.To == 0 || member.ID != in.To || in.To <= s.Tombstones[desc.ID] || local != nil && local.Self > in.To:
		return fmt.Errorf("replica %d of range %d does not belong on node %d", in.To, desc.ID, s.loop.Node)
	case local != nil && local.Self == in.To && !local.Damaged() && local.State.Applied.Index >= in.State.Applied.Index:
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
func (in *Incoming) checkOwners() error {
	s, desc := in.service, in.State.Desc
	overlapping := s.replicas.Overlapping(desc)
	if s.hasNewerRemnant(desc) || slices.ContainsFunc(overlapping, func(e replicas.Entry) bool { return e.Desc.Generation > desc.Generation }) {
		return fmt.Errorf("the snapshot of range %d is from before a change that this node has applied", desc.ID)
	}
	// Any other is an ancestor whose log lacks the split. Its leader will soon bring it there,
	// which is cheaper. Without one it must not keep this range from a majority.
	for _, e := range overlapping {
		if _, led := e.Replica.LeaderElsewhere(); e.Desc.ID != desc.ID && led && !in.Urgent && !desc.Absorbs(e.Desc) {
			return fmt.Errorf("range %d overlaps the replica of range %d, which is catching up", desc.ID, e.Desc.ID)
		}
	}
	// The same goes for one that is about to merge the keys, but a sealed range needs no majority.
	for _, c := range s.claimants(desc) {
		if _, led := c.LeaderElsewhere(); desc.Generation <= c.sealed.Generation || led && !in.Urgent {
			return fmt.Errorf("the replica of range %d has yet to merge some of range %d's keys", c.State.Desc.ID, desc.ID)
		}
	}
	return nil
}

func (s *Service) hasNewerRemnant(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(s.Leftovers.Remnants, func(m state.Remnant) bool {
		return RemnantOverlaps(&m, desc) && m.State.Desc.Generation > desc.Generation && m.State.Desc.RecoveryEpoch() >= desc.RecoveryEpoch()
	})
}

func (in *Incoming) stage() {
	s, err := in.service, in.check()
	member, _ := in.State.Desc.On(s.loop.Node)
	switch {
	case err != nil, in.State.Desc.System():
	case !member.Votes() && !s.replicas.Placement().Confinement(in.State.Desc).Admits(member.Region):
		// The sender may have yet to hear of the policy. A voter is refused nothing, since its range may need it.
		err = fmt.Errorf("the keys of range %d may not be in %s", in.State.Desc.ID, member.Region)
	case s.peers.Self.DiskFull && !in.revives() && !in.shrinks():
		err = errors.New("the disk is nearly full")
	case len(s.incoming) > maxSnapshotsIn:
		err = fmt.Errorf("the node is already receiving %d snapshots", maxSnapshotsIn)
	}
	if err != nil {
		in.Finish(err)
		return
	}
	in.accepted, in.Optional = true, !member.Votes() && !in.State.Desc.System()
	in.Step(in.Stage, in.StartInstall)
}

// shrinks reports whether the snapshot is smaller than what it replaces. A replica that is
// behind the log learns of deletes in no other way.
func (in *Incoming) shrinks() bool {
	replaced := in.occupied
	// That counts compressed bytes, which Size does not, so a replica of the same keys says more.
	if r := in.service.replicas.Get(in.State.Desc.ID); r != nil && !r.State.Unmeasured && in.State.Desc.Span.Covers(r.State.Desc.Span) {
		replaced = max(replaced, r.State.Size)
	}
	return !in.State.Unmeasured && in.State.Size < replaced
}

// revives reports whether the range needs the snapshot for a majority. Without one it serves nothing, not even the deletes
// that may be the only way to make room. A range that has been rebuilt, and so is short of replicas, is believed at once.
func (in *Incoming) revives() bool {
	s, desc := in.service, in.State.Desc
	member, _ := desc.On(s.loop.Node)
	urgent := in.Urgent && member.Votes()
	if urgent && len(desc.Replicas) < placement.Replicas {
		return true // It is not vital, since a rebuild copies many ranges, and gets through them only if compactions keep their room.
	}
	in.Vital = s.pleas.lasts(desc.ID, urgent, s.loop.Now.Mono)
	return in.Vital
}

// StartInstall replaces the keys with what has been staged, if that is still allowed, and then calls Finish.
func (in *Incoming) StartInstall() {
	s := in.service
	if err := in.check(); err != nil {
		in.Finish(err)
		return
	}
	var old []state.Remnant
	for _, m := range s.Leftovers.Remnants {
		if RemnantOverlaps(&m, in.State.Desc) {
			old = append(old, m)
		}
	}
	for _, e := range s.replicas.Overlapping(in.State.Desc) {
		old = append(old, state.Remnant{State: e.Replica.State, Span: e.Desc.Span})
	}
	s.discard(old, in.State.Desc, func(err error) {
		if err != nil {
			in.Finish(err)
			return
		}
		in.StartInstall()
	}, in.install)
}

func (in *Incoming) install() {
	s := in.service
	in.makeRoom()
	// Any edit releases the tasks that wait behind a stop, which must not land on top of the snapshot.
	s.applier.Edit(in.State.Desc, func(*state.Writer) {})

	// The old replica's log must be durable before Raft is opened on it again, and
	// tasks for the keys' earlier owners must not land on top of the snapshot.
	s.loop.Host.WhenSynced(func() {
		s.applier.AfterAll(func() {
			var reload *raftlog.Load
			if _, kept := s.Leftovers.logs[in.key()]; kept || in.replaced != nil {
				reload = s.loop.Log.Group(in.key()).StartReload(in.State.Applied.Index)
			}
			var later []raftlog.Entry
			var readErr, installErr error
			in.Step(func() error {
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
func (in *Incoming) makeRoom() {
	s, desc := in.service, in.State.Desc
	// A node gets a new replica only after its old one has left. That one's keys stay until
	// the snapshot replaces them, since after a recovery they are its only source.
	s.Installs = append(s.Installs, desc)
	if s.logIsFenced(in.key()) {
		s.loop.Host.Disown(in.key())
		s.Leftovers.logs[in.key()] = 0
	}
	s.release(desc, in.Births)
	for _, c := range s.claimants(desc) {
		if !c.Closed {
			s.standAside(c.Replica)
		}
	}
	for _, e := range s.replicas.Overlapping(desc) {
		if e.Replica.Leadership() != nil {
			e.Replica.Resign() // Its node stays healthy, so its followers would go on waiting for it.
		}
		if e.Desc.ID != desc.ID {
			// It keeps its log and votes, and is absent until its own range sends a snapshot.
			in.displaced = e.Replica
			s.retire(e.Replica)
			continue
		}
		// It stays in the engine, so that a crash leaves either it or the snapshot.
		in.replaced = e.Replica
		s.replicas.Close(e.Replica)
		s.Installs = append(s.Installs, e.Desc)
		if !desc.Span.Covers(e.Desc.Span) {
			s.keepRemnant(e.Replica.State)
		}
	}
}

// open follows the install. later has the entries after the snapshot that the old replica
// had applied. A failure of the disk may have replaced the data or not, so it stops the store.
func (in *Incoming) open(later []raftlog.Entry, readErr, installErr error) {
	s, old := in.service, in.replaced
	s.Installs = slices.DeleteFunc(s.Installs, func(d *ranges.Descriptor) bool { return d.ID == in.State.Desc.ID })
	err := cmp.Or(readErr, installErr)
	switch {
	case err == nil:
		s.loop.Log.Group(in.key()).Recache(later)
		in.adopt()
	case installErr != nil && !errors.Is(installErr, state.ErrNotInstalled):
		s.loop.Fail(err)
	case old != nil:
		if r := s.adopt(old.State, old.Births); r != nil {
			r.Durable = old.Durable
			if old.Damaged() {
				r.Upkeep.MarkDamaged()
			}
		}
	}
	in.Finish(err)
}

// adopt opens the replica that has been installed.
func (in *Incoming) adopt() {
	s, old := in.service, in.replaced
	r := s.adopt(in.State, in.Births)
	if r == nil {
		return
	}
	r.Durable = r.Cursor.Saved
	r.NoteCopied(r.State.LastWrite)
	s.collectGarbage(in.State.Desc)
	s.loop.Counters.SnapshotsInstalled++
	if in.done != nil {
		r.Election().HoldBack()
	}
	if old != nil {
		r.Group.CommitThrough(old.State.Applied)
	}
	if old != nil && old.Damaged() {
		s.loop.Counters.Refills++
		s.loop.Logger.Info("refilled a damaged replica", "range", r.State.Desc.ID, "salvaged", in.done == nil)
	}
	// The install has flushed the ancestor's remnant, so its log need not hold up truncation.
	if gone := in.displaced; gone != nil {
		if through, kept := s.Leftovers.logs[gone.Group.Key()]; kept {
			s.Leftovers.logs[gone.Group.Key()] = max(through, gone.State.Applied.Index)
		}
	}
}

// InstallingOver reports whether any of desc's keys are being replaced.
func (s *Service) InstallingOver(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(s.Installs, func(d *ranges.Descriptor) bool { return replicas.Overlap(d, desc) })
}

// Installing reports whether the range's replica is being replaced.
func (s *Service) Installing(id ranges.ID) bool {
	return slices.ContainsFunc(s.Installs, func(d *ranges.Descriptor) bool { return d.ID == id })
}

// ReceivingSnapshots reports whether any is on its way in.
func (s *Service) ReceivingSnapshots() bool { return len(s.incoming) > 0 }
