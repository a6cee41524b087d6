package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	// pleaEvery is how often a damaged replica asks its leader for a refill. The leader
	// takes it for damaged until the refill, or until it has been silent for pleaLasts.
	pleaEvery = time.Second
	pleaLasts = 3 * pleaEvery
)

// ErrUntrusted marks damage that a read would not notice: the span reads without an
// error, but is wrong or incomplete. Such a span is never given to another replica.
var ErrUntrusted = errors.New("the stored data cannot be trusted")

// damage is the state of a replica that waits to be refilled.
//
// Its log and its votes are sound, so it goes on voting and applying. It never acquires
// the lease and sends no snapshot. Its leader refills it. If it must lead itself, because
// no sound replica can, it salvages a copy from the parts that each replica still has.
//
// What is damaged is remembered by the engine, which refuses to read it after a restart too.
type damage struct {
	// pleadedTo is the leader that was last asked for a refill, at pleadedAt.
	pleadedTo ranges.ReplicaID
	pleadedAt clock.Mono
	// salvage is nil unless one is under way. No other starts before salvageAt.
	salvage   *salvage
	salvageAt clock.Mono
	// stranded means that the last salvage found some keys on no replica.
	stranded bool
	// mended means that a recovery has replaced some of the keys that the engine had lost.
	mended bool
}

// ReportDamage says that this node's copy of some keys in span is bad. Every local
// replica that overlaps span stops serving, and is refilled from its peers.
//
// Damage that fails each read, such as a bad block or a value with a wrong checksum,
// may be reported with a wider span than it covers. Any other cause must wrap
// ErrUntrusted. Reporting the same damage again is harmless.
func (s *Store) ReportDamage(space api.Space, span keys.Span, cause error) {
	s.inbox.post(func() { s.reportDamage(space, span, cause) }, nil)
}

func (s *Store) reportDamage(space api.Space, span keys.Span, cause error) {
	note := func() {
		for _, e := range s.index.all() {
			if e.desc.Space == space && e.desc.Span.Overlaps(span) {
				e.replica.noteDamage(span, cause)
			}
		}
	}
	note()
	if errors.Is(cause, ErrUntrusted) {
		s.repairs.unnoted++
		s.work(ChoreLane, func() error { return s.cfg.Engine.NoteLost(space, span) }, func() {
			s.repairs.unnoted--
			note() // A refill that finished first has left the engine's note standing.
		})
	}
}

// condemn follows a comparison at the given entry, in which the replica was the odd one out.
func (r *localReplica) condemn(index uint64) {
	desc := r.state.Desc
	r.store.reportDamage(desc.Space, desc.Span, fmt.Errorf("%w: at entry %d it differed from %d voters that agreed", ErrUntrusted, index, agreementToRepair))
}

// noteReadError takes the outcome of reading the replica's data, which may be nil. Only the
// engine can tell whose keys a bad block holds, so that kind is left for it to report.
func (r *localReplica) noteReadError(err error) {
	if errors.Is(err, state.ErrCorrupt) && !r.closed {
		r.noteDamage(r.state.Desc.Span, err)
	}
}

// damaged reports whether the replica waits to be refilled.
func (r *localReplica) damaged() bool { return r.upkeep.damage != nil }

// noteDamage stops the replica from serving. It saves nothing.
func (r *localReplica) noteDamage(span keys.Span, cause error) {
	if r.damaged() {
		return
	}
	s := r.store
	s.cfg.Logger.Error("a replica is damaged, and will be refilled from its peers", "range", r.state.Desc.ID, "span", span, "error", cause)
	s.counters.DamageFound++
	r.markDamaged()
	if r.tenure != nil {
		// A sole voter cannot step down, so the lease is dropped first.
		r.setPhase(keeper.Vacant)
		r.resign()
	}
}

func (r *localReplica) markDamaged() {
	r.upkeep.damage = new(damage)
	r.store.repairs.damaged = append(r.store.repairs.damaged, r)
	r.poke()
}

// tendDamaged runs on each beat.
func (s *Store) tendDamaged() {
	s.repairs.damaged = slices.DeleteFunc(s.repairs.damaged, func(r *localReplica) bool { return r.closed })
	for _, b := range s.applier.borrowers.all {
		b.tend()
	}
	for _, r := range s.repairs.damaged {
		d, leader := r.upkeep.damage, r.leader()
		if r.tenure == nil && leader.ID != 0 && (leader.ID != d.pleadedTo || s.now.Mono.Sub(d.pleadedAt) >= pleaEvery) {
			d.pleadedTo, d.pleadedAt = leader.ID, s.now.Mono
			r.correspondent(leader).send(damagedTopic, 0, nil)
		}
		r.tendSalvage()
	}
}

// hearDamaged takes a follower's plea for a refill.
func (r *localReplica) hearDamaged(id ranges.ReplicaID) {
	if _, member := r.state.Desc.Replica(id); !member || r.tenure == nil {
		return
	}
	f := &r.tenure.followers
	if f.damagedUntil == nil {
		f.damagedUntil = make(map[ranges.ReplicaID]clock.Mono)
	}
	f.damagedUntil[id] = r.store.now.Mono.Add(pleaLasts)
	r.store.wantSnapshot(r, id)
}

// countDamage returns how many replicas are damaged, and how many of those are stranded.
func (s *Store) countDamage() (damaged, stranded int) {
	for _, r := range s.repairs.damaged {
		if !r.closed {
			damaged++
			if r.upkeep.damage.stranded {
				stranded++
			}
		}
	}
	return damaged, stranded
}
