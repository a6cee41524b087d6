package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/peer"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const (
	// askAgainAfter is how long a request about stored data waits for its answer
	// before it is repeated.
	askAgainAfter = 500 * time.Millisecond
	// agreementToRepair is how many voters must share a checksum before a replica that
	// differs is overwritten. Two could be one bad copy and a copy of it.
	agreementToRepair = 3
)

// Comparison is how a range's replicas compared at one entry of its log.
type Comparison struct {
	Range ranges.ID
	Index uint64
	// Agreed has the nodes of the largest group with one checksum, and Differed those with another.
	Agreed, Differed []ranges.NodeID
	// Unchecked has the nodes that gave none: they are away, behind or known to be damaged.
	Unchecked []ranges.NodeID
	// Repairing means that enough voters agreed, so those that differed are being refilled.
	Repairing bool
}

// Compare has every replica of a range that this node serves read all its data, at a
// pace that leaves room for requests, and compares their checksums. It has the odd ones
// out refilled if three voters agree. The error may wrap ErrNotHolder or ErrBusy.
func (s *Service) Compare(id ranges.ID, done func(Comparison, error)) {
	fail := func(err error) { done(Comparison{}, err) }
	s.replicas.AsHolder(id, fail, func(r *replicas.Replica) error {
		Of(r).compare(comparison{paced: true, done: func(c *comparison, err error) { done(c.result, err) }}, r.State.Desc.Replicas)
		return nil
	})
}

// comparison gathers replicas' checksums at one entry.
//
// It needs no entry of its own, so it works in a range that cannot commit one, which is
// where a snapshot is most needed. It names the last entry that this replica knows to be
// committed. A leader's request travels behind all that it has sent so far, so no
// follower has passed that entry unless the request is lost or another replica leads.
type comparison struct {
	paced bool
	// brief ends it as soon as one other replica has the same checksum as this one.
	brief bool
	// lasting lets it go on after the replica has gained or lost the lead. A range with no
	// majority may change leaders sooner than a huge one can be read.
	lasting bool
	// done may take own's snapshot if the error is nil and own was summed.
	done func(*comparison, error)

	replica    *Upkeep
	leadership *replicas.Leadership
	at         replica.Position
	own        *summing
	// behind has the followers whose having no checksum shows nothing, since they may soon have one.
	behind []ranges.ReplicaID
	// answers has this replica's first.
	answers []answer
	askedAt clock.Mono
	result  Comparison
}

type answer struct {
	replica ranges.Replica
	finding finding
	sum     state.Sum
}

// compare starts c with the given replicas. This one always takes part.
func (r *Upkeep) compare(c comparison, with []ranges.Replica) {
	c.replica, c.leadership, c.at = r, r.Leadership(), r.Group.Committed()
	c.answers = []answer{{replica: r.Member(r.Self)}}
	for _, member := range with {
		if member.ID != r.Self {
			c.answers = append(c.answers, answer{replica: member})
		}
	}
	r.service.comparisons = append(r.service.comparisons, &c)
	c.own = r.sumAt(c.at.Index, c.paced, func(sum state.Sum, err error) {
		c.answers[0].finding, c.answers[0].sum = summed, sum
		if err != nil {
			c.end(err)
		} else {
			c.advance()
		}
	})
	c.advance()
}

// advance repeats the requests that are overdue, and ends the comparison if it can.
func (c *comparison) advance() {
	r, s := c.replica, c.replica.service
	if r.Closed || r.Leadership() != c.leadership && !c.lasting {
		c.end(fmt.Errorf("range %d on node %d: %w", r.State.Desc.ID, s.loop.Node, replicas.ErrNotHolder))
		return
	}
	overdue := c.askedAt == 0 || s.loop.Now.Mono.Sub(c.askedAt) >= askAgainAfter
	if overdue {
		c.askedAt = s.loop.Now.Mono
	}
	waiting := false
	for i := 1; i < len(c.answers); i++ {
		switch a := &c.answers[i]; {
		case a.finding != unanswered:
		case !s.peers.Reaches(a.replica.Node):
			a.finding = unreached
		case overdue:
			r.Correspondent(a.replica).Send(peer.AskSumTopic, c.at.Index, wire.AppendBool(wire.Append(nil, c.at.Term), c.paced))
			fallthrough
		default:
			waiting = true
		}
	}
	if c.answers[0].finding == summed && (!waiting || c.brief && c.confirmed()) {
		c.judge()
		c.end(nil)
	}
}

// confirmed reports whether another replica has the same checksum as this one.
func (c *comparison) confirmed() bool { return c.countAlike(c.answers[0].sum, false) > 1 }

func (c *comparison) countAlike(sum state.Sum, votersOnly bool) (n int) {
	for _, a := range c.answers {
		if a.finding == summed && a.sum == sum && (!votersOnly || a.replica.Votes()) {
			n++
		}
	}
	return n
}

// alone reports whether no other replica can have a checksum to give. A leader is of no use without a majority, so it
// waits to hear that from one, in which those that were not asked count. Otherwise a moment's silence would vouch for it.
func (c *comparison) alone() bool {
	heard := func(member ranges.Replica) bool {
		return !slices.ContainsFunc(c.answers, func(a answer) bool {
			return a.replica.ID == member.ID && (a.finding == unreached || slices.Contains(c.behind, member.ID))
		})
	}
	if c.leadership != nil && !c.replica.State.Desc.Majority(heard) {
		return false
	}
	// One that had passed the entry can give one at a later entry, if this replica gets there.
	movedOn := c.replica.Group.Committed().Index > c.at.Index
	return !slices.ContainsFunc(c.answers[1:], func(a answer) bool { return a.finding == summed || a.finding == passed && movedOn })
}

