package raft

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/proof"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/raftlog"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds", 60, "how many seeds to run of each kind of range")
)

// worldKind says which implementations a range runs.
type worldKind string

const (
	// shadowed replicas are all ours, and each has the library as its oracle.
	shadowed worldKind = "shadowed"
	// mixed replicas toss a coin at each start, and run either that pair or the library alone.
	mixed worldKind = "mixed"
	// rebooting replicas are ours, and are not proved for some time after each start. The library knows nothing of that.
	rebooting worldKind = "rebooting"
)

// world is one range, whose smallest steps are taken in a random order.
type world struct {
	t      *testing.T
	kind   worldKind
	random *rand.Rand
	// processes keeps the replicas that have left the range too.
	processes map[ranges.ReplicaID]*process
	// delayed has copies of messages that will come again much later.
	network, delayed []answer
	// cutOff has the replicas whose messages are lost. calm means that nothing else goes wrong.
	cutOff map[ranges.ReplicaID]bool
	calm   bool

	starts proof.Incarnation
	proved map[proof.Incarnation]bool
	// entries has all that were ever appended, and changes what each change of membership does.
	entries map[replica.Position]raftlog.Entry
	changes map[string]change
	leaders map[uint64]ranges.ReplicaID
	// committed has the committed entry at each index. committedIn is the term in which the last of them committed.
	committed   []replica.Position
	committedIn uint64
	// seen counts the events that make a run worth having.
	seen map[string]int
}

type change struct{ old, next *ranges.Descriptor }

func newWorld(t *testing.T, kind worldKind, seed uint64) *world {
	w := &world{
		t: t, kind: kind, random: rand.New(rand.NewPCG(seed, 0)), processes: map[ranges.ReplicaID]*process{}, cutOff: map[ranges.ReplicaID]bool{},
		proved: map[proof.Incarnation]bool{}, entries: map[replica.Position]raftlog.Entry{}, changes: map[string]change{},
		leaders: map[uint64]ranges.ReplicaID{}, committed: make([]replica.Position, replica.Origin.Index), seen: map[string]int{},
	}
	w.committed = append(w.committed, replica.Origin)
	desc := &ranges.Descriptor{ID: 1, NextReplica: ranges.ReplicaID([]int{3, 5, 3, 4, 5, 2, 1}[seed%7] + 1)}
	for id := ranges.ReplicaID(1); id < desc.NextReplica; id++ {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: id, Node: ranges.NodeID(id)})
	}
	for _, r := range desc.Replicas {
		w.start(r.ID, vfs.NewCrashableMem(), state{replica.Origin, desc})
		w.proved[w.starts] = true
	}
	return w
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	for _, p := range w.all() {
		w.t.Logf("replica %d: %+v, applied %+v, members %v", p.id, p.view(), p.state.applied, p.state.desc.Replicas)
	}
	w.t.Fatalf(format, args...)
}

func (w *world) remember(entries []raftlog.Entry) {
	for _, e := range entries {
		at := replica.Position{Index: e.Index, Term: e.Term}
		if old, known := w.entries[at]; known && string(old.Data) != string(e.Data) {
			w.fail("there are two entries at %+v", at)
		}
		w.entries[at] = e
	}
}

func (w *world) post(m Message, claim proof.Claim) {
	if !w.cutOff[m.From] && !w.cutOff[m.To] {
		w.network = append(w.network, answer{m, claim})
	}
}

func (w *world) all() []*process {
	all := make([]*process, 0, len(w.processes))
	for _, id := range slices.Sorted(maps.Keys(w.processes)) {
		all = append(all, w.processes[id])
	}
	return all
}

