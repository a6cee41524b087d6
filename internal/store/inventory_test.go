package store

import (
	"testing"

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
