package rebuild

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
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// Service is a store's part in an operator's recovery. Its methods are safe from any goroutine but the loop's, and wait for the loop.
type Service struct {
	loop      *loop.Loop
	peers     *peer.Set
	applier   *apply.Applier
	replicas  *replicas.Set
	lifecycle *lifecycle.Service
	repairer  *repair.Service
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, peers *peer.Set, applier *apply.Applier, set *replicas.Set, life *lifecycle.Service, repairer *repair.Service) *Service {
	return &Service{loop: l, peers: peers, applier: applier, replicas: set, lifecycle: life, repairer: repairer}
}

// sequenceLeap passes the leases that the lost replicas can have given out.
const sequenceLeap = 1 << 20

var errCopyChanged = errors.New("the copy has changed since it was chosen")

// Bar makes the node take each of the given nodes for an old disk, for ever: it ignores
// them, and they give up their IDs when they hear so. That is durable when Bar returns.
func (s *Service) Bar(ctx context.Context, nodes []ranges.NodeID) error {
	return s.loop.OnLoop(ctx, func(done func(error)) {
		if slices.Contains(nodes, s.loop.Node) {
			done(fmt.Errorf("node %d is running, so it is not lost", s.loop.Node))
			return
		}
		for _, node := range nodes {
			s.loop.Log.SetHighWater(node, ranges.Barred)
		}
		// A write may be under way, and high-water marks are saved with the one after.
		saved := s.loop.Log.Position() + 2
		var await func()
		await = func() {
			if s.loop.Log.Position() >= saved {
				done(nil)
			} else {
				s.loop.Host.WhenSynced(await)
			}
		}
		await()
	})
}

// Range is one range that starts afresh from a copy of its keys.
type Range struct {
	// Desc is the new descriptor.
	Desc *ranges.Descriptor
	// Source is as Inventory described it, or nil if the range starts empty.
	Source *api.RangeCopy
	// Term and Revision are where the range begins. They must be above all that its keys can have had.
	Term     uint64
	Revision int64
	// Books, if set, are terms that the range must keep from its first write, whatever its source had.
	Books *api.BooksTerms
	// Seed, if set, writes over the copy. It must be safe to repeat.
	Seed func(*state.Writer)
	// Spares stand in for what the copy has lost. What Seed writes there is left out with the damage.
	Spares state.Spares
}

// copyOf returns the state of the local keys that a range would be rebuilt from.
func (s *Service) copyOf(b *Range) (replica.State, error) {
	var found []replica.State
	for _, e := range s.replicas.Overlapping(b.Desc) {
		if e.Desc.Span.Covers(b.Desc.Span) {
			found = append(found, e.Replica.State)
		}
	}
	for _, m := range s.lifecycle.Leftovers.Remnants {
		if lifecycle.RemnantOverlaps(&m, b.Desc) && m.Span.Covers(b.Desc.Span) {
			found = append(found, m.State)
		}
	}
	head := replica.Position{Index: b.Source.GetHead().GetIndex(), Term: b.Source.GetHead().GetTerm()}
	switch {
	case s.lifecycle.InstallingOver(b.Desc):
	case b.Source == nil && !s.lifecycle.Owns(b.Desc):
		return replica.State{}, nil
	case b.Source != nil && len(found) == 1 && found[0].Head == head && found[0].Revision >= b.Source.GetRevision():
		return found[0], nil
	}
	return replica.State{}, fmt.Errorf("range %d: %w", b.Desc.ID, errCopyChanged)
}

// Prepare applies the rest of each source's log, durably. The caller must have made sure
// that no other replica of those ranges will commit anything.
func (s *Service) Prepare(ctx context.Context, all []Range) error {
	if err := s.loop.Engine.CheckRoomToFlush(); err != nil {
		return err
	}
	err := s.loop.OnLoop(ctx, func(done func(error)) {
		for i := range all {
			if err := s.prepare(&all[i]); err != nil {
				done(err)
				return
			}
		}
		s.applier.AfterAll(func() { done(nil) })
	})
	if err != nil {
		return err
	}
	return s.loop.Engine.Flush()
}

func (s *Service) prepare(b *Range) error {
	if b.Term != 0 && b.Desc.RecoveryEpoch() == 0 {
		return fmt.Errorf("range %d would start no recovery epoch, so nothing would stop its older replicas: use the recover command of release %s", b.Desc.ID, version.Release)
	}
	for _, e := range slices.Clone(s.replicas.Overlapping(b.Desc)) {
		if r := e.Replica; b.Source != nil && e.Desc.Generation < b.Desc.Generation && !r.Serving() && r.ApplyLog() {
			r.Enqueue(apply.Task{})
		}
	}
	if _, err := s.copyOf(b); err != nil {
		return err
	}
	s.applier.ForceStops(b.Desc)
	if b.Source == nil {
		s.applier.Edit(b.Desc, func(w *state.Writer) { w.Clear(b.Desc.Space, b.Desc.Span) })
	}
	if b.Seed != nil {
		s.applier.Edit(b.Desc, b.Seed)
	}
	return nil
}

