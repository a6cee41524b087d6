package transport

import (
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// hearsay is what the caller knows of a third node: either the history that it last showed, or how
// far the caller saw it write. A node that went back in time may be gone when its witness
// returns, and then only the witness and those that it worked with can together tell that it did.
type hearsay struct {
	node  ranges.NodeID
	party health.Party
}

func (h hearsay) append(buf []byte) []byte { return h.party.Encode(wire.Append(buf, h.node)) }

// Shown is the latest history that a member has shown in a call that was accepted.
type Shown struct {
	Node    ranges.NodeID  `json:"node"`
	History health.History `json:"history"`
}

// Shown returns that of each member, with the latest starts first. It is for the next process's Config.
func (t *Transport) Shown() (all []Shown) {
	for node, history := range t.histories.Range {
		all = append(all, Shown{node.(ranges.NodeID), history.(health.History)})
	}
	slices.SortFunc(all, func(a, b Shown) int {
		return cmp.Or(cmp.Compare(b.History.Latest(), a.History.Latest()), cmp.Compare(a.Node, b.Node))
	})
	return all
}

func (t *Transport) partyOf(s Shown) health.Party {
	// A process is witnessed once it has written, which it does only to take part.
	return health.Party{History: s.History, Voting: t.cfg.Party(s.Node).Saw.Process == s.History.Latest()}
}

// hearsayFor returns it for every member but the callee. If that would take over half of
// a handshake, which has room for a thousand members, it leaves out those that ran longest ago.
func (t *Transport) hearsayFor(callee ranges.NodeID) (all []hearsay) {
	if t.cfg.TrustsDisks != nil && !t.cfg.TrustsDisks() {
		return nil
	}
	var encoded []byte
	for _, s := range t.Shown() {
		if s.Node == callee {
			continue
		}
		showed, wrote := hearsay{s.Node, t.partyOf(s)}, hearsay{s.Node, health.Party{Saw: t.cfg.Party(s.Node).Saw}}
		if encoded = wrote.append(showed.append(encoded)); len(encoded) > maxHandshake/2 {
			break
		}
		all = append(all, showed, wrote)
	}
	return all
}

// accept follows a member's handshake, and precedes its frames.
func (t *Transport) accept(h handshake) {
	if len(h.caller.History) > 0 {
		t.histories.Store(h.from, h.caller.History)
	}
	if t.cfg.Party(h.from).CannotJudge(h.caller) {
		t.suspects.Store(h.from, true)
	}
	for _, said := range h.others {
		self := t.cfg.Party(said.node)
		if contradicts(self.Saw, said.party) {
			t.noteMisled(said.node)
		}
		history, known := t.histories.Load(said.node)
		if self.CannotJudge(said.party) || known && contradicts(said.party.Saw, t.partyOf(Shown{said.node, history.(health.History)})) {
			t.suspects.Store(said.node, true)
		}
	}
}

// contradicts reports whether a node has taken part without the writes that a witness saw.
func contradicts(saw ranges.HighWater, node health.Party) bool {
	// The history may end before the process that the witness saw.
	return node.History.Latest() > saw.Process && health.Party{Saw: saw}.MisledBy(node)
}

// Suspects reports whether a peer has worked with this node after losing writes that some caller saw,
// or can no longer show that it has those which this node saw.
func (t *Transport) Suspects(peer ranges.NodeID) bool {
	_, is := t.suspects.Load(peer)
	return is
}

// noteMisled passes on only the first word of a node, since it is repeated at every redial.
func (t *Transport) noteMisled(by ranges.NodeID) {
	if _, told := t.misledBy.LoadOrStore(by, true); !told {
		t.cfg.MisledBy(by)
	}
}
