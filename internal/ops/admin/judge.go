package admin

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// judge says what one node's reports mean. Only a holder's word on its range's
// other replicas counts, since only a leader knows how far they have got.
type judge struct {
	self ranges.NodeID
	view *membership.View
	// topology fails if there are too few nodes to arrange.
	topology func() (*placement.Topology, error)
	// regions counts those that have a staying node.
	regions int
	// cut has the pairs of nodes that cannot talk, each in both orders.
	cut   map[[2]ranges.NodeID]bool
	disks Disks
}

func newJudge(self ranges.NodeID, view *membership.View) judge {
	topology := sync.OnceValues(func() (*placement.Topology, error) { return view.Topology() })
	return judge{self: self, view: view, topology: topology, regions: len(view.Regions()), disks: unknownDisks{}}
}

func cutBetween(links []*api.CutLink) map[[2]ranges.NodeID]bool {
	cut := map[[2]ranges.NodeID]bool{}
	for _, link := range links {
		from, to := ranges.NodeID(link.GetFrom()), ranges.NodeID(link.GetTo())
		cut[[2]ranges.NodeID{from, to}], cut[[2]ranges.NodeID{to, from}] = true, true
	}
	return cut
}

// follower returns what the holder knows of a replica, itself included.
func (j judge) follower(r *stats.Report, member ranges.Replica) stats.FollowerReport {
	if member.Node == j.self {
		return stats.FollowerReport{Healthy: true, CaughtUp: !r.Unproved}
	}
	if i := slices.IndexFunc(r.Followers, func(f stats.FollowerReport) bool { return f.Replica.ID == member.ID }); i >= 0 {
		return r.Followers[i]
	}
	return stats.FollowerReport{}
}

// survives reports whether, without the nodes, some replica could lead a caught-up majority.
func (j judge) survives(r *stats.Report, without ...uint32) bool {
	works := func(member ranges.Replica) bool {
		f := j.follower(r, member)
		return !slices.Contains(without, uint32(member.Node)) && f.Healthy && f.CaughtUp
	}
	return slices.ContainsFunc(r.Desc.Replicas, func(leader ranges.Replica) bool {
		return leader.Votes() && works(leader) && r.Desc.Majority(func(member ranges.Replica) bool {
			return works(member) && !j.cut[[2]ranges.NodeID{leader.Node, member.Node}]
		})
	})
}

// vitalRegion returns a region without which the range's voters have no majority, or
// nothing. With fewer than three regions no layout avoids that, so it is not reported.
// The same goes for a range that is confined to fewer, which is judged by its zones.
func (j judge) vitalRegion(desc *ranges.Descriptor) string {
	if only := j.view.Rules.Table.Confinement(desc); j.regions < regionsToLoseOne || only != nil && len(only) < regionsToLoseOne {
		return ""
	}
	for _, member := range desc.Replicas {
		if !desc.Majority(func(other ranges.Replica) bool { return other.Region != member.Region }) {
			return member.Region
		}
	}
	return ""
}

// flags sums up a range that the node serves.
func (j judge) flags(r *stats.Report) (found flags) {
	if !r.Preferred {
		found |= away
	}
	if slices.ContainsFunc(r.Desc.Replicas, func(member ranges.Replica) bool { return !j.survives(r, uint32(member.Node)) }) {
		found |= atRisk
	}
	copies := 0
	for _, member := range r.Desc.Replicas {
		if f := j.follower(r, member); member.Votes() && f.Healthy && !f.NeedsSnapshot {
			copies++
		}
	}
	if copies < placement.Replicas {
		found |= underReplicated
	}
	if j.vitalRegion(r.Desc) != "" {
		found |= regionBound
	}
	return found
}

// answer returns what the survey's question finds in a range that the node
// serves, or nothing.
func (j judge) answer(req *api.SurveyRequest, r *stats.Report) string {
	switch req.GetQuestion() {
	case api.SurveyQuestion_SURVEY_QUESTION_STOP:
		if !j.survives(r, append(slices.Clip(req.GetSilent()), req.GetAbout())...) {
			return "no caught-up majority would be left"
		}
	case api.SurveyQuestion_SURVEY_QUESTION_LEAVE:
		return j.moveStage(r)
	case api.SurveyQuestion_SURVEY_QUESTION_PLACEMENT:
		return j.misplaced(r, req.GetRulesVersion())
	case api.SurveyQuestion_SURVEY_QUESTION_STATUS:
		if region := j.vitalRegion(r.Desc); region != "" {
			return fmt.Sprintf("the loss of %s would leave no majority. %s", region, spreadAdvice)
		}
		return cmp.Or(j.breach(r.Desc), j.awaitedRoom(r.Desc), j.vitalZone(r.Desc))
	}
	return ""
}

const notStarted = "waiting for a replica's move to start"

