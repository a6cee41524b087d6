package store

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// loanPatience is how long a stop waits after the last time that it, or any peer's, has moved. It leaves
// a peer time to apply its log. One that runs release 0.2 never answers.
const loanPatience = 30 * time.Second

// borrower tries to get one stop going again, with records from the range's other replicas.
//
// Only a replica that has stopped no later can lend, so the furthest can borrow from all the rest. It finishes
// the log, and then has every key that the log has changed. It leads, salvages the rest of its damage from
// the others, and refills them.
type borrower struct {
	*stop
	store *Store
	// movedAt is when this stop, or a peer's, was last seen at a new entry.
	movedAt, askedAt clock.Mono
	// standings has each peer's latest, and offers the pieces that they have given since askedAt.
	standings map[ranges.ReplicaID]uint64
	offers    map[ranges.ReplicaID]state.Piece
}

// borrowers has one for each of the applier's stops, as of its last commit. The loop owns it.
type borrowers struct {
	all []*borrower
}

// holdBack reports whether any tasks of the range are waiting behind a stop.
func (bs *borrowers) holdBack(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(bs.all, func(b *borrower) bool { return b.overlaps(desc) })
}

// follow runs after each commit, before anybody learns that its tasks are finished. So a replica
// whose tasks were held is known to be damaged before it could serve.
func (bs *borrowers) follow(s *Store, stops []*stop) {
	was := bs.all
	bs.all = nil
	for _, p := range stops {
		i := slices.IndexFunc(was, func(b *borrower) bool { return b.desc.ID == p.desc.ID && b.index == p.index })
		b := &borrower{store: s, movedAt: s.now.Mono}
		if i >= 0 {
			b = was[i]
		} else {
			b.standings = map[ranges.ReplicaID]uint64{}
			s.reportDamage(p.desc.Space, p.desc.Span, p.why)
		}
		b.stop, bs.all = p, append(bs.all, b)
	}
}

// onStops has the apply worker call use, once it has taken every earlier task for desc's keys.
func (a *applier) onStops(desc *ranges.Descriptor, use func(*taskWriter) error) ticket {
	return a.add(task{state: replica.State{Desc: desc}, onStops: use})
}

// forceStops ends the stops that hold back tasks for desc's keys.
func (a *applier) forceStops(desc *ranges.Descriptor) {
	a.add(task{state: replica.State{Desc: desc}})
}

func (b *borrower) then(step func(*taskWriter, *stop) error) {
	p := b.stop
	b.store.applier.onStops(p.desc, func(w *taskWriter) error { return step(w, p) })
}

// peers returns the range's other replicas that can be heard, and whether that is all of them.
func (b *borrower) peers(r *localReplica) (heard []ranges.Replica, all bool) {
	heard = slices.DeleteFunc(slices.Clone(r.state.Desc.Replicas), func(member ranges.Replica) bool {
		return member.ID == r.self || !b.store.reaches(member.Node)
	})
	return heard, len(heard) == len(r.state.Desc.Replicas)-1
}

// tend runs on each beat.
func (b *borrower) tend() {
	s, r := b.store, b.store.replicas[b.desc.ID]
	if r == nil || !r.damaged() || b.askedAt != 0 && s.now.Mono.Sub(b.askedAt) < askAgainAfter {
		return
	}
	b.takeOffers()
	b.askedAt, b.offers = s.now.Mono, map[ranges.ReplicaID]state.Piece{}
	peers, all := b.peers(r)
	switch overdue := s.now.Mono.Sub(b.movedAt) > loanPatience; {
	case overdue && all:
		// Nobody can lend. A salvage may still find each key on a replica whose damage has spared it.
		b.then((*taskWriter).force)
		return
	case overdue && !r.upkeep.damage.stranded:
		r.upkeep.damage.stranded = true
		s.cfg.Logger.Error("a range cannot be repaired for now, and keeps its data: bring back its other replicas, or recover it", "range", b.desc.ID, "error", b.why)
	case b.why.Need.From == nil:
		b.then((*taskWriter).resume) // By now the engine may know what the damage covers.
	}
	request := wire.Append(wire.Append(nil, r.state.Applied.Term), b.index)
	for _, bound := range [][]byte{b.desc.Span.Start, b.desc.Span.End, b.why.Need.From, b.why.Need.To} {
		request = wire.AppendBytes(request, bound)
	}
	for _, member := range peers {
		r.correspondent(member).send(askLoanTopic, r.state.Applied.Index, request)
	}
}

