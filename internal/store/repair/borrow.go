package repair

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

// LoanTimeout is how long every stop of a range must have stood still before a record counts as being on
// no replica. Until then a peer that has refused a loan may be borrowing what it needs to work the record out.
const LoanTimeout = 30 * time.Second

// borrower tries to get one stop going again, with records from the range's other replicas.
//
// Only a replica that has stopped no later can lend, so the furthest can borrow from all the rest. It finishes
// the log, and then has every key that the log has changed. It leads, salvages the rest of its damage from
// the others, and refills them.
type borrower struct {
	*apply.Stop
	service *Service
	// movedAt is when this stop, or a peer's, was last seen at a new entry.
	movedAt, askedAt clock.Mono
	// standings has each peer's latest, and offers the pieces that they have given since askedAt.
	standings map[ranges.ReplicaID]uint64
	offers    map[ranges.ReplicaID]state.Piece
	// refusals has the record that each peer has tried and failed to lend since askedAt.
	refusals map[ranges.ReplicaID][]byte
}

// Borrowers has one for each of the applier's stops, as of its last commit. The loop owns it.
type Borrowers struct {
	all []*borrower
}

// HoldBack reports whether any tasks of the range are waiting behind a stop.
func (bs *Borrowers) HoldBack(desc *ranges.Descriptor) bool {
	return slices.ContainsFunc(bs.all, func(b *borrower) bool { return b.Overlaps(desc) })
}

// FollowStops runs after each commit, before anybody learns that its tasks are finished. So a replica
// whose tasks were held is known to be damaged before it could serve.
func (s *Service) FollowStops(stops []*apply.Stop) {
	bs := &s.Borrowers
	was := bs.all
	bs.all = nil
	for _, p := range stops {
		i := slices.IndexFunc(was, func(b *borrower) bool { return b.Desc.ID == p.Desc.ID && b.Index == p.Index })
		b := &borrower{service: s, movedAt: s.loop.Now.Mono}
		if i >= 0 {
			b = was[i]
		} else {
			b.standings = map[ranges.ReplicaID]uint64{}
			s.reportDamage(p.Desc.Space, p.Desc.Span, p.Why)
		}
		b.Stop, bs.all = p, append(bs.all, b)
	}
}

func (b *borrower) then(step func(*apply.TaskWriter, *apply.Stop) error) {
	p := b.Stop
	b.service.applier.OnStops(p.Desc, func(w *apply.TaskWriter) error { return step(w, p) })
}

// peers returns the range's other replicas that can be heard.
func (b *borrower) peers(r *Upkeep) []ranges.Replica {
	return slices.DeleteFunc(slices.Clone(r.State.Desc.Replicas), func(member ranges.Replica) bool {
		return member.ID == r.Self || !b.service.peers.Reaches(member.Node)
	})
}

// refusedByAll reports whether every other replica has said that it lacks the needed record too. Silence
// is no refusal, and nor is the answer of a replica that is further on, which will refill this one.
func (b *borrower) refusedByAll(r *Upkeep) bool {
	needed := b.Why.Need.From
	return needed != nil && !slices.ContainsFunc(r.State.Desc.Replicas, func(member ranges.Replica) bool {
		return member.ID != r.Self && !bytes.Equal(b.refusals[member.ID], needed)
	})
}

// standAside lets a replica that has finished the log lead. This one can still lend to its salvage.
// But while this one may have entries that the other lacks, the other may be unable to win.
func (b *borrower) standAside(r *Upkeep) {
	if r.hasUnapplied(func(replica.Kind) bool { return true }) {
		return
	}
	if r.Election().StandAside(salvageTurn); r.Leadership() != nil {
		r.Resign()
	}
}

// tend runs on each tick.
func (b *borrower) tend() {
	s, r := b.service, Of(b.service.replicas.Get(b.Desc.ID))
	if r == nil || !r.Damaged() || b.askedAt != 0 && s.loop.Now.Mono.Sub(b.askedAt) < askAgainAfter {
		return
	}
	b.takeOffers()
	refused := b.refusedByAll(r)
	b.askedAt, b.offers, b.refusals = s.loop.Now.Mono, map[ranges.ReplicaID]state.Piece{}, map[ranges.ReplicaID][]byte{}
	peers := b.peers(r)
	overdue := s.loop.Now.Mono.Sub(b.movedAt) > LoanTimeout
	if overdue && slices.ContainsFunc(peers, func(member ranges.Replica) bool { return b.standings[member.ID] == 0 }) {
		b.standAside(r) // Some peer has never answered.
	}
	switch {
	case overdue && refused:
		b.then((*apply.TaskWriter).GiveUpAtStop)
		return
	case overdue && !r.damage.stranded:
		r.damage.stranded = true
		s.loop.Logger.Error("a range cannot be repaired for now, and keeps its data: bring back its other replicas, or recover it", "range", b.Desc.ID, "error", b.Why)
	case b.Why.Need.From == nil:
		b.then((*apply.TaskWriter).Resume) // By now the engine may know what the damage covers.
	}
	request := wire.Append(wire.Append(nil, r.State.Applied.Term), b.Index)
	for _, bound := range [][]byte{b.Desc.Span.Start, b.Desc.Span.End, b.Why.Need.From, b.Why.Need.To} {
		request = wire.AppendBytes(request, bound)
	}
	for _, member := range peers {
		r.Correspondent(member).Send(peer.AskLoanTopic, r.State.Applied.Index, request)
	}
}

