package sim

import (
	"errors"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const operatorEvery = 300 * time.Millisecond

// operator stands in for all that calls a store from outside: the directory, the
// splitter, and whoever moves replicas. It keeps no plans. Like the real one, it
// takes up any change that it finds half done.
type operator struct {
	*world
	// directory has the newest descriptor seen of each range, by ID less one. It has
	// nil for a split that has not been seen to happen.
	directory []*ranges.Descriptor
	parents   map[ranges.ID]ranges.ID
	// refused lists the right halves of splits that were said not to have happened.
	refused []ranges.ID
	// merged lists the ranges that are known to have been merged away.
	merged []ranges.ID
	// idle means that it leaves membership and stale replicas alone.
	idle bool
}

func (o *operator) newRangeID() ranges.ID {
	o.directory = append(o.directory, nil)
	return ranges.ID(len(o.directory))
}

func (o *operator) learn(desc *ranges.Descriptor) {
	known := &o.directory[desc.ID-1]
	switch {
	case *known == nil && slices.Contains(o.refused, desc.ID):
		violated(desc.ID, "range %d exists, and its split was refused", desc.ID)
	case *known == nil || (*known).Generation < desc.Generation:
		*known = desc
		o.note(desc.ID, "is %s %v", describe(desc), desc.Span)
		o.noteMerged(desc)
	}
}

func (o *operator) all() []*ranges.Descriptor {
	return slices.DeleteFunc(slices.Clone(o.directory), func(desc *ranges.Descriptor) bool { return desc == nil || o.absorbed(desc.ID) })
}

// rangeOf returns the newest range known to have had g, or else its left neighbour.
func (o *operator) rangeOf(g group) (found *ranges.Descriptor) {
	for _, desc := range o.directory {
		if desc != nil && desc.Space == g.space() && groupsOf(desc).first() <= g && (found == nil || groupsOf(desc).first() > groupsOf(found).first()) && !o.absorbed(desc.ID) {
			found = desc
		}
	}
	return found
}

// tend moves every range a step towards five voters on nodes that exist, and has
// nodes forget the replicas that have been removed.
func (o *operator) tend() {
	if o.idle {
		return
	}
	for _, p := range o.running() {
		for _, h := range p.held {
			if step, needed := o.nextStep(h.Desc); needed {
				o.reconfigure(p, h.Desc, step)
			}
		}
		o.finishMerges(p)
		// The real directory takes a while, and must not be the only way.
		if o.chance(0.1) {
			o.sweep(p)
		}
	}
}

// nextStep swaps replicas within a region only, so a range always survives the loss of one.
func (o *operator) nextStep(desc *ranges.Descriptor) (step ranges.Step, needed bool) {
	if desc.Joint() {
		return ranges.Step{Kind: ranges.LeaveJoint}, o.chance(0.6)
	}
	if i := slices.IndexFunc(desc.Replicas, func(r ranges.Replica) bool { return r.Role == api.Role_ROLE_LEARNER }); i >= 0 {
		learner := desc.Replicas[i]
		if o.lost(learner.Node) || o.chance(0.03) {
			return ranges.Step{Kind: ranges.RemoveLearner, Node: learner.Node}, true
		}
		rivals := slices.DeleteFunc(slices.Clone(desc.Replicas), func(r ranges.Replica) bool { return !r.Votes() || r.Region != learner.Region })
		outgoing := pick(o.world, rivals...).Node
		for _, r := range rivals {
			if o.lost(r.Node) {
				outgoing = r.Node
			}
		}
		return ranges.Step{Kind: ranges.EnterJoint, Node: learner.Node, Outgoing: outgoing}, true
	}
	for _, r := range desc.Replicas {
		if o.lost(r.Node) {
			return o.addLearner(desc, o.nodes[r.Node-1].region)
		}
	}
	return step, false
}

func (o *operator) addLearner(desc *ranges.Descriptor, region int) (step ranges.Step, possible bool) {
	spare := slices.DeleteFunc(o.inRegion(region), func(m *machine) bool {
		_, member := desc.On(m.node)
		return member
	})
	if len(spare) == 0 {
		return step, false
	}
	return ranges.Step{Kind: ranges.AddLearner, Node: pick(o.world, spare...).node, Region: regions[region]}, true
}

func (o *operator) reconfigure(p *process, desc *ranges.Descriptor, step ranges.Step) {
	p.do(func() {
		p.store.Replicas.Reconfigure(desc.ID, desc.Generation, step, func(err error) {
			if err == nil {
				o.tally.MembershipSteps++
			}
		})
	})
}

func (o *operator) split(p *process, id ranges.ID, at group, done func(error)) {
	right := o.newRangeID()
	o.parents[right] = id
	o.note(id, "%v is told to split off r%d at %v", p, right, at)
	p.do(func() {
		p.store.Replicas.Split(id, groupNames[at], right, func(err error) {
			if err != nil && !errors.Is(err, replicas.ErrOutcomeUnknown) && !errors.Is(err, loop.ErrStopped) {
				o.refused = append(o.refused, right)
				if made := o.directory[right-1]; made != nil {
					violated(right, "range %d exists, and its split is refused: %v", right, err)
				}
			}
			done(err)
		})
	})
}

func (o *operator) transfer(p *process, id ranges.ID, to ranges.NodeID, done func(error)) {
	o.note(id, "%v is told to transfer to n%d", p, to)
	p.do(func() { p.store.Replicas.Transfer(id, to, done) })
}

// change is something to do to a range at random.
type change uint8

const (
	splitRange change = iota
	moveLease
	moveReplica
	mergeRange
)

// meddle starts a change to some range, at whichever process last served it.
func (o *operator) meddle(c change) { o.meddleWith(group(o.random.IntN(allGroups)), c) }

func (o *operator) meddleWith(g group, c change) {
	p, desc := o.leases.latest[g].holder, o.rangeOf(g)
	if p == nil || p.stopped {
		return
	}
	member, ignore := pick(o.world, desc.Replicas...), func(error) {}
	switch {
	case c == splitRange && g != groupsOf(desc).first():
		o.split(p, desc.ID, g, ignore)
	case c == mergeRange && mayMerge(desc):
		o.merge(p, desc, ignore)
	case c == moveLease:
		o.transfer(p, desc.ID, member.Node, ignore)
	case c == moveReplica && len(desc.Replicas) == replicasPerRange:
		if step, possible := o.addLearner(desc, o.nodes[member.Node-1].region); possible {
			o.reconfigure(p, desc, step)
		}
	}
}
