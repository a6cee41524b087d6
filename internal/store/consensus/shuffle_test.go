package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

// shuffler takes a cluster's smallest steps in a random order.
type shuffler struct {
	*cluster
	random  *rand.Rand
	writing map[ranges.ReplicaID]*raftlog.Write
	// durable has each replica's synced log, as the term at each index. pending is what its write will make that.
	durable, pending map[ranges.ReplicaID]map[uint64]uint64
	chosen           map[uint64]string
}

func (s *shuffler) step(n *node) {
	switch roll := s.random.IntN(1000); {
	case roll < 450 && len(s.queue) > 0:
		i := 0
		if roll < 3 {
			i = s.random.IntN(len(s.queue))
		}
		m := s.queue[i]
		if s.queue = slices.Delete(s.queue, i, i+1); roll != 3 {
			s.must(s.nodes[m.To].Receive(&m))
		}
	case roll < 650:
		n.host.Process()
	case roll < 900:
		s.moveDisk(n)
	case roll < 985:
		if n.Leading() {
			n.Propose((&replica.Command{Kind: replica.Write, Data: fmt.Append(nil, s.random.Uint64())}).Encode(), Urgent)
		}
	case roll < 999:
		n.pingAll()
	default:
		n.Campaign()
	}
}

func (s *shuffler) moveDisk(n *node) {
	if w := s.writing[n.id]; w != nil {
		s.must(w.Run())
		s.durable[n.id], s.writing[n.id] = s.pending[n.id], nil
		n.host.FinishSync(w)
		return
	}
	s.pending[n.id], s.writing[n.id] = map[uint64]uint64{}, n.host.StartSync()
	for index := range n.storage.log.Last() + 1 {
		s.pending[n.id][index], _ = n.storage.log.Term(index)
	}
}

func (s *shuffler) checkApplied(n *node, e Entry) {
	copies := 0
	for _, log := range s.durable {
		if log[e.Index] == e.Term {
			copies++
		}
	}
	if 2*copies <= len(s.nodes) || s.durable[n.id][e.Index] != e.Term {
		s.t.Fatalf("replica %d applied %+v, which is on %d disks", n.id, e.Position, copies)
	}
	if data, seen := s.chosen[e.Index]; seen && data != string(e.Data) {
		s.t.Fatalf("replica %d applied another entry %d than some other did", n.id, e.Index)
	}
	s.chosen[e.Index] = string(e.Data)
}

func TestGroupsAgreeWhateverTheOrderOfTheirSteps(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			voters := ranges.ReplicaID(2 + seed%4)
			s := shuffler{
				cluster: newCluster(t, voters), random: rand.New(rand.NewPCG(seed, 0)), writing: map[ranges.ReplicaID]*raftlog.Write{},
				durable: map[ranges.ReplicaID]map[uint64]uint64{}, pending: map[ranges.ReplicaID]map[uint64]uint64{}, chosen: map[uint64]string{},
			}
			for _, n := range s.nodes {
				n.applying = func(e Entry) { s.checkApplied(n, e) }
			}
			s.nodes[1].Campaign()
			for range 5000 {
				s.step(s.nodes[1+ranges.ReplicaID(s.random.IntN(int(voters)))])
			}
			for id := range voters {
				n := s.nodes[id+1]
				if n.applying = nil; n.host.Writing() {
					s.moveDisk(n)
				}
			}
			s.settle()
			for id := ranges.ReplicaID(1); !s.campaign(id); id = id%voters + 1 {
			}
			for id := range voters {
				if leader := s.nodes[id+1]; leader.Leading() {
					leader.ping()
					leader.write("last", Urgent)
					leader.ping()
				}
			}
			want := s.nodes[1].applied
			if !slices.Contains(want, "last") || len(slices.Compact(slices.Sorted(slices.Values(want)))) != len(want) {
				t.Fatalf("replica 1 has applied %q, which lacks the last write or has one twice", want)
			}
			for id := range s.nodes {
				s.wantApplied(id, want...)
			}
		})
	}
}
