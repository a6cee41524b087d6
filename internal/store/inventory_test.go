package store

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

func TestACopySaysWhetherItMayLackPartOfARestore(t *testing.T) {
	for _, importing := range []bool{false, true} {
		_, holder := newClusterFrom(t, replica.State{Applied: replica.Origin, Importing: importing}, func(*node) {}, voters(3)...)
		if copies := holder.Rebuilder.Copies(holder.Replicas.Get(theRange)); len(copies) != 1 || copies[0].Importing != importing {
			t.Errorf("a replica that is importing (%t) is reported as %v", importing, copies)
		}
	}
}

func TestACopyIsProvedCurrentOnlyIfItsRangeHasNamedItsIncarnation(t *testing.T) {
	provedCurrent := func(n *node) bool { return n.Rebuilder.Copies(n.Replicas.Get(theRange))[0].ProvedCurrent }
	_, _, _, rolledBack, restarted := wronglyConfirmed(t)
	if provedCurrent(rolledBack) {
		t.Error("a disk that has forgotten a write is proved current")
	}
	if !provedCurrent(restarted[0]) {
		t.Error("a node that has restarted with no reboot is not proved current")
	}
	rolledBack.Replicas.Get(theRange).State.Roll = proof.Roll{}
	if provedCurrent(rolledBack) {
		t.Error("a disk that has gone back to release 0.2's state is proved current")
	}
}
