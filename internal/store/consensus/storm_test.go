package consensus

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/raft"
)

var stormSeeds = flag.Uint64("seeds", 30, "how many storms to run")

// storm mixes what a group adds to Raft (relays, supplies, snapshots and voters that are gone) with
// changes of membership, lost and late messages, stalled disks and power cuts.
type storm struct {
	*cluster
	random *rand.Rand
	// late has messages that may still arrive.
	late []Message
	// saved is the state that each replica restarts with.
	saved   map[ranges.ReplicaID]replica.State
	chosen  map[uint64]Entry
	leaders map[uint64]ranges.ReplicaID
	// handingOver is the term in which each replica last began a transfer.
	handingOver map[ranges.ReplicaID]uint64
}

func (s *storm) ids() []ranges.ReplicaID { return slices.Sorted(maps.Keys(s.nodes)) }

func oneOf[T any](s *storm, list []T) T { return list[s.random.IntN(len(list))] }

func (s *storm) restart(id ranges.ReplicaID, fs *vfs.MemFS, state replica.State) {
	s.saved[id] = state
	n := s.start(id, fs, state)
	n.host.SetTime(1)
	n.applying = func(e Entry) {
		if was, seen := s.chosen[e.Index]; seen && (was.Term != e.Term || string(was.Data) != string(e.Data)) {
			s.t.Fatalf("replica %d applies %v, and another has applied %v", id, e.Position, was.Position)
		}
		s.chosen[e.Index] = e
	}
}

// act has a replica do something of its own accord.
func (s *storm) act(n *node) {
	other := oneOf(s, n.state.Desc.Replicas)
	switch roll := s.random.IntN(100); {
	case roll < 3:
		s.restart(n.id, n.fs.CrashClone(vfs.CrashCloneCfg{}), s.saved[n.id])
	case roll < 10:
		n.stalled = roll == 3
	case roll < 13:
		s.saved[n.id] = n.state
		n.Forget(n.state.Applied.Index)
	case n.Leading():
		s.lead(n, other)
	case roll < 18:
		n.Campaign()
	case roll < 19:
		n.Stand()
	case roll < 70:
		n.Relay(0)
	case roll < 85 && other.ID != n.id:
		n.Fetch(other.ID)
	}
}

func (s *storm) lead(n *node, other ranges.Replica) {
	switch roll := s.random.IntN(100); {
	case roll < 15:
		n.pingAll()
	case other.ID != n.id && roll < 40:
		s.sendSnapshot(n, other.ID)
	case s.handingOver[n.id] == n.Standing().Term:
		s.handingOver[n.id] = 0
		n.Transfer(n.id)
	case roll < 42:
		s.handingOver[n.id] = n.Standing().Term
		n.Transfer(other.ID)
	case roll < 60:
		n.Propose((&replica.Command{Kind: replica.Write, Data: fmt.Append(nil, s.random.Uint64())}).Encode(), Urgent)
	default:
		desc := n.state.Desc
		step := ranges.Step{Kind: ranges.AddLearner, Node: ranges.NodeID(desc.NextReplica)}
		if last := desc.Replicas[len(desc.Replicas)-1]; desc.Joint() {
			step = leave
		} else if !last.Votes() {
			step = ranges.Step{Kind: ranges.EnterJoint, Node: last.Node, Outgoing: other.Node}
		}
		if next, err := desc.After(step); err == nil {
			n.ProposeMembership((&replica.Command{Kind: replica.Reconfigure, Step: step}).Encode(), next)
		}
	}
}

func (s *storm) sendSnapshot(from *node, to ranges.ReplicaID) {
	switch n, state := s.nodes[to], from.state; {
	case s.saved[to].Desc == nil:
		s.restart(to, vfs.NewCrashableMem(), state)
	case n != nil && n.Committed().Index < from.storage.log.Base().Index:
		s.restart(to, n.fs.CrashClone(vfs.CrashCloneCfg{}), state)
	default:
		return
	}
	from.Installed(to, from.state.Applied.Index)
}

func (s *storm) deliver(m *Message) {
	switch n := s.nodes[m.To]; {
	case n == nil:
		if s.saved[m.To].Desc != nil && m.AwaitsAnswer() {
			s.queue = append(s.queue, m.Notice(Gone))
		}
	case m.Kind == Relay:
		n.TakeRelay(m, n.Standing().Leader, anyCommand)
	case m.Kind == Supply:
		n.TakeSupply(m)
	case m.Kind == Fetch:
		if load, _ := n.AnswerFetch(m); load != nil {
			s.must(RunLoads([]*Load{load}))
			load.Supply()
		}
	default:
		s.must(n.Receive(m))
	}
}

func (s *storm) check(n *node) {
	if term := n.Standing().Term; n.Leading() {
		if was := s.leaders[term]; was != 0 && was != n.id {
			s.t.Fatalf("replicas %d and %d lead term %d", was, n.id, term)
		}
		s.leaders[term] = n.id
	}
	changes := 0
	for index := n.Committed().Index + 1; index <= n.Last(); index++ {
		if e, _ := n.storage.log.Cached(index); e.Conf {
			changes++
		}
	}
	if changes > 1 {
		s.t.Fatalf("replica %d has %d changes of membership that it does not know to be committed", n.id, changes)
	}
}

func (s *storm) round(loss float64) {
	for _, id := range s.ids() {
		if n := s.nodes[id]; s.random.IntN(3) == 0 || n.node.Role() == raft.Leader {
			s.act(n)
		}
		if n := s.nodes[id]; n != nil {
			n.work()
			s.check(n)
		}
	}
	queue := s.queue
	s.queue, s.sent = nil, nil
	if len(s.late) > 0 {
		queue = append(queue, oneOf(s, s.late[max(len(s.late)-50, 0):]))
	}
	for _, m := range queue {
		if s.random.Float64() < loss {
			s.late = append(s.late, m)
		} else {
			s.deliver(&m)
		}
	}
}

func TestGroupsAgreeInAStorm(t *testing.T) {
	for seed := range *stormSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{
				cluster: newCluster(t, ranges.ReplicaID(3+seed%2*2)), random: rand.New(rand.NewPCG(seed, 0)), saved: map[ranges.ReplicaID]replica.State{},
				chosen: map[uint64]Entry{}, leaders: map[uint64]ranges.ReplicaID{}, handingOver: map[ranges.ReplicaID]uint64{},
			}
			for _, id := range s.ids() {
				s.restart(id, s.nodes[id].fs, s.origin())
			}
			for range 40 {
				s.isolate(oneOf(s, s.ids()), oneOf(s, s.ids()))
				if s.random.IntN(3) > 0 {
					s.heal()
				}
				loss := oneOf(s, []float64{0, 0.05, 0.3})
				for range 15 {
					s.round(loss)
				}
			}
			t.Logf("%d entries, %d leaders and %d replicas", len(s.chosen), len(s.leaders), len(s.saved))
		})
	}
}
