package store

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/version"
)

// A node of release 0.2 would refuse the split as it applied it, and its replica would then differ from the others.
func TestASplitAmongBracedIDsWaitsForTheUpgradeToBeFinal(t *testing.T) {
	for _, active := range []version.Cluster{version.V2, version.V3} {
		c, holder := newCluster(t, voters(3)...)
		holder.loop.Version = version.NewGate(active)
		var err error
		ended := false
		holder.Replicas.Split(theRange, []byte("east/{00000042~id/{till-7}-1"), theRange+1, func(outcome error) { err, ended = outcome, true })
		c.await("the split to end", func() bool { return ended })
		if _, tooEarly := errors.AsType[*version.TooEarlyError](err); tooEarly != (active == version.V2) || err != nil && !tooEarly {
			t.Errorf("at version %d, the split ended with %v", active, err)
		}
	}
}
