package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// sequenceLeap passes the leases that the lost replicas can have given out.
const sequenceLeap = 1 << 20

var errCopyChanged = errors.New("the copy has changed since it was chosen")

// Bar makes the node take each of the given nodes for an old disk, for ever: it ignores
// them, and they give up their IDs when they hear so. That is durable when Bar returns.
func (s *Store) Bar(ctx context.Context, nodes []ranges.NodeID) error {
	return s.onLoop(ctx, func(done func(error)) {
		if slices.Contains(nodes, s.cfg.Node) {
			done(fmt.Errorf("node %d is running, so it is not lost", s.cfg.Node))
			return
		}
		for _, node := range nodes {
			s.log.SetWitness(node, ranges.Barred)
		}
		// A write may be under way, and witnesses are saved with the one after.
		saved := s.log.Position() + 2
		var await func()
		await = func() {
			if s.log.Position() >= saved {
				done(nil)
			} else {
				s.host.WhenSynced(await)
			}
		}
		await()
	})
}

// Rebuilding is one range that starts afresh from a copy of its keys.
type Rebuilding struct {
	// Desc is the new descriptor.
	Desc *ranges.Descriptor
	// Source is as Inventory described it, or nil if the range starts empty.
	Source *api.RangeCopy
	// Term and Revision are where the range begins. They must be above all that its keys can have had.
	Term     uint64
	Revision int64
	// Seed, if set, writes over the copy. It must be safe to repeat.
	Seed func(*state.Writer)
	// Spares are in key order, and stand in for keys that the copy has lost. What Seed writes
	// there is left out with the damage.
	Spares []*api.KeyValue
	// MarkLost means that the cluster's version allows version.LostKeys, even if this node has yet to hear so.
	MarkLost bool
}

// copyOf returns the state of the local keys that a range would be rebuilt from.
func (s *Store) copyOf(b *Rebuilding) (replica.State, error) {
	var found []replica.State
	for _, e := range s.index.current.overlapping(b.Desc) {
		if e.desc.Span.Covers(b.Desc.Span) {
			found = append(found, e.replica.state)
		}
	}
	for _, m := range s.leftovers.remnants {
		if remnantOverlaps(&m, b.Desc) && m.Span.Covers(b.Desc.Span) {
			found = append(found, m.State)
		}
	}
	head := replica.Position{Index: b.Source.GetHead().GetIndex(), Term: b.Source.GetHead().GetTerm()}
	switch {
	case s.snapshots.installingOver(b.Desc):
	case b.Source == nil && !s.owns(b.Desc):
		return replica.State{}, nil
	case b.Source != nil && len(found) == 1 && found[0].Head == head && found[0].Revision >= b.Source.GetRevision():
		return found[0], nil
	}
	return replica.State{}, fmt.Errorf("range %d: %w", b.Desc.ID, errCopyChanged)
}

// Prepare applies the rest of each source's log, durably. The caller must have made sure
// that no other replica of those ranges will commit anything.
func (s *Store) Prepare(ctx context.Context, all []Rebuilding) error {
	if err := s.cfg.Engine.CheckRoomToFlush(); err != nil {
		return err
	}
	var divided []replica.State
	err := s.onLoop(ctx, func(done func(error)) {
		for i := range all {
			if err := s.prepare(&all[i]); err != nil {
				done(err)
				return
			}
		}
		divided = s.doubtedBeyond(all)
		s.applier.afterAll(func() { done(nil) })
	})
	if err != nil {
		return err
	}
	for _, st := range divided {
		if err := s.keepHistory(st, st.Desc.Span, ofAnotherHistory); err != nil {
			return err
		}
	}
	return s.cfg.Engine.Flush()
}

// doubtedBeyond returns the doubted sources that have more keys than a range that is rebuilt from them. Those
// keys become a remnant, which carries no doubt, and may be replaced by another history's.
func (s *Store) doubtedBeyond(all []Rebuilding) (states []replica.State) {
	for _, b := range all {
		for _, e := range s.index.current.overlapping(b.Desc) {
			listed := slices.ContainsFunc(states, func(st replica.State) bool { return st.Desc.ID == e.desc.ID })
			if e.replica.doubted() && !b.Desc.Span.Covers(e.desc.Span) && !listed {
				states = append(states, e.replica.state)
			}
		}
	}
	return states
}

