package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/state"
)

const maxSnapshotsIn = 48

// errNotNeeded is a success to the sender: the replica is already that far.
var errNotNeeded = errors.New("the replica has already applied the snapshot's entries")

// ReceiveSnapshot reads a snapshot from r, and replaces or creates its replica. It
// reports nil once the replica is durably at least that far.
func (s *Store) ReceiveSnapshot(r io.Reader, done func(error)) {
	in := &incoming{store: s, done: done}
	s.inbox.post(func() {
		s.snapshots.incoming = append(s.snapshots.incoming, in)
		in.step(func() (err error) {
			in.Incoming, err = s.cfg.Engine.Receive(r)
			return err
		}, in.stage)
	}, func() { done(ErrStopped) })
}

// incoming takes one snapshot through its steps. A snapshot is committed state, so
// it is safe to install whoever sent it.
type incoming struct {
	*state.Incoming
	store *Store
	done  func(error)
	// working means that a worker has it, and will report if the store has stopped.
	working bool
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
	in.done(err)
}

// check says why the snapshot cannot be installed as things now stand.
func (in *incoming) check() error {
	s, desc := in.store, in.State.Desc
	member, _ := desc.On(s.cfg.Node)
	local := s.replicas[desc.ID]
	switch {
	case !s.self.vetted:
		return errors.New("the node is still starting")
	case in.To == 0 || member.ID != in.To || in.To <= s.tombstones[desc.ID] || local != nil && local.self > in.To:
		return fmt.Errorf("replica %d of range %d does not belong on node %d", in.To, desc.ID, s.cfg.Node)
	case local != nil && local.self == in.To && local.state.Applied.Index >= in.State.Applied.Index:
		return errNotNeeded
	case slices.ContainsFunc(s.snapshots.installs, func(d *ranges.Descriptor) bool { return overlap(d, desc) }):
		return fmt.Errorf("another snapshot of range %d's keys is being installed", desc.ID)
	}
	if other, ok := s.index.current.overlapping(desc); ok {
		return fmt.Errorf("range %d overlaps the replica of range %d, which has yet to catch up or be removed", desc.ID, other.desc.ID)
	}
	return nil
}

func (in *incoming) stage() {
	s, err := in.store, in.check()
	switch {
	case err != nil:
		in.finish(err)
	case in.State.Desc.System():
		in.step(in.Stage, in.install)
	case s.self.diskFull:
		in.finish(errors.New("the disk is nearly full"))
	case len(s.snapshots.incoming) > maxSnapshotsIn:
		in.finish(fmt.Errorf("the node is already receiving %d snapshots", maxSnapshotsIn))
	default:
		in.step(in.Stage, in.install)
	}
}

func (in *incoming) install() {
	s, desc := in.store, in.State.Desc
	if err := in.check(); err != nil {
		in.finish(err)
		return
	}
	var old *ranges.Descriptor
	switch local := s.replicas[desc.ID]; {
	case local == nil:
	case local.self < in.To:
		s.destroy(local)
	default:
		old = local.state.Desc
		s.close(local)
		s.snapshots.installs = append(s.snapshots.installs, old)
	}
	s.snapshots.installs = append(s.snapshots.installs, desc)

	// The old replica's log must be durable before Raft is opened on it again, and
	// tasks for the keys' earlier owners must not land on top of the snapshot.
	s.host.WhenSynced(func() {
		s.applier.afterAll(func() {
			var err error
			in.step(func() error {
				err = in.Install(old)
				return nil
			}, func() { in.open(err) })
		})
	})
}

// open follows the install. A failed one may have replaced the data or not, so it
// stops the store.
func (in *incoming) open(err error) {
	s := in.store
	s.snapshots.installs = slices.DeleteFunc(s.snapshots.installs, func(d *ranges.Descriptor) bool { return d.ID == in.State.Desc.ID })
	var r *localReplica
	if err == nil {
		r, err = s.open(in.State)
	}
	s.fail(err)
	if err == nil {
		r.durable = r.saved
		r.holdBack()
		s.counters.SnapshotsInstalled++
	}
	in.finish(err)
}

func (q *snapshots) installing(id ranges.ID) bool {
	return slices.ContainsFunc(q.installs, func(d *ranges.Descriptor) bool { return d.ID == id })
}
