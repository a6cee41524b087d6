package replicas

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// loadOverhead makes many small loads count for what they cost.
	loadOverhead = 512
	maxLoads     = 8
)

// CatchUps sends followers the entries that their leaders have only on the disk.
type catchUps struct {
	// urgent ones are not paced, since their ranges cannot commit without them.
	urgent []*lack
	loads  int
	// turn is the link to serve first, so that each gets its share of the loads.
	turn int
}

// lack is a follower that waits for entries. Its tenure lists it until they have been sent.
type lack struct {
	replica  *Replica
	tenure   *Tenure
	follower ranges.ReplicaID
	link     *peer.Link
	// An urgent one is in two queues, and taken from whichever reaches it first.
	urgent, taken bool
}

func (f *Followers) lacks(id ranges.ReplicaID) bool {
	return slices.ContainsFunc(f.lacking, func(k *lack) bool { return k.follower == id })
}

// Lacks implements consensus.Owner.
func (r *Replica) Lacks(follower ranges.ReplicaID) {
	f := &r.Tenure.Followers
	if f.lacks(follower) {
		return
	}
	k := &lack{replica: r, tenure: r.Tenure, follower: follower, link: r.Set.Peers.Links.Find(r.Member(follower).Node)}
	f.lacking, k.link.CatchUps.Queue = append(f.lacking, k), append(k.link.CatchUps.Queue, k)
	r.hastenCatchUps()
}

// hastenCatchUps stops pacing a range's followers if it cannot do without them.
func (r *Replica) hastenCatchUps() {
	s, f := r.Set, &r.Tenure.Followers
	current := func(member ranges.Replica) bool {
		return s.Peers.Node(member.Node).Quiet < peer.RedirectQuiet && !f.lacks(member.ID) && !slices.Contains(f.Behind, member.ID)
	}
	if len(f.lacking) == 0 || !r.State.Desc.System() && r.Doubts().Quorum(r.State.Desc, current) {
		return
	}
	for _, k := range f.lacking {
		if !k.urgent && k.link.Condition() != health.Silent {
			k.urgent, s.catchUps.urgent = true, append(s.catchUps.urgent, k)
		}
	}
}

// StartCatchUps runs in each turn, and starts the loads that the links' allowances permit.
func (s *Set) StartCatchUps() {
	c := &s.catchUps
	for ; c.loads < maxLoads && len(c.urgent) > 0; c.urgent = c.urgent[1:] {
		c.urgent[0].StartLoad()
	}
	for idle := 0; c.loads < maxLoads && idle < len(s.Peers.Links); {
		c.turn = (c.turn + 1) % len(s.Peers.Links)
		l := s.Peers.Links[c.turn]
		if q := &l.CatchUps; len(q.Queue) == 0 || q.Spent >= q.Allowance || l.Condition() == health.Silent || l.Out.Congested() {
			idle++
		} else {
			q.Queue[0].StartLoad()
			q.Queue[0], q.Queue, idle = nil, q.Queue[1:], 0
		}
	}
}

// StartLoad implements peer.Loader.
func (k *lack) StartLoad() {
	s := k.replica.Set
	if k.taken || k.replica.Tenure != k.tenure {
		return
	}
	k.taken = true
	f := &k.tenure.Followers
	unlist := func() { f.lacking = slices.DeleteFunc(f.lacking, func(other *lack) bool { return other == k }) }
	load := k.replica.Group.StartLoad(k.follower)
	if load == nil {
		unlist()
		return
	}
	s.catchUps.loads++
	s.Loop.Work(loop.ChoreLane, load.Run, func() {
		s.catchUps.loads--
		unlist()
		if damage := load.Damage(); damage != nil && !k.replica.Closed {
			s.LogDamaged(k.replica, damage)
		}
		k.link.CatchUps.Spent += load.Finish() + loadOverhead
	})
}
