package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

const (
	// maxSalvages bounds those that a node runs at once, and maxPieceReads the pieces that
	// it reads for its peers'. Each holds a few pieces of up to about 1 MiB.
	maxSalvages   = 8
	maxPieceReads = 16
	// salvageRetry is the pause after a failure.
	salvageRetry = time.Second
	// salvageTurn keeps a replica that has failed from campaigning, so that another gets
	// to lead. That one's log may reach back to a follower that has the missing keys.
	salvageTurn = 4 * time.Second
)

var (
	errDataChanged = errors.New("the range has been written to, or more damage has been found")
	errNoGoodCopy  = errors.New("no replica in reach has a good copy of some keys")
)

// dataVersion identifies a range's data. Replicas with the same one store the same keys,
// whatever entries about leases they have applied since.
type dataVersion struct {
	head     replica.Position
	revision int64
}

func (r *localReplica) version() dataVersion { return dataVersion{r.state.Head, r.state.Revision} }

// salvage rebuilds a damaged replica when its range has no sound one to lead it.
//
// Nobody can write then, so the data stands still. The replica goes through its own copy
// in key order. Where that is unreadable it asks all the others for the records from that
// key on, and each gives what it can read. So the range recovers as long as each key has a
// good copy somewhere, and nobody needs to know where the others' damage is.
type salvage struct {
	replica *localReplica
	version dataVersion
	own     *pin
	copy    *incoming
	// next is the key from which records are still needed.
	next []byte

	// serial names the request for next. waiting is nil unless that is out.
	serial  uint64
	waiting []ranges.Replica
	askedAt clock.Mono
	pieces  []state.Piece
}

// tendSalvage runs on each beat for a damaged replica.
func (r *localReplica) tendSalvage() {
	s, d := r.store, r.upkeep.damage
	// A leader has applied all that is committed once it is past Elected. A candidate that
	// keeps failing may need to send a snapshot before anybody can lead, and so may a leader
	// whose first entry does not commit.
	leads := r.tenure != nil && (r.tenure.phase != keeper.Elected || s.now.Mono.Sub(r.since) > salvageRetry || r.commitNeedsSnapshot())
	needed := leads || r.leader().ID == 0 && r.keeping.campaigns > 1
	switch {
	case d.salvage != nil:
		d.salvage.advance()
	case s.repairs.unnoted > 0, s.applier.borrowers.holdBack(r.state.Desc):
	case needed && s.now.Mono >= d.salvageAt && (s.repairs.salvages < maxSalvages || r.state.Desc.System()):
		s.repairs.salvages++
		v := &salvage{replica: r, version: r.version()}
		d.salvage = v
		v.copy = s.track(&incoming{Incoming: s.cfg.Engine.Assemble(r.state, r.self)})
		v.own = r.pinAt(r.state.Applied.Index, v.then(v.readOwn))
	}
}

// commitNeedsSnapshot reports whether a leader has no quorum without the followers that its log cannot reach.
func (r *localReplica) commitNeedsSnapshot() bool {
	followers := r.followerStates()
	return !r.doubts().Quorum(r.state.Desc, func(member ranges.Replica) bool {
		return !slices.ContainsFunc(followers, func(f consensus.Follower) bool { return f.Replica == member.ID && f.NeedsSnapshot })
	})
}

// then returns a continuation that runs next, unless it is given an error.
func (v *salvage) then(next func()) func(error) {
	return func(err error) {
		if err == nil && (v.replica.version() != v.version || v.replica.store.repairs.unnoted > 0) {
			err = errDataChanged
		}
		if err != nil {
			v.fail(err)
		} else {
			next()
		}
	}
}

func (v *salvage) readOwn() {
	var piece state.Piece
	from := v.next
	v.own.read(func(snap *state.Snapshot) (err error) {
		piece, err = snap.Piece(from)
		return err
	}, v.then(func() {
		if piece.Empty() {
			v.askOthers()
		} else {
			v.add(piece)
		}
	}))
}

func (v *salvage) askOthers() {
	r := v.replica
	r.store.repairs.pieceRequests++
	v.serial, v.askedAt, v.pieces = r.store.repairs.pieceRequests, 0, nil
	v.waiting = slices.DeleteFunc(slices.Clone(r.state.Desc.Replicas), func(member ranges.Replica) bool { return member.ID == r.self })
	v.advance()
}

// advance repeats an overdue request, and goes on once all who can answer have.
func (v *salvage) advance() {
	r, s := v.replica, v.replica.store
	if v.waiting == nil {
		return
	}
	v.waiting = slices.DeleteFunc(v.waiting, func(member ranges.Replica) bool { return !s.reaches(member.Node) })
	if len(v.waiting) == 0 || r.version() != v.version {
		v.waiting = nil
		v.then(v.choose)(nil)
		return
	}
	if v.askedAt != 0 && s.now.Mono.Sub(v.askedAt) < askAgainAfter {
		return
	}
	v.askedAt = s.now.Mono
	request := wire.Append(wire.Append(nil, r.state.Applied.Term), v.serial)
	request = wire.Append(wire.Append(wire.Append(request, v.version.head.Index), v.version.head.Term), v.version.revision)
	request = append(request, v.next...)
	for _, member := range v.waiting {
		r.correspondent(member).send(askPieceTopic, r.state.Applied.Index, request)
	}
}

