package allocator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// Node 7 is to take the place of node 4, and this holder has yet to hear that it has been decommissioned too.
func TestAHolderThatMissedADecommissionGivesThatNodeNoVote(t *testing.T) {
	if err := errors.Join(missDecommission(t, false, true), missDecommission(t, true, true), missDecommission(t, false, false), missDecommission(t, true, false)); err != nil {
		t.Error(err)
	}
}

// missDecommission has a holder replace a replica, while its list of nodes lacks the mark of the best
// target. An earlier holder may have made that node a learner already.
func missDecommission(t *testing.T, inherited, listReadable bool) (wrong error) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(7))
		f.node(4).Decommissioning = true
		stored := new(*f.view)
		stored.Nodes = slices.Clone(stored.Nodes)
		stored.Nodes[7-1].Decommissioning = true

		var cached atomic.Pointer[membership.View]
		cached.Store(f.view)
		cfg := f.config()
		var readable atomic.Bool
		readable.Store(listReadable)
		cfg.View, cfg.RefreshView = cached.Load, func(context.Context) bool {
			if readable.Load() {
				cached.Store(stored)
			}
			return readable.Load()
		}
		f.peers = []stats.PeerStatus{{Node: 7, Healthy: true}}
		id := f.acquire(map[bool]string{false: "1 4 2 5 3", true: "1 4 2 5 3 7L"}[inherited])
		f.run(t, cfg)
		time.Sleep(time.Minute)
		if !listReadable {
			if got := f.nodes(id); !strings.Contains(got, "4") {
				wrong = fmt.Errorf("while the list cannot be read, the range has moved to %s", got)
				return
			}
			readable.Store(true)
			cached.Store(stored)
			time.Sleep(5 * time.Minute)
		}
		if got, want := f.nodes(id), "[1 2 5 3 6]"; got != want {
			wrong = fmt.Errorf("with an inherited learner %t, the range is on %s, want %s", inherited, got, want)
		}
	})
	return wrong
}

func TestWithoutTheListOfNodesAFitLearnerGetsItsVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(7))
		f.node(4).Decommissioning, f.peers = true, []stats.PeerStatus{{Node: 7, Healthy: true, Fit: true}}
		cfg := f.config()
		cfg.RefreshView = func(context.Context) bool { return false }
		id := f.acquire("1 4 2 5 3")
		f.run(t, cfg)
		time.Sleep(time.Minute)
		if got, want := f.nodes(id), "[1 2 5 3 7]"; got != want {
			t.Errorf("the range is on %s, want %s", got, want)
		}
	})
}

// A node can stop at any moment until its next heartbeat is due.
func TestNoReplicaIsRebuiltUntilItsNodeHasSurelyBeenAwayForLong(t *testing.T) {
	for silence, rebuilt := range map[time.Duration]bool{deadAfter + membership.HeartbeatEvery: false, deadAfter + membership.HeartbeatEvery + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(9)
			silent(silence, 4)(w)
			f := newFake(w)
			id := f.acquire("1 4 2 5 3")
			f.run(t, f.config())
			time.Sleep(time.Minute)
			if got := f.nodes(id); strings.Contains(got, "4") == rebuilt {
				t.Errorf("%v after node 4's last heartbeat, the range is on %s", silence, got)
			}
		})
	}
}