// Rebuild creates the node's replica of a new range from a copy in source, which may be s
// itself, and must have been prepared. A crash leaves either the copy or the new replica.
func (s *Service) Rebuild(ctx context.Context, source *Service, b Range) error {
	self, member := b.Desc.On(s.loop.Node)
	if !member {
		return fmt.Errorf("range %d would have no replica on node %d", b.Desc.ID, s.loop.Node)
	}
	snap, err := source.pinCopy(ctx, &b, self.ID)
	if err != nil {
		return err
	}
	defer snap.Close()
	staged := s.loop.Engine.Assemble(snap.State, self.ID)
	staged.Urgent = true
	var listed []keys.Span
	if b.Source == nil {
		listed = append(listed, b.Desc.Span) // The range starts empty, whatever the engine has lost there.
	}
	for _, damaged := range b.Source.GetDamaged() {
		listed = append(listed, keys.Span{Start: damaged.GetStart(), End: damaged.GetEnd()})
	}
	leftOut, err := staged.Rescue(snap, listed, b.Spares, s.peers.Now(), ctx.Err)
	if err != nil {
		staged.Discard()
		if errors.Is(err, state.ErrCorrupt) {
			source.repairer.ReportDamage(b.Desc.Space, b.Desc.Span, err) // So that the next plan knows.
		}
		return err
	}
	if b.Source == nil {
		leftOut = []keys.Span{b.Desc.Span}
	}
	if b.Source == nil && !b.Desc.System() {
		// It cannot know what became of earlier writes. A backup that brings the keys back says how far ahead its own IDs were dated.
		staged.State.Mark = s.peers.Now()
	}
	// The cluster's own records are made again from the nodes' caches.
	if !b.Desc.System() && len(b.Spares.Keys) == 0 {
		staged.MarkLost(leftOut)
	}
	return s.loop.OnLoop(ctx, func(done func(error)) {
		s.lifecycle.TrackCopy(staged, done).StartInstall()
	})
}

// pinCopy returns a prepared copy as the new range would have it. The caller closes it.
func (s *Service) pinCopy(ctx context.Context, b *Range, to ranges.ReplicaID) (snap *state.Snapshot, _ error) {
	// The loop always answers at once, and a view that nobody waited for would never be closed.
	err := s.loop.OnLoop(context.WithoutCancel(ctx), func(done func(error)) {
		st, err := s.copyOf(b)
		if err == nil {
			snap = s.loop.Engine.Snapshot(b.restart(st), to)
		}
		done(err)
	})
	return snap, err
}

// restart returns the state in which the range starts, given that of its source.
func (b *Range) restart(st replica.State) replica.State {
	st.Roll = st.Roll.Carry(st.Desc, b.Desc)
	st.Desc, st.Applied = b.Desc, replica.Position{Index: st.Applied.Index + 1, Term: b.Term}
	st.Head, st.Born, st.Revision, st.Format1 = st.Applied, replica.Position{}, b.Revision, false
	// Only the term is also above an earlier recovery that the source has missed.
	st.Lease = lease.Lease{Sequence: max(st.Lease.Sequence+sequenceLeap, lease.Sequence(b.Term)), Released: true}
	st.Lost = st.Lost.Within(b.Desc.Span)
	if b.Books != nil {
		st.Books = st.Books.With(b.Books)
	}
	st.Unmeasured = true // It may have only a part of its source's keys.
	return st
}

// KeepCopy saves one of the copies in old, a store of old files, in this store's directory.
func (s *Service) KeepCopy(ctx context.Context, old *Service, held *api.RangeCopy) error {
	b := Range{Desc: ranges.FromProto(held.GetRange()), Source: held}
	b.Desc.Span = keys.Span{Start: held.GetSpan().GetStart(), End: held.GetSpan().GetEnd()}
	b.Desc.Generation++ // Only an earlier replica than the descriptor's applies its log.
	if err := old.Prepare(ctx, []Range{b}); err != nil {
		return err
	}
	var st replica.State
	err := old.loop.OnLoop(context.WithoutCancel(ctx), func(done func(error)) {
		var err error
		st, err = old.copyOf(&b)
		done(err)
	})
	if err != nil {
		return err
	}
	return s.lifecycle.KeepHistory(old.loop.Engine, lifecycle.Keep{Remnant: state.Remnant{State: st, Span: b.Desc.Span}, Why: lifecycle.OfAnOlderEpoch})
}