// deliver takes a message from the network. It may overtake others, be lost, come again much later, or lose its last entries.
func (w *world) deliver() {
	i, fate := 0, 100
	if !w.calm {
		if fate = w.random.IntN(100); w.random.IntN(8) == 0 {
			i = w.random.IntN(len(w.network))
		}
	}
	a := w.network[i]
	w.network = slices.Delete(w.network, i, i+1)
	switch {
	case fate < 3:
		return
	case fate < 8:
		w.network = append(w.network, a)
	case fate < 12:
		w.delayed = append(w.delayed, a)
	case fate < 22 && len(a.Entries) > 0:
		a.Entries = a.Entries[:w.random.IntN(len(a.Entries))]
		w.seen["partial appends"]++
	}
	if p := w.processes[a.To]; p != nil {
		p.receive(a.Message, a.claim)
	}
}

// step is for a random replica. stormy multiplies the rate of faults and elections.
func (w *world) step(stormy int) {
	all := w.all()
	p := all[w.random.IntN(len(all))]
	switch roll := w.random.IntN(1000); {
	case roll < 3*stormy:
		w.disturb(p)
	case roll < 400:
		if len(w.network) > 0 {
			w.deliver()
		}
	case roll < 680:
		p.moveDisk()
	case roll < 820:
		p.flush()
	case roll < 900:
		for p.apply() && w.random.IntN(4) > 0 {
		}
	case p.view().role == Leader:
		w.lead(p)
	case roll < 910 && !slices.ContainsFunc(all, func(p *process) bool { return p.view().role == Leader && !w.cutOff[p.id] }):
		p.campaign()
	}
}

func (w *world) lead(p *process) {
	members := p.state.desc.Replicas
	member := members[w.random.IntN(len(members))]
	switch roll := w.random.IntN(100); {
	case roll < 25:
		p.ping(member.ID)
	case roll < 28 && member.ID != p.id:
		p.do(func(n *Node) { n.Retry(member.ID) }, func(l *library) { l.hearsay(pb.MsgHeartbeatResp, member.ID, 0, 0) })
	case roll < 32 || roll < 50 && w.processes[member.ID] == nil:
		if member.ID != p.id {
			p.sendSnapshot(member.ID)
		}
	case roll < 37:
		p.transfer(member.ID)
	case p.heir != 0:
		if roll < 45 {
			p.transfer(p.id)
		}
	case roll < 50:
		w.changeMembership(p, member)
	default:
		p.propose(fmt.Append(nil, w.random.Uint64()), false, Priority(w.random.IntN(int(Announced)+1)))
	}
}

func (w *world) changeMembership(p *process, member ranges.Replica) {
	old := p.state.desc
	other := old.Replicas[w.random.IntN(len(old.Replicas))]
	steps := []ranges.Step{
		{Kind: ranges.RemoveLearner, Node: member.Node}, {Kind: ranges.EnterJoint, Node: member.Node},
		{Kind: ranges.EnterJoint, Node: member.Node, Outgoing: other.Node}, {Kind: ranges.LeaveJoint},
	}
	if len(old.Replicas) < 8 && old.NextReplica < 11 {
		steps = append(steps, ranges.Step{Kind: ranges.AddLearner, Node: ranges.NodeID(old.NextReplica)})
	}
	if len(old.Replicas) > 3 {
		steps = append(steps, ranges.Step{Kind: ranges.EnterJoint, Outgoing: other.Node})
	}
	w.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		// A learner gets its vote only once it has had a snapshot.
		if next, err := old.After(step); err == nil && (step.Kind != ranges.EnterJoint || w.processes[member.ID] != nil) {
			encoded := libraryChange(old, next, step)
			encoded.Context = fmt.Append(nil, len(w.changes))
			w.changes[string(encoded.Context)] = change{old, next}
			data, err := encoded.Marshal()
			must(err)
			p.propose(data, true, Announced)
			return
		}
	}
}