// takeOffers borrows what the peers have offered, if there is anything on which they agree.
func (b *borrower) takeOffers() {
	if piece, ok := state.ChoosePiece(slices.Collect(maps.Values(b.offers))); ok {
		b.then(func(w *taskWriter, p *stop) error { return w.borrow(p, piece) })
	}
	clear(b.offers)
}

// hearAskLoan answers a borrower with this replica's standing, and with what it can lend. The standing changes
// whenever a stop for those keys moves, and is zero if there is none.
func (r *localReplica) hearAskLoan(a *aside) {
	s, through := r.store, replica.Position{Index: a.index}
	var index uint64
	wire.Read(&a.body, &through.Term)
	wire.Read(&a.body, &index)
	field := func() []byte { return bytes.Clone(a.body.Bytes()) }
	asked := &ranges.Descriptor{ID: r.state.Desc.ID, Space: r.state.Desc.Space, Span: keys.Span{Start: field(), End: field()}}
	need := state.Need{From: field(), To: field()}
	if a.malformed() || s.repairs.pieceReads == maxPieceReads || !r.group.CommitThrough(through) {
		return
	}
	// It must hold every entry before the borrower's, to know what those can change.
	if s.host.Process(); r.closed || r.state.Applied.Index < max(through.Index, index) {
		return
	}
	var standing uint64
	var piece state.Piece
	mayYetStop := r.hasUnapplied(func(kind replica.Kind) bool { return kind == replica.Request })
	s.repairs.pieceReads++
	s.applier.after(s.applier.onStops(asked, func(w *taskWriter) (err error) {
		for _, p := range w.stops {
			if p.overlaps(asked) {
				standing += p.index
			}
		}
		if p := w.stopIn(asked); p != nil && p.index <= index && p.desc.Span.Covers(asked.Span) {
			piece, err = w.lend(p, asked, need, index)
		}
		return err
	}), func() {
		s.repairs.pieceReads--
		if standing != 0 || !mayYetStop {
			a.sender.send(loanTopic, index, append(wire.Append(nil, standing), piece.Encode()...))
		}
	})
}

// lendToSalvage answers a peer that has finished the log and wants the keys from the given one on. It gives
// no answer if the stop has ended meanwhile, and is then asked again.
func (bs *borrowers) lendToSalvage(r *localReplica, from []byte, reply func(state.Piece)) {
	s, desc := r.store, r.state.Desc
	var piece state.Piece
	var lender *stop
	s.repairs.pieceReads++
	s.applier.after(s.applier.onStops(desc, func(w *taskWriter) (err error) {
		if lender = w.stopIn(desc); lender != nil {
			piece, err = w.lend(lender, desc, state.KeysFrom(desc, from), math.MaxUint64)
		}
		return err
	}), func() {
		s.repairs.pieceReads--
		for _, b := range bs.all {
			if b.stop == lender && !piece.Empty() {
				b.movedAt = s.now.Mono // A long salvage must not outlast its lenders' patience.
			}
		}
		if lender != nil {
			reply(piece)
		}
	})
}

// hasUnapplied reports whether the replica's log has an entry of a chosen kind that it has yet to apply.
func (r *localReplica) hasUnapplied(chosen func(replica.Kind) bool) (some bool) {
	r.group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
		some = chosen(c.Kind)
		return !some
	})
	return some
}

// hearLoan takes a peer's answer to a borrower of r's.
func (bs *borrowers) hearLoan(r *localReplica, a *aside) {
	var standing uint64
	wire.Read(&a.body, &standing)
	piece := state.DecodePiece(&a.body)
	i := slices.IndexFunc(bs.all, func(b *borrower) bool { return b.desc.ID == r.state.Desc.ID && b.index == a.index })
	if a.malformed() || i < 0 || bs.all[i].offers == nil {
		return
	}
	b := bs.all[i]
	if standing == 0 {
		// That replica has finished the log, so it must lead. This one can still lend to its salvage.
		// But while this one may have entries that the other lacks, the other may be unable to win.
		if !r.hasUnapplied(func(replica.Kind) bool { return true }) {
			if r.keeping.restraint = b.store.now.Mono.Add(salvageTurn); r.tenure != nil {
				r.resign()
			}
		}
		return
	}
	if b.standings[a.from()] != standing {
		b.standings[a.from()], b.movedAt = standing, b.store.now.Mono
	}
	if piece.Empty() || bytes.Equal(piece.From, b.why.Need.From) {
		b.offers[a.from()] = piece
	}
	if peers, _ := b.peers(r); len(b.offers) >= len(peers) {
		b.takeOffers()
	}
}
