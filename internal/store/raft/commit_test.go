package raft

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/proof"
)

// The later incarnation may be on an old disk, which lacks what the earlier one acknowledged.
func TestAnIncarnationInheritsNoAcknowledgement(t *testing.T) {
	w := newWorld(t, rebooting, 0)
	w.calm = true
	leader := w.processes[1]
	leader.campaign()
	w.settle()
	w.cutOff[1] = true
	leader.propose([]byte("a"), false, Urgent)
	leader.propose([]byte("b"), false, Urgent)
	w.settle()

	last := leader.view().last
	earlier, later := proof.Claim{Incarnation: 100}, proof.Claim{Incarnation: 101}
	leader.receive(Message{Kind: AppendReply, From: 2, To: 1, Term: last.Term, Index: last.Index}, earlier)
	leader.receive(Message{Kind: AppendReply, From: 2, To: 1, Term: last.Term, Index: last.Index - 1}, later)
	w.proved[later.Incarnation] = true
	if leader.ours.Reweigh(); leader.ours.Commit() != last.Index-1 {
		t.Errorf("of %d entries, %d have committed", last.Index, leader.ours.Commit())
	}
}
