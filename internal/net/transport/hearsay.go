package transport

import (
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// hearsay is what a third node last showed the caller. A node that went back in time may be
// gone when its witness returns, and then only those that it worked with can say that it did.
type hearsay struct {
	node  ranges.NodeID
	party health.Party
}

// hearsayFor returns it for every member that this one has accepted a call from, but the callee.
func (t *Transport) hearsayFor(callee ranges.NodeID) (all []hearsay) {
	if t.cfg.TrustsDisks != nil && !t.cfg.TrustsDisks() {
		return nil
	}
	for key, value := range t.histories.Range {
		node, history := key.(ranges.NodeID), value.(health.History)
		if node != callee {
			// A process is witnessed once it has written, which it does only to take part.
			voting := t.cfg.Party(node).Saw.Process == history[len(history)-1].Process
			all = append(all, hearsay{node, health.Party{History: history, Voting: voting}})
		}
	}
	return all
}

// accept follows a member's handshake, and precedes its frames.
func (t *Transport) accept(h handshake) {
	if len(h.caller.History) > 0 {
		t.histories.Store(h.from, h.caller.History)
	}
	for _, said := range h.others {
		// The caller may know only processes from before the one that this node saw.
		self, starts := t.cfg.Party(said.node), said.party.History
		if len(starts) > 0 && starts[len(starts)-1].Process > self.Saw.Process && self.MisledBy(said.party) {
			t.noteMisled(said.node)
		}
	}
}

// noteMisled passes on only the first word of a node, since it is repeated at every redial.
func (t *Transport) noteMisled(by ranges.NodeID) {
	if _, told := t.misledBy.LoadOrStore(by, true); !told {
		t.cfg.MisledBy(by)
	}
}
