package repair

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
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/peer"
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

func (r *Upkeep) version() dataVersion { return dataVersion{r.State.Head, r.State.Revision} }

// salvage rebuilds a damaged replica when its range has no sound one to lead it.
//
// Nobody can write then, so the data stands still. The replica goes through its own copy
// in key order. Where that is unreadable it asks all the others for the records from that
// key on, and each gives what it can read. So the range recovers as long as each key has a
// good copy somewhere, and nobody needs to know where the others' damage is.
type salvage struct {
	replica *Upkeep
	version dataVersion
	own     *Pin
	copy    *lifecycle.Incoming
	// next is the key from which records are still needed.
	next []byte

	// serial names the request for next. waiting is nil unless that is out.
	serial  uint64
	waiting []ranges.Replica
	askedAt clock.Mono
	pieces  []state.Piece
	// later is the last entry that any replica with other data has said that it applied.
	later replica.Position
}

// tendSalvage runs on each tick for a damaged replica.
func (r *Upkeep) tendSalvage() {
	s, d := r.service, r.damage
	// A leader has applied all that is committed once it is past Elected. A candidate that
	// keeps failing may need to send a snapshot before anybody can lead, and so may a leader
	// whose first entry does not commit.
	leads := r.Leadership() != nil && (r.Leadership().Phase != keeper.Elected || s.loop.Now.Mono.Sub(r.Election().Since()) > salvageRetry || r.commitNeedsSnapshot())
	needed := leads || d.overtaken || r.Leader().ID == 0 && r.Election().Campaigns() > 1
	switch {
	case d.salvage != nil:
		d.salvage.advance()
	case s.unnoted > 0, s.Borrowers.HoldBack(r.State.Desc):
	case needed && s.loop.Now.Mono >= d.salvageAt && (s.salvages < maxSalvages || r.State.Desc.System()):
		s.salvages++
		v := &salvage{replica: r, version: r.version()}
		d.salvage, d.overtaken = v, false
		v.copy = s.lifecycle.TrackCopy(s.loop.Engine.Assemble(r.State, r.Self), nil)
		v.own = r.PinAt(r.State.Applied.Index, v.then(v.readOwn))
	}
}

// commitNeedsSnapshot reports whether a leader has no quorum without the followers that its log cannot reach.
func (r *Upkeep) commitNeedsSnapshot() bool {
	followers := r.FollowerStates()
	return !r.Doubts().Quorum(r.State.Desc, func(member ranges.Replica) bool {
		return !slices.ContainsFunc(followers, func(f consensus.Follower) bool { return f.Replica == member.ID && f.NeedsSnapshot })
	})
}

