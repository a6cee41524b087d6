package rebuild

import (
	"context"
	"maps"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// Inventory is what a store could give to a recovery.
type Inventory struct {
	Copies     []*api.RangeCopy
	Tombstones map[ranges.ID]ranges.ReplicaID
	// LogStarts has the Base of each log that has no replica.
	LogStarts map[uint64]uint64
	// Unproved means that the directory is a copy, which takes no part yet.
	Unproved bool
	// Confirmed means that an operator has vouched for the disk.
	Confirmed bool
	// Epoch is the highest recovery epoch that is known for any key.
	Epoch ranges.RecoveryEpoch
	// HeardMillisAgo has the age of the last frame from each peer that has sent one.
	HeardMillisAgo map[uint32]int64
}

// Inventory describes every replica and remnant, over a few turns of the loop. It changes nothing.
func (s *Service) Inventory(ctx context.Context) (Inventory, error) {
	var all Inventory
	for some := range slices.Chunk(s.replicas.Published(), replicas.ReportsPerTurn) {
		err := s.loop.OnLoop(ctx, func(done func(error)) {
			for _, e := range some {
				if !e.Replica.Closed {
					all.Copies = append(all.Copies, s.Copies(e.Replica)...)
				}
			}
			done(nil)
		})
		if err != nil {
			return Inventory{}, err
		}
	}
	err := s.loop.OnLoop(ctx, func(done func(error)) {
		all.Copies = append(all.Copies, s.lifecycle.RemnantCopies()...)
		all.Tombstones, all.LogStarts = maps.Clone(s.lifecycle.Tombstones), s.lifecycle.LeftoverLogStarts()
		all.Unproved = s.loop.Copied && !s.peers.Self.Vetted
		all.Confirmed = s.peers.Claims.Own.Confirmed
		all.HeardMillisAgo = s.peers.Links.HeardMillisAgo(s.loop.Now.Mono)
		for _, known := range s.lifecycle.KnownEpochs() {
			all.Epoch = max(all.Epoch, known.Epoch)
		}
		done(nil)
	})
	if err != nil {
		return Inventory{}, err
	}
	return all, nil
}

// Copies describes a replica, and each half that its log would split off. It runs on the loop.
func (s *Service) Copies(r *replicas.Replica) (copies []*api.RangeCopy) {
	o, applied := r.Outlook(), r.State.Desc.Proto()
	for _, st := range append(o.Born, o.State) {
		held := s.lifecycle.DescribeCopy(&st, st.Desc.Span)
		held.Applied, held.UnappliedWrites, held.Serving = applied, o.Writes, r.Serving()
		held.AppliedIndex, held.ProvedCurrent = r.State.Applied.Index, r.ProvedCurrent()
		if st.Desc.ID == r.State.Desc.ID {
			held.Last, held.HeardUnixMilli = lifecycle.PositionProto(o.Final.Applied), o.Final.ExtendedAt().UnixMilli()
			held.UnprovedVoters, held.SealInDoubt = r.UnprovedVoters(), r.SealInDoubt()
		}
		if r.Damaged() {
			stranded, mended := repair.DamageOf(r)
			held.Stranded = stranded
			if len(held.Damaged) == 0 && !held.LostRequestIds && !mended {
				held.Damaged = []*api.KeySpan{held.Span} // Only a read can find which values are bad.
			}
		}
		copies = append(copies, held)
	}
	return copies
}