// moveStage tells a slow move from a stuck one.
func (j judge) moveStage(r *stats.Report) string {
	learner := slices.IndexFunc(r.Desc.Replicas, func(member ranges.Replica) bool { return !member.Votes() })
	switch {
	case r.Desc.Joint():
		return "changing voters"
	case learner < 0:
		return cmp.Or(j.awaitedDrain(r.Desc), j.awaitedRoom(r.Desc), j.awaitedNodes(r.Desc), notStarted)
	}
	switch f := j.follower(r, r.Desc.Replicas[learner]); {
	case !f.Healthy:
		return "blocked: the new replica's node is silent"
	case f.NeedsSnapshot:
		return "the new replica is waiting for its snapshot"
	}
	return "the new replica is catching up"
}

// awaitedDrain names a drained node without which the range cannot make a move that it
// needs, or returns nothing.
func (j judge) awaitedDrain(desc *ranges.Descriptor) string {
	topology, err := j.topology()
	if err != nil {
		return ""
	}
	next := func(drained placement.Condition) (placement.Move, bool) {
		move, ok := topology.Next(j.view.Rules.Table.Range(desc), func(id ranges.NodeID) (standing placement.Standing) {
			if node, _ := j.view.Node(id); node.Draining {
				standing.Condition = drained
			}
			return standing
		})
		return move, ok && move.Reason <= placement.Surplus
	}
	move, needed := next(placement.Usable)
	if _, possible := next(placement.Resting); !needed || possible {
		return ""
	}
	return fmt.Sprintf("blocked: node %d is drained, and takes no replica until 'leasekeeper node undrain %[1]d'", move.Add.ID)
}

func (j judge) misplaced(r *stats.Report, version uint64) string {
	preferred := j.view.Rules.Table.Preferred(r.Desc)
	switch stage := j.moveStage(r); {
	case j.view.Rules.Version < version:
		return "the holder has not yet heard of the policy"
	case j.view.Rules.Table.Boundary(r.Desc.Span) != nil:
		return "waiting to split where the policy changes"
	case preferred == nil:
		return ""
	case stage != notStarted:
		return stage
	}
	topology, err := j.topology()
	if err != nil {
		return "blocked: " + err.Error()
	}
	spread := map[string]int{}
	for _, member := range r.Desc.Replicas {
		spread[member.Region]++
	}
	shares := topology.Within(j.view.Rules.Table.Confinement(r.Desc)).Shares(preferred)
	if slices.ContainsFunc(shares, func(s placement.Share) bool { return spread[s.Region] != s.Replicas }) || j.breach(r.Desc) != "" || j.vitalZone(r.Desc) != "" {
		return notStarted
	}
	// r.Preferred may still be by the rules before.
	if self, _ := r.Desc.On(j.self); self.Region != preferred[0] {
		return "the lease is away: " + string(r.Reason)
	}
	return ""
}

// brief returns a replica's line of a listing.
func (j judge) brief(r *stats.Report) *api.ReplicaView {
	v := &api.ReplicaView{
		NodeId: uint32(j.self), Range: r.Desc.Proto(), Serving: r.Serving, Holder: uint32(r.Holder), Leader: uint32(r.Leader),
		LeaseSequence: uint64(r.Lease.Sequence), LeaseExpiresUnixMilli: r.Lease.Expires.UnixMilli(),
		Reason: string(r.Reason), PreferredRegions: j.view.Rules.Table.Preferred(r.Desc), Load: float64(r.Load), Applied: r.Applied, Size: r.Size,
		Lost: encodeLost(r.Lost.Spans()),
	}
	if r.Serving {
		show(v, j.flags(r))
	}
	return v
}

// show makes v the view that stands for its range.
func show(v *api.ReplicaView, found flags) {
	v.AtHome = v.GetServing() && found&away == 0
	v.UnderReplicated, v.AtRisk, v.RegionBound = found&underReplicated != 0, found&atRisk != 0, found&regionBound != 0
}

func (j judge) detailed(r *stats.Report) *api.ReplicaView {
	v := j.brief(r)
	for _, f := range r.Followers {
		v.Followers = append(v.Followers, &api.FollowerView{
			NodeId: uint32(f.Replica.Node), Lag: f.Lag, Healthy: f.Healthy, NeedsSnapshot: f.NeedsSnapshot, CaughtUp: f.CaughtUp,
		})
	}
	for _, c := range r.History {
		v.History = append(v.History, &api.LeaseChange{
			UnixMilli: c.At.UnixMilli(), Sequence: uint64(c.Sequence), Holder: uint32(c.Holder), Cause: c.Cause,
			Released: c.Released, Target: uint32(c.Target),
		})
	}
	return v
}

func encodeTraffic(t measure.Traffic) *api.Traffic {
	encoded := &api.Traffic{}
	for _, g := range t.Groups {
		encoded.Groups = append(encoded.Groups, &api.GroupTraffic{Group: []byte(g.Group), Requests: g.Requests})
	}
	for stage, s := range t.Stages {
		encoded.Stages = append(encoded.Stages, &api.StageTraffic{
			Stage: measure.Stage(stage).String(), Requests: s.Requests, TotalNanos: int64(s.Total), LongestNanos: int64(s.Longest),
		})
	}
	return encoded
}
