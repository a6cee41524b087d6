package store

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

// A node that was away is owed entries by all its peers at once, and each can read
// them back faster than it can apply them. Unpaced, it drops most of what they send,
// and they read it all again.
const (
	// A link's allowance is for each beat. It grows while it is used up, and is
	// halved while either end is busy. A busy leader goes on sending, since it may
	// be busy with the very leases that wait to go home.
	minAllowance = 128 << 10
	maxAllowance = 4 << 20
	// loadOverhead makes many small loads count for what they cost.
	loadOverhead = 512
	maxLoads     = 8
	// A follower that stays busy is still sent entries in one beat of busyBeats, or it
	// would never catch up on a cluster that is always busy.
	busyBeats = 10
)

// catchUps sends followers the entries that their leaders have only on the disk.
type catchUps struct {
	// urgent ones are not paced, since their ranges cannot commit without them.
	urgent []*lack
	loads  int
	// turn is the link to serve first, so that each gets its share of the loads.
	turn int
}

// linkCatchUps is one link's part.
type linkCatchUps struct {
	queue            []*lack
	allowance, spent int
	// paused counts the beats that have gone without, for a busy follower's sake.
	paused int
}

// lack is a follower that waits for entries. Its tenure lists it until they have been sent.
type lack struct {
	replica  *localReplica
	tenure   *tenure
	follower ranges.ReplicaID
	link     *link
	// An urgent one is in two queues, and taken from whichever reaches it first.
	urgent, taken bool
}

func (f *followers) lacks(id ranges.ReplicaID) bool {
	return slices.ContainsFunc(f.lacking, func(k *lack) bool { return k.follower == id })
}

// Lacks implements consensus.Owner.
func (r *localReplica) Lacks(follower ranges.ReplicaID) {
	f := &r.tenure.followers
	if f.lacks(follower) {
		return
	}
	k := &lack{replica: r, tenure: r.tenure, follower: follower, link: r.store.links.find(r.member(follower).Node)}
	f.lacking, k.link.catchUps.queue = append(f.lacking, k), append(k.link.catchUps.queue, k)
	r.hastenCatchUps()
}

// hastenCatchUps stops pacing a range's followers if it cannot do without them.
func (r *localReplica) hastenCatchUps() {
	s, f := r.store, &r.tenure.followers
	current := func(member ranges.Replica) bool {
		return s.node(member.Node).Quiet < redirectQuiet && !f.lacks(member.ID) && !slices.Contains(f.behind, member.ID)
	}
	if len(f.lacking) == 0 || !r.state.Desc.System() && r.doubts().Quorum(r.state.Desc, current) {
		return
	}
	for _, k := range f.lacking {
		if !k.urgent && k.link.Condition() != health.Silent {
			k.urgent, s.catchUps.urgent = true, append(s.catchUps.urgent, k)
		}
	}
}

// refill starts a beat.
func (c *linkCatchUps) refill(busyHere, busyThere bool) {
	usedUp := c.spent >= c.allowance
	c.spent = max(c.spent-c.allowance, 0)
	switch {
	case busyHere || busyThere:
		c.allowance = max(c.allowance/2, minAllowance)
	case usedUp:
		c.allowance = min(max(c.allowance+c.allowance/4, minAllowance), maxAllowance)
	}
	if !busyThere {
		return
	}
	if c.paused++; c.paused < busyBeats {
		c.spent = max(c.spent, c.allowance)
	} else {
		c.paused = 0
	}
}

func (s *Store) refillCatchUps() {
	for _, l := range s.links {
		l.catchUps.refill(s.strain() >= health.Busy, l.Latest.Strain >= health.Busy)
	}
}

func (s *Store) startCatchUps() {
	c := &s.catchUps
	for ; c.loads < maxLoads && len(c.urgent) > 0; c.urgent = c.urgent[1:] {
		s.startLoad(c.urgent[0])
	}
	for idle := 0; c.loads < maxLoads && idle < len(s.links); {
		c.turn = (c.turn + 1) % len(s.links)
		l := s.links[c.turn]
		if q := &l.catchUps; len(q.queue) == 0 || q.spent >= q.allowance || l.Condition() == health.Silent || l.out.congested() {
			idle++
		} else {
			s.startLoad(q.queue[0])
			q.queue[0], q.queue, idle = nil, q.queue[1:], 0
		}
	}
}

func (s *Store) startLoad(k *lack) {
	if k.taken || k.replica.tenure != k.tenure {
		return
	}
	k.taken = true
	f := &k.tenure.followers
	unlist := func() { f.lacking = slices.DeleteFunc(f.lacking, func(other *lack) bool { return other == k }) }
	load := k.replica.group.StartLoad(k.follower)
	if load == nil {
		unlist()
		return
	}
	s.catchUps.loads++
	s.work(ChoreLane, load.Run, func() {
		s.catchUps.loads--
		unlist()
		k.replica.skipBadEntries(load)
		k.link.catchUps.spent += load.Finish() + loadOverhead
	})
}