func (w *world) disturb(p *process) {
	switch roll := w.random.IntN(20); {
	case roll < 2:
		if p.write != nil && w.random.IntN(2) == 0 {
			must(p.write.Run()) // It is durable, and nobody hears so.
		}
		w.start(p.id, p.fs.CrashClone(vfs.CrashCloneCfg{}), p.saved)
		w.seen["crashes"]++
	case roll < 5:
		p.campaign()
	case roll < 6:
		p.do((*Node).Stand, func(l *library) { l.hearsay(pb.MsgTimeoutNow, l.view().leader, 0, 0) })
	case roll < 7:
		p.do((*Node).StepDown, func(l *library) { l.local(pb.MsgCheckQuorum); l.local(pb.MsgCheckQuorum) })
	case roll < 8:
		p.do((*Node).ForgetLeader, func(l *library) { l.local(pb.MsgForgetLeader) })
	case roll < 9:
		p.commitThrough(w.committed[len(w.committed)-1])
	case roll < 10:
		p.checkpoint()
	case roll < 12:
		w.cutOff[p.id] = true
	case roll < 14:
		clear(w.cutOff)
	case roll < 17:
		w.network, w.delayed = append(w.network, w.delayed...), nil
	default:
		w.prove(p)
	}
}

// prove has the replica's present incarnation count from now on.
func (w *world) prove(p *process) {
	w.proved[p.claim.Incarnation] = true
	for _, p := range w.all() {
		p.do((*Node).Reweigh, func(*library) {})
	}
}

// settle runs until nothing is left to do.
func (w *world) settle() {
	for range 1000 {
		busy := len(w.network) > 0
		for len(w.network) > 0 {
			w.deliver()
		}
		for _, p := range w.all() {
			busy = busy || p.write != nil || len(p.unsynced) > 0
			p.flush()
			for p.sync(); p.apply(); {
				busy = true
			}
		}
		if !busy && len(w.network) == 0 {
			return
		}
	}
	w.fail("the replicas never stop talking")
}

// recover ends all faults, and checks that every member then applies a new entry. It sends only the snapshots that are needed.
func (w *world) recover() {
	w.calm = true
	clear(w.cutOff)
	for _, p := range w.all() {
		w.prove(p)
	}
	for round := range 100 {
		w.settle()
		all := w.all()
		p := all[round%len(all)]
		if round > 2*len(all) {
			// Only an outgoing voter may know that it has left, and then Raft alone elects nobody. In the store, that voter says that it is gone.
			for _, at := range w.committed {
				p.commitThrough(at)
			}
		}
		if p.campaign(); p.view().role != Leader {
			w.settle()
		}
		for range 3 {
			for _, member := range p.state.desc.Replicas {
				if p.view().role != Leader || member.ID == p.id {
					continue
				}
				if w.processes[member.ID] == nil || p.needsSnapshot(member.ID) {
					p.sendSnapshot(member.ID)
				}
				p.ping(member.ID)
			}
			w.settle()
		}
		if p.view().role != Leader {
			continue
		}
		p.transfer(p.id)
		p.propose([]byte("last"), false, Announced)
		w.settle()
		for _, member := range p.state.desc.Replicas {
			if other := w.processes[member.ID]; other.state.applied != p.view().last {
				w.fail("replica %d has applied %+v, and its leader has %+v", member.ID, other.state.applied, p.view())
			}
		}
		return
	}
	w.fail("nobody can be elected")
}

func TestRandomRuns(t *testing.T) {
	for _, kind := range []worldKind{shadowed, mixed, rebooting} {
		var mu sync.Mutex
		seen := map[string]int{}
		t.Run(string(kind), func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, kind, seed)
					for range 12 {
						stormy := []int{1, 3, 12}[w.random.IntN(3)]
						for range 1000 {
							w.step(stormy)
						}
					}
					w.seen["commits"] = len(w.committed) - int(replica.Origin.Index) - 1
					w.recover()
					mu.Lock()
					defer mu.Unlock()
					for event, count := range w.seen {
						seen[event] += count
					}
				})
			}
		})
		t.Logf("%s: %v", kind, seen)
		for _, event := range []string{"commits", "elections", "transfers", "crashes", "snapshots", "joint configurations", "partial appends"} {
			if !t.Failed() && *seedCount >= 20 && seen[event] < int(*seedCount) {
				t.Errorf("%s: %d seeds had only %d %s", kind, *seedCount, seen[event], event)
			}
		}
	}
}