// judge fills in the result, and has the odd ones out refilled.
func (c *comparison) judge() {
	r, s := c.replica, c.replica.service
	usual := c.answers[0].sum
	for _, a := range c.answers {
		if a.finding == summed && c.countAlike(a.sum, true) > c.countAlike(usual, true) {
			usual = a.sum
		}
	}
	result := &c.result
	*result = Comparison{Range: r.State.Desc.ID, Index: c.at.Index}
	var odd []ranges.Replica
	for _, a := range c.answers {
		switch {
		case a.finding != summed:
			result.Unchecked = append(result.Unchecked, a.replica.Node)
		case a.sum == usual:
			result.Agreed = append(result.Agreed, a.replica.Node)
		default:
			result.Differed, odd = append(result.Differed, a.replica.Node), append(odd, a.replica)
		}
	}
	if len(odd) == 0 {
		c.announceAgreement()
		return
	}
	result.Repairing = c.countAlike(usual, true) >= agreementToRepair
	s.loop.Counters.Mismatches++
	s.loop.Logger.Error("replicas differ", "range", result.Range, "entry", result.Index,
		"agreed", result.Agreed, "differed", result.Differed, "repairing", result.Repairing)
	for _, member := range odd {
		switch {
		case !result.Repairing:
		case member.ID == r.Self:
			r.condemn(c.at.Index)
		default:
			r.Correspondent(member).Send(peer.OddTopic, c.at.Index, nil)
		}
	}
}

func (c *comparison) end(err error) {
	all := &c.replica.service.comparisons
	if i := slices.Index(*all, c); i >= 0 {
		*all = slices.Delete(*all, i, i+1)
		c.done(c, err)
		c.own.release()
	}
}

func (r *Upkeep) hearSum(a *peer.OutOfBand) {
	var got answer
	var reached replica.Position
	wire.Read(&a.Body, &got.finding)
	switch got.finding {
	case summed:
		if copy(got.sum[:], a.Body.Rest()) != len(got.sum) {
			a.Body.Fail()
		}
	case passed:
		wire.Read(&a.Body, &reached.Index)
		wire.Read(&a.Body, &reached.Term)
	case unable:
	default:
		a.Body.Fail()
	}
	if a.Malformed() {
		return
	}
	if got.finding == passed && r.Group.CommitThrough(reached) {
		r.service.loop.Host.Process()
	}
	for _, c := range slices.Clone(r.service.comparisons) {
		i := slices.IndexFunc(c.answers, func(other answer) bool { return other.replica.ID == a.From() })
		if c.replica == r && c.at.Index == a.Index && i > 0 && c.answers[i].finding == unanswered {
			c.answers[i].finding, c.answers[i].sum = got.finding, got.sum
			c.advance()
		}
	}
}

var errUnconfirmed = errors.New("no other replica confirms this one's checksum")

// confirmCopy pins the replica for a snapshot to target, and calls done with it once a
// second replica has shown the same checksum. If no other replica has a sound copy, it
// does without. An unchecked copy could turn one wrong replica into the three that outvote
// the right ones. The caller closes the snapshot.
func (r *Upkeep) confirmCopy(target ranges.ReplicaID, done func(*state.Snapshot, error)) {
	others := slices.DeleteFunc(slices.Clone(r.State.Desc.Replicas), func(member ranges.Replica) bool {
		return member.ID == r.Self || member.ID == target
	})
	withAll := func(brief bool) {
		// A snapshot cannot wait for those that are behind. They may have no replica, and wait for one too.
		var behind []ranges.ReplicaID
		if target == 0 && r.Leadership() != nil {
			for _, f := range r.FollowerStates() {
				if f.Match < r.Group.Committed().Index && !f.NeedsSnapshot {
					behind = append(behind, f.Replica)
				}
			}
		}
		r.compare(comparison{brief: brief, lasting: true, behind: behind, done: func(c *comparison, err error) {
			switch {
			case err != nil:
				done(nil, err)
			case r.Damaged() || !c.confirmed() && !c.alone():
				done(nil, errUnconfirmed)
			default:
				done(c.own.Detach(), nil)
			}
		}}, others)
	}
	follower, ok := r.nearestCaughtUp(others)
	if !ok {
		withAll(true)
		return
	}
	// One replica's reading is enough as a rule.
	r.compare(comparison{lasting: true, done: func(c *comparison, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case c.confirmed():
			done(c.own.Detach(), nil)
		default:
			withAll(len(c.result.Differed) == 0)
		}
	}}, []ranges.Replica{follower})
}

// nearestCaughtUp returns the nearest of a leader's caught-up followers among the given ones.
func (r *Upkeep) nearestCaughtUp(among []ranges.Replica) (nearest ranges.Replica, ok bool) {
	if r.Leadership() == nil {
		return nearest, false
	}
	trip := func(member ranges.Replica) time.Duration { return r.service.peers.Links.Find(member.Node).Trip() }
	for _, f := range r.FollowerStates() {
		member := r.Member(f.Replica)
		if slices.Contains(among, member) && r.Leadership().Followers.CaughtUp(f) && (!ok || trip(member) < trip(nearest)) {
			nearest, ok = member, true
		}
	}
	return nearest, ok
}
