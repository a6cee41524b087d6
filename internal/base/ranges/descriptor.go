// Package ranges describes a range: its keys, and the replicas that keep them.
// A Descriptor never changes once made, so any goroutine may keep one.
package ranges

import (
	"slices"
	"unique"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/prefetch"
)

type (
	// ID names a range. Zero is no range.
	ID uint64
	// NodeID names one data directory for as long as it keeps what it has
	// acknowledged. Zero is no node.
	NodeID uint32
	// ReplicaID names a replica within its range, and is never reused there.
	// Zero is no replica.
	ReplicaID uint32
	// ProcessID names one start of a node. A later start has a higher one.
	ProcessID uint64
)

// Replica is one member of a range.
type Replica struct {
	ID     ReplicaID
	Node   NodeID
	Region string
	Role   api.Role
}

// Votes reports whether r votes in either half of its configuration.
func (r Replica) Votes() bool { return r.Role != api.Role_ROLE_LEARNER }

// Descriptor is a range's bounds and membership. The copy in the range's own
// replicated state is the truth, and every other copy is a hint.
type Descriptor struct {
	ID    ID
	Space api.Space
	Span  keys.Span
	// Generation rises with each split, merge and membership change, and both halves
	// of a split take the new one. So it orders any two descriptors that overlap.
	Generation uint64
	// Replicas has at most one replica for each node.
	Replicas []Replica
	// NextReplica is above every replica ID that the range has ever had.
	NextReplica ReplicaID
	// Recoveries lists the latest overrides in the history of these keys, newest first.
	Recoveries []Recovery
	// Merged is the generation of the latest merge in the history of these keys, or zero.
	Merged uint64
	// EndSince is the generation of the split that made the range's end, if the keys had been merged before that.
	// Any range that started there earlier is of a lower one.
	EndSince uint64
	// Provisional means that the range was split off for size or load, so that the allocator may merge it again.
	Provisional bool
	// Sealed means that the range has stopped for good, and waits to be merged into the one before it.
	Sealed bool
}

// System reports whether the range holds the cluster's own records.
func (d *Descriptor) System() bool { return d.Space == api.Space_SPACE_SYSTEM }

// Prefetch fetches the descriptor, and then its members and bounds.
func (d *Descriptor) Prefetch(depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Value(d)
	case 1:
		prefetch.Slice(d.Replicas)
		prefetch.Slice(d.Span.Start)
		prefetch.Slice(d.Span.End)
	}
}

// Replica returns the member with the given ID.
func (d *Descriptor) Replica(id ReplicaID) (Replica, bool) {
	for i := range d.Replicas {
		if d.Replicas[i].ID == id {
			return d.Replicas[i], true
		}
	}
	return Replica{}, false
}

// On returns the member on the given node.
func (d *Descriptor) On(node NodeID) (Replica, bool) {
	for i := range d.Replicas {
		if d.Replicas[i].Node == node {
			return d.Replicas[i], true
		}
	}
	return Replica{}, false
}

// Removed reports whether d proves that the replica has left the range for good.
func (d *Descriptor) Removed(id ReplicaID) bool {
	_, member := d.Replica(id)
	return !member && id < d.NextReplica
}

// Joint reports whether the range is between two sets of voters.
func (d *Descriptor) Joint() bool {
	return slices.ContainsFunc(d.Replicas, func(r Replica) bool {
		return r.Role == api.Role_ROLE_INCOMING || r.Role == api.Role_ROLE_OUTGOING
	})
}

// Majority reports whether the voters for which counts is true are a majority,
// of each half if the configuration is joint.
func (d *Descriptor) Majority(counts func(Replica) bool) bool {
	var oldMargin, newMargin int
	for _, r := range d.Replicas {
		if !r.Votes() {
			continue
		}
		vote := -1
		if counts(r) {
			vote = 1
		}
		if r.Role != api.Role_ROLE_INCOMING {
			oldMargin += vote
		}
		if r.Role != api.Role_ROLE_OUTGOING {
			newMargin += vote
		}
	}
	return oldMargin > 0 && newMargin > 0
}

// Proto returns d as it is sent and stored. The two share their keys.
func (d *Descriptor) Proto() *api.Range {
	p := &api.Range{
		Id: uint64(d.ID), Space: d.Space, Start: d.Span.Start, End: d.Span.End,
		Generation: d.Generation, NextReplicaId: uint32(d.NextReplica),
		Replicas: make([]*api.Replica, len(d.Replicas)), Recoveries: recoveriesProto(d.Recoveries),
		Merged: d.Merged, EndSince: d.EndSince, Provisional: d.Provisional, Sealed: d.Sealed,
	}
	for i, r := range d.Replicas {
		p.Replicas[i] = &api.Replica{Id: uint32(r.ID), NodeId: uint32(r.Node), Region: r.Region, Role: r.Role}
	}
	return p
}

// packed has room for the usual members and bounds beside their descriptor. A node looks at thousands of
// descriptors in turn, and each allocation of one would be on a page of its own.
type packed struct {
	Descriptor
	replicas [5]Replica
	keys     [64]byte
}

// FromProto is the inverse of Proto. The result shares no memory with p.
func FromProto(p *api.Range) *Descriptor {
	room := &packed{Descriptor: Descriptor{
		ID: ID(p.GetId()), Space: p.GetSpace(), Generation: p.GetGeneration(), NextReplica: ReplicaID(p.GetNextReplicaId()),
		Recoveries: recoveriesFromProto(p.GetRecoveries()),
		Merged:     p.GetMerged(), EndSince: p.GetEndSince(), Provisional: p.GetProvisional(), Sealed: p.GetSealed(),
	}}
	d, free := &room.Descriptor, room.keys[:0]
	clone := func(key []byte) []byte {
		if len(key) == 0 || len(key) > cap(free) {
			return slices.Clone(key)
		}
		key = append(free, key...)
		free = key[len(key):]
		return slices.Clip(key)
	}
	count := len(p.GetReplicas())
	d.Span, d.Replicas = keys.Span{Start: clone(p.GetStart()), End: clone(p.GetEnd())}, slices.Grow(room.replicas[:0], count)[:count:count]
	for i, r := range p.GetReplicas() {
		d.Replicas[i] = Replica{
			ID: ReplicaID(r.GetId()), Node: NodeID(r.GetNodeId()),
			Region: unique.Make(r.GetRegion()).Value(), Role: r.GetRole(),
		}
	}
	return d
}