func (s *Store) prepare(b *Rebuilding) error {
	if b.Term != 0 && b.Desc.RecoveryEpoch() == 0 && s.cfg.Version.Allows(version.RecoveryEpochs) {
		return fmt.Errorf("range %d would start no recovery epoch, so nothing would stop its older replicas: use the recover command of release %s", b.Desc.ID, version.Release)
	}
	for _, e := range slices.Clone(s.index.current.overlapping(b.Desc)) {
		if r := e.replica; b.Source != nil && e.desc.Generation < b.Desc.Generation && !r.door.grant.Load().valid(s.now) && r.applyLog() {
			r.enqueue(task{})
		}
	}
	if _, err := s.copyOf(b); err != nil {
		return err
	}
	s.applier.forceStops(b.Desc)
	if b.Source == nil {
		s.edit(b.Desc, func(w *state.Writer) { w.Clear(b.Desc.Space, b.Desc.Span) })
	}
	if b.Seed != nil {
		s.edit(b.Desc, b.Seed)
	}
	return nil
}

// Rebuild creates the node's replica of a new range from a copy in source, which may be s
// itself, and must have been prepared. A crash leaves either the copy or the new replica.
func (s *Store) Rebuild(ctx context.Context, source *Store, b Rebuilding) error {
	self, member := b.Desc.On(s.cfg.Node)
	if !member {
		return fmt.Errorf("range %d would have no replica on node %d", b.Desc.ID, s.cfg.Node)
	}
	snap, err := source.pinCopy(ctx, &b, self.ID)
	if err != nil {
		return err
	}
	defer snap.Close()
	staged := s.cfg.Engine.Assemble(snap.State, self.ID)
	staged.Urgent = true
	var listed []keys.Span
	if b.Source == nil {
		listed = append(listed, b.Desc.Span) // The range starts empty, whatever the engine has lost there.
	}
	for _, damaged := range b.Source.GetDamaged() {
		listed = append(listed, keys.Span{Start: damaged.GetStart(), End: damaged.GetEnd()})
	}
	leftOut, err := staged.Rescue(snap, listed, b.Spares, s.Now(), ctx.Err)
	if err != nil {
		staged.Discard()
		if errors.Is(err, state.ErrCorrupt) {
			source.ReportDamage(b.Desc.Space, b.Desc.Span, err) // So that the next plan knows.
		}
		return err
	}
	if b.Source == nil {
		leftOut = []keys.Span{b.Desc.Span}
	}
	// The cluster's own records are made again from the nodes' caches.
	if !b.Desc.System() && (b.MarkLost || s.cfg.Version.Allows(version.LostKeys)) {
		staged.MarkLost(leftOut)
	}
	return s.onLoop(ctx, func(done func(error)) { s.track(&incoming{Incoming: staged, done: done}).install() })
}

// pinCopy returns a prepared copy as the new range would have it. The caller closes it.
func (s *Store) pinCopy(ctx context.Context, b *Rebuilding, to ranges.ReplicaID) (snap *state.Snapshot, _ error) {
	// The loop always answers at once, and a view that nobody waited for would never be closed.
	err := s.onLoop(context.WithoutCancel(ctx), func(done func(error)) {
		st, err := s.copyOf(b)
		if err == nil {
			snap = s.cfg.Engine.Snapshot(b.restart(st), to)
		}
		done(err)
	})
	return snap, err
}

// restart returns the state in which the range starts, given that of its source.
func (b *Rebuilding) restart(st replica.State) replica.State {
	st.Roll = st.Roll.Carry(st.Desc, b.Desc)
	st.Desc, st.Applied = b.Desc, replica.Position{Index: st.Applied.Index + 1, Term: b.Term}
	st.Head, st.Born, st.Revision, st.Format1 = st.Applied, replica.Position{}, b.Revision, false
	// Only the term is also above an earlier recovery that the source has missed.
	st.Lease = lease.Lease{Sequence: max(st.Lease.Sequence+sequenceLeap, lease.Sequence(b.Term)), Released: true}
	st.Lost = st.Lost.Within(b.Desc.Span)
	st.Unmeasured = true // It may have only a part of its source's keys.
	return st
}
