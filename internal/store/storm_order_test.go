package store

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// spread is a crowd of five stores in three regions. Frames take time to arrive, and a
// store reads only so many bytes of them in a step, as one does whose cores are busy.
type spread struct {
	*crowd
	// roundTrips are from east to central, from central to west and from east to west.
	roundTrips [3]time.Duration
	// links are by receiver, sender and connection. Heartbeats have the second.
	links [5][5][2][]travelling
	// readRate is how many bytes each connection may pass in a step, or zero for any number.
	readRate int
	requests bool
}

type travelling struct {
	frame  []byte
	due    clock.Mono
	unread int
}

// regionOf gives east and central two stores each.
func regionOf(id ranges.NodeID) int { return int(id-1) / 2 }

// newSpread has the system ranges lie evenly among the others, so that no order of IDs or keys favours them.
func newSpread(t *testing.T, roundTrips [3]time.Duration, user, system int) *spread {
	every := (user + system) / system
	s := &spread{roundTrips: roundTrips, crowd: newCrowdOf(t, 5, user+system, func(i int) (prefix byte, members []ranges.Replica) {
		for id := ranges.NodeID(1); id <= 5; id++ {
			members = append(members, ranges.Replica{ID: ranges.ReplicaID(id), Node: id, Region: fmt.Sprint(id), Role: api.Role_ROLE_VOTER})
		}
		if i%every == every-1 {
			return systemPrefix, members
		}
		return 'k', members
	})}
	s.carry = func(from, to *node, frame []byte, heartbeat bool) {
		link := &s.links[to.loop.Node-1][from.loop.Node-1]
		next := travelling{frame: frame, due: s.now.Mono.Add(s.roundTrip(from, to) / 2)}
		if heartbeat {
			link[1] = append(link[1], next)
		} else {
			next.unread = len(frame)
			link[0] = append(link[0], next)
		}
	}
	return s
}

func (s *spread) roundTrip(a, b *node) time.Duration {
	if x, y := regionOf(a.loop.Node), regionOf(b.loop.Node); x != y {
		return s.roundTrips[[...]int{1: 0, 2: 2, 3: 1}[x+y]]
	}
	return 0
}

// step delivers what has arrived, and turns every store.
func (s *spread) step() {
	for to, n := range s.nodes {
		for from := range s.nodes {
			for i, queue := range s.links[to][from] {
				for allowance := s.readRate; len(queue) > 0 && queue[0].due <= s.now.Mono.Add(step); queue = queue[1:] {
					if allowance -= queue[0].unread; s.readRate > 0 && allowance < 0 {
						queue[0].unread = -allowance
						break
					}
					n.Deliver(ranges.NodeID(from+1), queue[0].frame)
				}
				s.links[to][from][i] = queue
			}
		}
	}
	if s.requests {
		s.serve(step)
	} else {
		s.advance(step)
	}
}

func (s *spread) run(length time.Duration) {
	for range length / step {
		s.step()
	}
}

// hangUp closes a node's connections, behind the last frames that it sent.
func (s *spread) hangUp(gone *node) {
	s.run(s.roundTrips[2]/2 + step)
	for _, n := range s.nodes {
		n.HangUp(gone.loop.Node)
	}
}

// takeover says how long one successor took to serve its share of a failed node's ranges.
type takeover struct{ lastSystem, firstUser, lastUser time.Duration }

// awaitSuccessors returns once the other stores serve every range that the victim did, by successor.
func (s *spread) awaitSuccessors(victim *node, orphans []stats.Held, failed clock.Mono, limit time.Duration) map[ranges.NodeID]takeover {
	missing, all := map[ranges.ID]bool{}, map[ranges.NodeID]takeover{}
	for _, h := range orphans {
		missing[h.Desc.ID] = true
	}
	for len(missing) > 0 {
		s.step()
		after := s.now.Mono.Sub(failed)
		if after > limit {
			s.t.Fatalf("%d ranges have no lease after %v", len(missing), limit)
		}
		for _, n := range s.nodes {
			for _, h := range n.Replicas.Leases() {
				if n == victim || !missing[h.Desc.ID] {
					continue
				}
				delete(missing, h.Desc.ID)
				took := all[n.loop.Node]
				if h.Desc.System() {
					took.lastSystem = after
				} else {
					took.firstUser, took.lastUser = cmp.Or(took.firstUser, after), after
				}
				all[n.loop.Node] = took
			}
		}
	}
	return all
}

// A successor that is farther from its voters is later with all its ranges, by up to two round trips. So the
// order is judged at each successor, where every range has the same voters and only priority tells them apart.
func TestSystemRangesComeFirstInAStorm(t *testing.T) {
	const ms, user, system = time.Millisecond, 1330, 70
	const systemLimit, userLimit = 3 * time.Second, 10 * time.Second
	usual, far := [3]time.Duration{30 * ms, 45 * ms, 75 * ms}, [3]time.Duration{75 * ms, 85 * ms, 150 * ms}
	for name, c := range map[string]struct {
		roundTrips      [3]time.Duration
		requests, crash bool
	}{
		"an idle node crashes":              {usual, false, true},
		"a serving node is cut off":         {usual, true, false},
		"an idle node is cut off, far away": {far, false, false},
		"a serving node crashes, far away":  {far, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSpread(t, c.roundTrips, user, system)
			s.requests = c.requests
			s.run(5 * time.Second)
			victim := slices.MaxFunc(s.nodes, func(a, b *node) int {
				return stats.CountLeases(a.Replicas.Leases()).System - stats.CountLeases(b.Replicas.Leases()).System
			})
			s.prefer(fmt.Sprint(victim.loop.Node))
			s.run(15 * time.Second)
			orphans := victim.Replicas.Leases()
			if held := stats.CountLeases(orphans); held.User < user || held.System < system/len(s.nodes) {
				t.Fatalf("the victim has only %d user and %d system leases", held.User, held.System)
			}

			cutOff(victim)
			s.readRate = 2000
			failed := s.now.Mono
			if c.crash {
				s.hangUp(victim)
			}
			overtaken := false
			for id, took := range s.awaitSuccessors(victim, orphans, failed, userLimit) {
				t.Logf("node %d: system by %v, user from %v to %v", id, took.lastSystem, took.firstUser, took.lastUser)
				if took.lastSystem > min(took.firstUser, systemLimit) {
					t.Errorf("node %d served a system range after a user range, or after %v", id, systemLimit)
				}
				overtaken = overtaken || 0 < took.lastSystem && took.lastSystem < took.lastUser
			}
			if !overtaken {
				t.Error("no system range was served before the storm had ended")
			}
		})
	}
}