// then returns a continuation that runs next, unless it is given an error.
func (v *salvage) then(next func()) func(error) {
	return func(err error) {
		if err == nil && (v.replica.version() != v.version || v.replica.service.unnoted > 0) {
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
	r.service.pieceRequests++
	v.serial, v.askedAt, v.pieces = r.service.pieceRequests, 0, nil
	v.waiting = slices.DeleteFunc(slices.Clone(r.State.Desc.Replicas), func(member ranges.Replica) bool { return member.ID == r.Self })
	v.advance()
}

// advance repeats an overdue request, and goes on once all who can answer have.
func (v *salvage) advance() {
	r, s := v.replica, v.replica.service
	if v.waiting == nil {
		return
	}
	v.waiting = slices.DeleteFunc(v.waiting, func(member ranges.Replica) bool { return !s.peers.Reaches(member.Node) })
	if len(v.waiting) == 0 || r.version() != v.version {
		v.waiting = nil
		v.then(v.choose)(nil)
		return
	}
	if v.askedAt != 0 && s.loop.Now.Mono.Sub(v.askedAt) < askAgainAfter {
		return
	}
	v.askedAt = s.loop.Now.Mono
	request := wire.Append(wire.Append(nil, r.State.Applied.Term), v.serial)
	request = wire.Append(wire.Append(wire.Append(request, v.version.head.Index), v.version.head.Term), v.version.revision)
	request = append(request, v.next...)
	for _, member := range v.waiting {
		r.Correspondent(member).Send(peer.AskPieceTopic, r.State.Applied.Index, request)
	}
}

func (v *salvage) choose() {
	if piece, ok := state.ChoosePiece(v.pieces); ok {
		v.add(piece)
	} else if !v.catchUp() {
		v.fail(errNoGoodCopy)
	}
}

// catchUp starts the salvage again at a later write, if another replica knows that one has committed, and reports
// whether it has. A leader that needs a snapshot to commit anything would otherwise never learn of that write.
func (v *salvage) catchUp() bool {
	r, d := v.replica, v.replica.damage
	if v.later.Index <= r.Group.Committed().Index {
		return false
	}
	if r.Leadership() != nil {
		r.Resign() // A leader takes nobody's word for a commit.
	}
	if !r.Group.CommitThrough(v.later) {
		return false
	}
	v.fail(errDataChanged)
	d.overtaken, d.salvageAt = true, 0
	return true
}

func (v *salvage) add(piece state.Piece) {
	v.next = piece.Next
	var err error
	v.copy.Step(func() error {
		err = v.copy.Add(piece)
		return nil
	}, func() {
		switch {
		case v.replica.damage.salvage != v:
			v.copy.Finish(errUnpinned)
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
	v.copy.State, v.copy.Births = r.State, r.Births
	v.copy.StartInstall()
}

// end stops the salvage, and leaves its copy to the caller.
func (v *salvage) end() {
	s, d := v.replica.service, v.replica.damage
	v.own.release()
	s.salvages--
	d.salvage, d.salvageAt = nil, s.loop.Now.Mono.Add(salvageRetry)
}

func (v *salvage) fail(err error) {
	r, s, d := v.replica, v.replica.service, v.replica.damage
	v.end()
	if !v.copy.Working {
		v.copy.Finish(err)
	}
	if !errors.Is(err, errNoGoodCopy) {
		s.loop.Logger.Debug("a salvage failed", "range", r.State.Desc.ID, "error", err)
		return
	}
	r.Election().StandAside(salvageTurn)
	if !d.stranded {
		s.loop.Logger.Error("a range cannot be repaired for now, and keeps its data: bring back its other replicas, or recover it",
			"range", r.State.Desc.ID, "error", err)
	}
	d.stranded = true
}

// hearAskPiece answers a salvage, with an empty piece if it has nothing to give.
func (s *Service) hearAskPiece(r *Upkeep, a *peer.OutOfBand) {
	at := replica.Position{Index: a.Index}
	var serial uint64
	var wanted dataVersion
	wire.Read(&a.Body, &at.Term)
	wire.Read(&a.Body, &serial)
	wire.Read(&a.Body, &wanted.head.Index)
	wire.Read(&a.Body, &wanted.head.Term)
	wire.Read(&a.Body, &wanted.revision)
	from := bytes.Clone(a.Body.Rest())
	if a.Malformed() {
		return
	}
	var piece state.Piece
	reply := func() { a.Sender.Send(peer.PieceTopic, serial, piece.Encode()) }
	if r != nil && r.Leadership() != nil && r.Damaged() && r.Group.Committed().Index < at.Index {
		// A leader takes nobody's word for a commit. If it needs a snapshot to commit anything itself,
		// it and the asker would each wait for keys that the other has at a different entry.
		r.Resign()
	}
	if r != nil && r.Group.CommitThrough(at) {
		s.loop.Host.Process()
		if r.State.Applied.Index < at.Index {
			return // It will have applied the entry when it is asked again.
		}
	}
	if r == nil || r.Closed {
		reply()
		return
	}
	if applied := r.State.Applied; r.version() != wanted {
		// Release 0.2 ignores what follows the piece.
		a.Sender.Send(peer.PieceTopic, serial, wire.Append(wire.Append(piece.Encode(), applied.Index), applied.Term))
		return
	}
	if s.unnoted > 0 || s.pieceReads == maxPieceReads || s.peers.Links.Find(a.Sender.Node).Out.Congested() {
		return
	}
	if stopped := &s.Borrowers; stopped.HoldBack(r.State.Desc) {
		stopped.lendToSalvage(r, from, func(lent state.Piece) {
			piece = lent
			reply()
		})
		return
	}
	s.pieceReads++
	var p *Pin
	finish := func(error) {
		p.release()
		s.pieceReads--
		if !piece.Empty() {
			s.lifecycle.NoteLent(r.Replica)
		}
		reply()
	}
	p = r.PinAt(r.State.Applied.Index, func(err error) {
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

func (r *Upkeep) hearPiece(a *peer.OutOfBand) {
	piece := state.DecodePiece(&a.Body)
	var applied replica.Position
	if a.Body.More() {
		wire.Read(&a.Body, &applied.Index)
		wire.Read(&a.Body, &applied.Term)
	}
	if a.Malformed() || !r.Damaged() {
		return
	}
	v := r.damage.salvage
	if v == nil || v.serial != a.Index || !bytes.Equal(piece.From, v.next) && !piece.Empty() {
		return
	}
	if i := slices.IndexFunc(v.waiting, func(member ranges.Replica) bool { return member.ID == a.From() }); i >= 0 {
		v.waiting, v.pieces = slices.Delete(v.waiting, i, i+1), append(v.pieces, piece)
		if applied.Index > v.later.Index {
			v.later = applied
		}
		v.advance()
	}
}
