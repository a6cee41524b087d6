package repair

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
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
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
	// overtaken means that the last salvage learned of a later write. The next starts whether or not the replica leads.
	overtaken bool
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
func (s *Service) ReportDamage(space api.Space, span keys.Span, cause error) {
	s.loop.Post(func() { s.reportDamage(space, span, cause) }, nil)
}

func (s *Service) reportDamage(space api.Space, span keys.Span, cause error) {
	note := func() {
		for _, e := range s.replicas.All() {
			if e.Desc.Space == space && e.Desc.Span.Overlaps(span) {
				Of(e.Replica).noteDamage(span, cause)
			}
		}
	}
	note()
	if errors.Is(cause, ErrUntrusted) {
		s.unnoted++
		s.loop.Work(loop.ChoreLane, func() error { return s.loop.Engine.Condemn(space, span) }, func() {
			s.unnoted--
			note() // A refill that finished first has left the engine's note standing.
		})
	}
}

// condemn follows a comparison at the given entry, in which the replica was the odd one out.
func (r *Upkeep) condemn(index uint64) {
	desc := r.State.Desc
	r.service.reportDamage(desc.Space, desc.Span, fmt.Errorf("%w: at entry %d it differed from %d voters that agreed", ErrUntrusted, index, agreementToRepair))
}

// noteReadError takes the outcome of reading the replica's data, which may be nil. Only the
// engine can tell whose keys a bad block holds, so that kind is left for it to report.
func (r *Upkeep) noteReadError(err error) {
	if errors.Is(err, state.ErrCorrupt) && !r.Closed {
		r.noteDamage(r.State.Desc.Span, err)
	}
}

// Damaged reports whether the replica waits to be refilled.
func (r *Upkeep) Damaged() bool { return r.damage != nil }

// noteDamage stops the replica from serving. It saves nothing.
func (r *Upkeep) noteDamage(span keys.Span, cause error) {
	if r.Damaged() {
		return
	}
	s := r.service
	s.loop.Logger.Error("a replica is damaged, and will be refilled from its peers", "range", r.State.Desc.ID, "span", span, "error", cause)
	s.loop.Counters.DamageFound++
	r.MarkDamaged()
	if r.Leadership() != nil {
		// A sole voter cannot step down, so the lease is dropped first.
		r.Leadership().SetPhase(keeper.Vacant)
		r.Resign()
	}
}

// MarkDamaged has the replica wait to be refilled.
func (r *Upkeep) MarkDamaged() {
	r.damage = new(damage)
	r.service.damaged = append(r.service.damaged, r)
	r.Poke()
}

// tendDamaged runs on each tick.
func (s *Service) tendDamaged() {
	s.damaged = slices.DeleteFunc(s.damaged, func(r *Upkeep) bool { return r.Closed })
	for _, b := range s.Borrowers.all {
		b.tend()
	}
	for _, r := range s.damaged {
		d, leader := r.damage, r.Leader()
		if r.Leadership() == nil && leader.ID != 0 && (leader.ID != d.pleadedTo || s.loop.Now.Mono.Sub(d.pleadedAt) >= pleaEvery) {
			d.pleadedTo, d.pleadedAt = leader.ID, s.loop.Now.Mono
			r.Correspondent(leader).Send(peer.DamagedTopic, 0, nil)
		}
		r.tendSalvage()
	}
}

// hearDamaged takes a follower's plea for a refill.
func (r *Upkeep) hearDamaged(id ranges.ReplicaID) {
	if _, member := r.State.Desc.Replica(id); !member || r.Leadership() == nil {
		return
	}
	f := &r.Leadership().Followers
	if f.DamagedUntil == nil {
		f.DamagedUntil = make(map[ranges.ReplicaID]clock.Mono)
	}
	f.DamagedUntil[id] = r.service.loop.Now.Mono.Add(pleaLasts)
	r.WantSnapshot(id)
}

// countDamage returns how many replicas are damaged, and how many of those are stranded.
func (s *Service) countDamage() (damaged, stranded int) {
	for _, r := range s.damaged {
		if !r.Closed {
			damaged++
			if r.damage.stranded {
				stranded++
			}
		}
	}
	return damaged, stranded
}

// DamageOf says what has come of a damaged replica's repair. stranded means that the last salvage found some
// keys on no replica, and mended that a recovery has replaced some of the keys that the engine had lost.
func DamageOf(r *replicas.Replica) (stranded, mended bool) {
	return Of(r).damage.stranded, Of(r).damage.mended
}

// NoteMended follows a recovery's replacing some of a damaged replica's keys.
func NoteMended(r *replicas.Replica) { Of(r).damage.mended = true }
