package replicas

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/serve"
)

// ErrOutcomeUnknown means that a change is in the log, and may yet apply.
var ErrOutcomeUnknown = errors.New("the range lost its leader or its majority while the change was in its log")

// abandonAfter is how long a deposed leader waits to learn what became of its
// proposals. After a planned move it learns within a few round trips.
const abandonAfter = time.Second

// smallCommand is more bytes than a change of lease takes. Such commands share allocations.
const smallCommand = 128

// Proposal is an entry that this process has put in a range's log. A replica
// keeps them in log order.
type Proposal struct {
	position replica.Position
	// at and epoch were read before the entry was proposed.
	at    clock.Time
	epoch support.Epoch
	// A write has write and respond, and a split or membership change has done.
	write   *serve.Evaluated
	respond serve.RespondFunc
	Done    func(error)
	// stopwatch is set for a write that is sampled.
	stopwatch *serve.Stopwatch
}

// finish tells whoever waits for p how it ended.
func (p *Proposal) finish(r *Replica, err error) {
	if p.Done != nil {
		p.Done(err)
	}
	switch {
	case p.respond == nil:
	case errors.Is(err, ErrOutcomeUnknown):
		p.respond(serve.Refusal(api.Code_CODE_OUTCOME_UNKNOWN, r.State.Desc, err.Error()))
	default:
		p.respond(serve.Refusal(api.Code_CODE_UNAVAILABLE, r.State.Desc, err.Error()))
	}
	p.respond, p.Done = nil, nil
}

// append adds c to the range's log.
func (r *Leadership) append(c *replica.Command, priority consensus.Priority) replica.Position {
	return r.Group.Propose(r.Encode(c), priority)
}

// Encode is the one check on what enters a log. It stops on a command that an earlier program may
// have to apply, since every node of that release would then stop at every start. Some gate must
// have been asked first. That may be another node's, so this goes by the floor, which every
// member has raised before any gate opens.
func (r *Replica) Encode(c *replica.Command) []byte {
	if floor := r.set.Loop.Version.Stage().Floor; floor < c.Least() {
		panic(fmt.Sprintf("range %d: a command of kind %d needs cluster version %d, and the node still speaks %d", r.State.Desc.ID, c.Kind, c.Least(), floor))
	}
	if len(c.Data) > 0 {
		return c.Encode()
	}
	s := r.set
	if cap(s.commandRoom) < smallCommand {
		s.commandRoom = make([]byte, 0, 32*smallCommand)
	}
	data := c.Append(s.commandRoom)
	s.commandRoom = data[len(data):]
	return slices.Clip(data)
}

func (r *Leadership) addProposal(p Proposal) {
	p.at, p.epoch = r.set.Loop.Now, r.set.Peers.Epoch
	r.proposedIn = p.epoch
	if cap(r.proposals) == 0 {
		r.proposals = r.oneProposal[:0]
	}
	if r.proposals = append(r.proposals, p); cap(r.proposals) > 1 {
		r.oneProposal = [1]Proposal{}
	}
	r.Followers.WatchFollowers()
}

func (r *Replica) popProposal() Proposal {
	p := r.proposals[0]
	r.proposals[0] = Proposal{}
	r.proposals = r.proposals[1:]
	if p.write != nil {
		r.set.server.Counts.ProposedBytes.Add(-p.write.Size())
	}
	return p
}

// takeProposal returns our proposal for the entry that is being applied, if it is
// ours. It fails those that this entry shows can never apply: the log has one
// entry at each index, and its terms never fall.
func (r *Replica) takeProposal(applied replica.Position) (Proposal, bool) {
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
	return Proposal{}, false
}

// releaseWaiters tells everyone who waits for a proposal that its fate is unknown.
func (r *Replica) releaseWaiters() {
	for i := range r.proposals {
		r.proposals[i].finish(r, ErrOutcomeUnknown)
	}
	r.handover.finishTransfer(ErrOutcomeUnknown)
}

// abandonProposals forgets the proposals of a replica that does not lead.
func (r *Replica) abandonProposals() {
	r.releaseWaiters()
	for len(r.proposals) > 0 {
		r.popProposal()
	}
}