func (v *salvage) choose() {
	if piece, ok := state.ChoosePiece(v.pieces); ok {
		v.add(piece)
	} else {
		v.fail(errNoGoodCopy)
	}
}

func (v *salvage) add(piece state.Piece) {
	v.next = piece.Next
	var err error
	v.copy.step(func() error {
		err = v.copy.Add(piece)
		return nil
	}, func() {
		switch {
		case v.replica.upkeep.damage.salvage != v:
			v.copy.finish(errUnpinned)
		case piece.Last():
			v.then(v.install)(err)
		default:
			v.then(v.readOwn)(err)
		}
	})
}

func (v *salvage) install() {
	r := v.replica
	v.end()
	v.copy.State, v.copy.Births = r.state, r.upkeep.births
	v.copy.install()
}

// end stops the salvage, and leaves its copy to the caller.
func (v *salvage) end() {
	s, d := v.replica.store, v.replica.upkeep.damage
	v.own.release()
	s.repairs.salvages--
	d.salvage, d.salvageAt = nil, s.now.Mono.Add(salvageRetry)
}

func (v *salvage) fail(err error) {
	r, s, d := v.replica, v.replica.store, v.replica.upkeep.damage
	v.end()
	if !v.copy.working {
		v.copy.finish(err)
	}
	if !errors.Is(err, errNoGoodCopy) {
		s.cfg.Logger.Debug("a salvage failed", "range", r.state.Desc.ID, "error", err)
		return
	}
	r.keeping.restraint = s.now.Mono.Add(salvageTurn)
	if !d.stranded {
		s.cfg.Logger.Error("a range cannot be repaired for now, and keeps its data: bring back its other replicas, or recover it",
			"range", r.state.Desc.ID, "error", err)
	}
	d.stranded = true
}

// hearAskPiece answers a salvage, with an empty piece if it has nothing to give.
func (s *Store) hearAskPiece(a *aside) {
	r, at := a.replica, replica.Position{Index: a.index}
	var serial uint64
	var wanted dataVersion
	wire.Read(&a.body, &at.Term)
	wire.Read(&a.body, &serial)
	wire.Read(&a.body, &wanted.head.Index)
	wire.Read(&a.body, &wanted.head.Term)
	wire.Read(&a.body, &wanted.revision)
	from := bytes.Clone(a.body.Rest())
	if a.malformed() {
		return
	}
	var piece state.Piece
	reply := func() { a.sender.send(pieceTopic, serial, piece.Encode()) }
	if r != nil && r.tenure != nil && r.damaged() && r.group.Committed().Index < at.Index {
		// A leader takes nobody's word for a commit. If it needs a snapshot to commit anything itself,
		// it and the asker would each wait for keys that the other has at a different entry.
		r.resign()
	}
	if r != nil && r.group.CommitThrough(at) {
		s.host.Process()
		if r.state.Applied.Index < at.Index {
			return // It will have applied the entry when it is asked again.
		}
	}
	if r == nil || r.closed || r.version() != wanted {
		reply()
		return
	}
	if s.repairs.unnoted > 0 || s.repairs.pieceReads == maxPieceReads || s.links.find(a.sender.node).out.congested() {
		return
	}
	if stopped := &s.applier.borrowers; stopped.holdBack(r.state.Desc) && state.KeysFrom(r.state.Desc, from).From != nil {
		stopped.lendToSalvage(r, from, func(lent state.Piece) {
			piece = lent
			reply()
		})
		return
	}
	s.applier.forceStops(r.state.Desc) // A replica that has stopped lacks the IDs of the requests that it holds.
	s.repairs.pieceReads++
	var p *pin
	finish := func(error) {
		p.release()
		s.repairs.pieceReads--
		reply()
	}
	p = r.pinAt(r.state.Applied.Index, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		p.read(func(snap *state.Snapshot) (err error) {
			piece, err = snap.Piece(from)
			return err
		}, finish)
	})
}

func (r *localReplica) hearPiece(a *aside) {
	piece := state.DecodePiece(&a.body)
	if a.malformed() || !r.damaged() {
		return
	}
	v := r.upkeep.damage.salvage
	if v == nil || v.serial != a.index || !bytes.Equal(piece.From, v.next) && !piece.Empty() {
		return
	}
	if i := slices.IndexFunc(v.waiting, func(member ranges.Replica) bool { return member.ID == a.from() }); i >= 0 {
		v.waiting, v.pieces = slices.Delete(v.waiting, i, i+1), append(v.pieces, piece)
		v.advance()
	}
}