// takeOffers borrows what the peers have offered, if there is anything on which they agree.
func (b *borrower) takeOffers() {
	if piece, ok := state.ChoosePiece(slices.Collect(maps.Values(b.offers))); ok {
		b.then(func(w *apply.TaskWriter, p *apply.Stop) error { return w.BorrowAtStop(p, piece) })
	}
	clear(b.offers)
}

// hearAskLoan answers a borrower with this replica's standing, and with what it can lend. The standing changes
// whenever a stop for those keys moves, and is zero if there is none.
func (r *Upkeep) hearAskLoan(a *peer.OutOfBand) {
	s, through := r.service, replica.Position{Index: a.Index}
	var index uint64
	wire.Read(&a.Body, &through.Term)
	wire.Read(&a.Body, &index)
	field := func() []byte { return bytes.Clone(a.Body.Bytes()) }
	asked := &ranges.Descriptor{ID: r.State.Desc.ID, Space: r.State.Desc.Space, Span: keys.Span{Start: field(), End: field()}}
	need := state.Need{From: field(), To: field()}
	if a.Malformed() || s.pieceReads == maxPieceReads || !r.Group.CommitThrough(through) {
		return
	}
	// It must hold every entry before the borrower's, to know what those can change.
	if s.loop.Host.Process(); r.Closed || r.State.Applied.Index < max(through.Index, index) {
		return
	}
	var standing uint64
	var piece state.Piece
	mayYetStop := r.hasUnapplied(func(kind replica.Kind) bool { return kind == replica.Request })
	s.pieceReads++
	s.applier.After(s.applier.OnStops(asked, func(w *apply.TaskWriter) (err error) {
		for _, p := range w.Stops {
			if p.Overlaps(asked) {
				standing += p.Index
			}
		}
		if p := w.StopIn(asked); p != nil && p.Index <= index && p.Desc.Span.Covers(asked.Span) {
			if piece, err = w.LendAtStop(p, asked, need, index); piece.Empty() {
				piece = state.Piece{From: need.From} // A refusal names the record, since it may arrive late.
			}
		}
		return err
	}), func() {
		s.pieceReads--
		if standing != 0 || !mayYetStop {
			a.Sender.Send(peer.LoanTopic, index, append(wire.Append(nil, standing), piece.Encode()...))
		}
	})
}

// lendToSalvage answers a peer that has finished the log and wants the records from the given one on. It gives
// no answer if the stop has ended meanwhile, and is then asked again.
func (bs *Borrowers) lendToSalvage(r *Upkeep, from []byte, reply func(state.Piece)) {
	s, st, desc := r.service, r.State, r.State.Desc
	var piece state.Piece
	var lender *apply.Stop
	s.pieceReads++
	s.applier.After(s.applier.OnStops(desc, func(w *apply.TaskWriter) (err error) {
		if lender = w.StopIn(desc); lender != nil {
			piece, err = w.PieceAtStop(lender, &st, from)
		}
		return err
	}), func() {
		s.pieceReads--
		for _, b := range bs.all {
			if b.Stop == lender && !piece.Empty() {
				b.movedAt = s.loop.Now.Mono // A long salvage is no reason to report the range as stranded.
			}
		}
		if lender != nil {
			reply(piece)
		}
	})
}

// hasUnapplied reports whether the replica's log has an entry of a chosen kind that it has yet to apply.
func (r *Upkeep) hasUnapplied(chosen func(replica.Kind) bool) (some bool) {
	r.Group.Unapplied(func(e consensus.Entry) bool {
		c, _ := replica.DecodeCommand(e.Data) // Apply panics on an entry that cannot be decoded.
		some = chosen(c.Kind)
		return !some
	})
	return some
}

// hearLoan takes a peer's answer to a borrower of r's.
func (bs *Borrowers) hearLoan(r *Upkeep, a *peer.OutOfBand) {
	var standing uint64
	wire.Read(&a.Body, &standing)
	piece := state.DecodePiece(&a.Body)
	i := slices.IndexFunc(bs.all, func(b *borrower) bool { return b.Desc.ID == r.State.Desc.ID && b.Index == a.Index })
	if a.Malformed() || i < 0 || bs.all[i].offers == nil {
		return
	}
	b := bs.all[i]
	if standing == 0 {
		b.standAside(r)
		return
	}
	if b.standings[a.From()] != standing {
		b.standings[a.From()], b.movedAt = standing, b.service.loop.Now.Mono
	}
	if piece.Empty() || bytes.Equal(piece.From, b.Why.Need.From) {
		b.offers[a.From()] = piece
	}
	if piece.Empty() {
		b.refusals[a.From()] = piece.From
	}
	if len(b.offers) >= len(b.peers(r)) {
		b.takeOffers()
	}
}
