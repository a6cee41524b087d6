package store

import (
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/vouch"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// ErrOutcomeUnknown means that a change is in the log, and may yet apply.
var ErrOutcomeUnknown = errors.New("the range lost its leader or its majority while the change was in its log")

// abandonAfter is how long a deposed leader waits to learn what became of its
// proposals. After a planned move it learns within a few round trips.
const abandonAfter = time.Second

type respondFunc func(*api.Response)

// proposal is an entry that this process has put in a range's log. A replica
// keeps them in log order.
type proposal struct {
	position replica.Position
	// at and epoch were read before the entry was proposed.
	at    clock.Time
	epoch vouch.Epoch
	// A write has write and respond, and a split or membership change has done.
	write   *evaluated
	respond respondFunc
	done    func(error)
	// stopwatch is set for a write that is sampled.
	stopwatch *stopwatch
}

// finish tells whoever waits for p how it ended.
func (p *proposal) finish(r *localReplica, err error) {
	if p.done != nil {
		p.done(err)
	}
	switch {
	case p.respond == nil:
	case errors.Is(err, ErrOutcomeUnknown):
		p.respond(refusal(api.Code_CODE_OUTCOME_UNKNOWN, r.state.Desc, err.Error()))
	default:
		p.respond(refusal(api.Code_CODE_UNAVAILABLE, r.state.Desc, err.Error()))
	}
	p.respond, p.done = nil, nil
}

// append adds c to the range's log.
func (r *localReplica) append(c *replica.Command, haste consensus.Haste) replica.Position {
	return r.group.Propose(r.encode(c), haste)
}

// encode is the one check on what enters a log. It stops on a command that an earlier program may
// have to apply, since every node of that release would then stop at every start. Some gate must
// have been asked first. That may be another node's, so this goes by the floor, which every
// member has raised before any gate opens.
func (r *localReplica) encode(c *replica.Command) []byte {
	if floor := r.store.cfg.Version.Stage().Floor; floor < c.Least() {
		panic(fmt.Sprintf("range %d: a command of kind %d needs cluster version %d, and the node still speaks %d", r.state.Desc.ID, c.Kind, c.Least(), floor))
	}
	return c.Encode()
}

func (r *localReplica) addProposal(p proposal) {
	p.at, p.epoch = r.store.now, r.store.vouching.epoch
	r.tenure.proposedIn = p.epoch
	r.proposals = append(r.proposals, p)
	r.watchFollowers()
}

func (r *localReplica) popProposal() proposal {
	p := r.proposals[0]
	r.proposals[0] = proposal{}
	r.proposals = r.proposals[1:]
	if p.write != nil {
		r.store.board.proposedBytes.Add(-p.write.size())
	}
	return p
}

// takeProposal returns our proposal for the entry that is being applied, if it is
// ours. It fails those that this entry shows can never apply: the log has one
// entry at each index, and its terms never fall.
func (r *localReplica) takeProposal(applied replica.Position) (proposal, bool) {
	for len(r.proposals) > 0 {
		first := r.proposals[0].position
		if first == applied {
			return r.popProposal(), true
		}
		if first.Index > applied.Index && first.Term >= applied.Term {
			break
		}
		lost := r.popProposal()
		lost.finish(r, replica.ErrLeaseChanged)
	}
	return proposal{}, false
}

// releaseWaiters tells everyone who waits for a proposal that its fate is unknown.
func (r *localReplica) releaseWaiters() {
	for i := range r.proposals {
		r.proposals[i].finish(r, ErrOutcomeUnknown)
	}
	r.finishTransfer(ErrOutcomeUnknown)
}

// abandonProposals forgets the proposals of a replica that does not lead.
func (r *localReplica) abandonProposals() {
	r.releaseWaiters()
	for len(r.proposals) > 0 {
		r.popProposal()
	}
}
