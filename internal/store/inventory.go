package store

import (
	"context"
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// Inventory is what a store could give to a recovery.
type Inventory struct {
	Copies     []*api.RangeCopy
	Tombstones map[ranges.ID]ranges.ReplicaID
	// LogStarts has the Base of each log that has no replica.
	LogStarts map[uint64]uint64
	// Unproved means that the directory is a copy, which takes no part yet.
	Unproved bool
	// MarksLostKeys means that a range which is rebuilt now would refuse the keys that it lacks.
	MarksLostKeys bool
	// Epoch is the highest recovery epoch that is known for any key, and StartsEpochs says whether the cluster may use them.
	Epoch        ranges.RecoveryEpoch
	StartsEpochs bool
	// HeardMillisAgo has the age of the last frame from each peer that has sent one.
	HeardMillisAgo map[uint32]int64
}

// onLoop has the loop call start, and waits until that or later work calls done.
func (s *Store) onLoop(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	done := func(err error) { result <- err }
	s.inbox.post(func() { start(done) }, func() { done(ErrStopped) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Inventory describes every replica and remnant, over a few turns of the loop. It changes nothing.
func (s *Store) Inventory(ctx context.Context) (Inventory, error) {
	var all Inventory
	for some := range slices.Chunk(*s.index.published.Load(), reportsPerTurn) {
		err := s.onLoop(ctx, func(done func(error)) {
			for _, e := range some {
				if !e.replica.closed {
					all.Copies = append(all.Copies, e.replica.copies()...)
				}
			}
			done(nil)
		})
		if err != nil {
			return Inventory{}, err
		}
	}
	err := s.onLoop(ctx, func(done func(error)) {
		for _, m := range s.leftovers.remnants {
			held := s.describeCopy(&m.State, m.Span)
			held.Applied, held.Remnant, held.Forked = held.Range, true, stopped(&m)
			all.Copies = append(all.Copies, held)
		}
		all.Tombstones, all.LogStarts = maps.Clone(s.tombstones), map[uint64]uint64{}
		all.Unproved = s.cfg.Copied && !s.self.vetted
		all.HeardMillisAgo, all.MarksLostKeys = s.links.heardMillisAgo(s.now.Mono), s.cfg.Version.Allows(version.LostKeys)
		all.StartsEpochs = s.cfg.Version.Allows(version.RecoveryEpochs)
		for _, known := range s.fences.known.All() {
			all.Epoch = max(all.Epoch, known.Epoch)
		}
		for key := range s.leftovers.logs {
			all.LogStarts[uint64(key.Range)] = max(all.LogStarts[uint64(key.Range)], s.logStart(key))
		}
		done(nil)
	})
	if err != nil {
		return Inventory{}, err
	}
	return all, nil
}

func (ls links) heardMillisAgo(now clock.Mono) map[uint32]int64 {
	ages := map[uint32]int64{}
	for _, l := range ls {
		if l.LatestAt != 0 {
			ages[uint32(l.node)] = max(now.Sub(l.LatestAt), 0).Milliseconds()
		}
	}
	return ages
}

// outlook is what a replica would become if its log were all committed.
type outlook struct {
	// state is just after the last entry that changes keys or splits the range, which is
	// as far as anything needs to be applied. final is at the end of the log.
	state, final replica.State
	// born has the right half of each split.
	born   []replica.State
	writes uint32
}

// outlook stops short of an entry that removes the replica, which would delete its keys.
func (r *localReplica) outlook() outlook {
	o := outlook{state: r.state, final: r.state}
	r.group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
		next := o.final
		outcome := next.Apply(e.Position, &c)
		if next.Desc.Removed(r.self) {
			return false
		}
		switch o.final = next; {
		case outcome.Right != nil:
			o.state, o.born = next, append(o.born, *outcome.Right)
		case outcome.Refused == nil && (c.Kind == replica.Write || c.Kind == replica.Request):
			o.state = next
			o.writes++
		}
		return true
	})
	return o
}

// applyLog has the replica apply every write and split in its log, committed or not, and
// reports false if it could not. That breaks Raft's rules, so it is only for a replica
// whose log its range will never use again.
func (r *localReplica) applyLog() bool {
	through := r.outlook().state.Applied
	if r.tenure != nil && r.state.Applied != through {
		r.resign()
	}
	r.group.CommitThrough(through)
	r.store.host.Process()
	return !r.closed && r.state.Applied.Index >= through.Index
}

func (r *localReplica) copies() (copies []*api.RangeCopy) {
	o, applied := r.outlook(), r.state.Desc.Proto()
	for _, st := range append(o.born, o.state) {
		held := r.store.describeCopy(&st, st.Desc.Span)
		held.Applied, held.UnappliedWrites, held.Serving = applied, o.writes, r.door.grant.Load().valid(r.store.now)
		held.AppliedIndex = r.state.Applied.Index
		if st.Desc.ID == r.state.Desc.ID {
			held.Last, held.HeardUnixMilli = positionProto(o.final.Applied), heardAt(&o.final)
			held.UnprovedVoters = r.unprovedVoters()
		}
		if r.damaged() {
			held.Stranded = r.upkeep.damage.stranded
			if len(held.Damaged) == 0 && !held.LostRequestIds && !r.upkeep.damage.mended {
				held.Damaged = []*api.KeySpan{held.Span} // Only a read can find which values are bad.
			}
		}
		copies = append(copies, held)
	}
	return copies
}

func (s *Store) describeCopy(st *replica.State, span keys.Span) *api.RangeCopy {
	held := &api.RangeCopy{
		Range: st.Desc.Proto(), Span: &api.KeySpan{Start: span.Start, End: span.End},
		Last: positionProto(st.Applied), Head: positionProto(st.Head), Revision: st.Revision, HeardUnixMilli: heardAt(st),
		Importing: st.Importing,
	}
	var unreadable []keys.Span
	unreadable, held.LostRequestIds = s.cfg.Engine.LossesIn(st.Desc.Space, span)
	for _, lost := range unreadable {
		held.Damaged = append(held.Damaged, &api.KeySpan{Start: lost.Start, End: lost.End})
	}
	return held
}

// heardAt returns when the lease was last extended, or zero if there has been none.
func heardAt(st *replica.State) int64 {
	if st.Lease.Expires == 0 {
		return 0
	}
	return st.Lease.Expires.Add(-st.Lease.Length).UnixMilli()
}

func positionProto(p replica.Position) *api.LogPosition {
	return &api.LogPosition{Index: p.Index, Term: p.Term}
}
