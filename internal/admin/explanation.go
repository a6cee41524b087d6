package admin

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/measure"
)

// These functions put the replicas' views in an ExplainResponse together, for the
// command line and the console alike.

// Problems names what is wrong with a range, by its best informed replica's view.
func Problems(v *api.ReplicaView) []string {
	problems := []string{}
	for name, has := range map[string]bool{
		"no-lease": !v.GetServing(), "away": v.GetServing() && !v.GetAtHome(),
		"under-replicated": v.GetUnderReplicated(), "at-risk": v.GetAtRisk(),
	} {
		if has {
			problems = append(problems, name)
		}
	}
	slices.Sort(problems)
	return problems
}

// RoleName returns a word such as "voter".
func RoleName(role api.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// ViewOf returns a node's view, or nil if it gave none.
func ViewOf(resp *api.ExplainResponse, node uint32) *api.ReplicaView {
	for _, v := range resp.GetReplicas() {
		if v.GetNodeId() == node {
			return v
		}
	}
	return nil
}

// LeaseChange is an acquisition or a release.
type LeaseChange struct {
	Time     time.Time `json:"time"`
	Sequence uint64    `json:"seq"`
	Holder   uint32    `json:"holder"`
	// Event is "acquired" or "released". A release names its Target.
	Event  string `json:"event"`
	Target uint32 `json:"target,omitempty"`
	// Cause is empty if the node that made the change is silent or has restarted.
	Cause string `json:"cause"`
}

// History gives each change in the words of the replica that made it, oldest first.
func History(resp *api.ExplainResponse) (all []LeaseChange) {
	for _, v := range resp.GetReplicas() {
		for _, c := range v.GetHistory() {
			event := "acquired"
			if c.GetReleased() {
				event = "released"
			}
			all = append(all, LeaseChange{time.UnixMilli(c.GetUnixMilli()).UTC(), c.GetSequence(), c.GetHolder(), event, c.GetTarget(), c.GetCause()})
		}
	}
	slices.SortFunc(all, func(a, b LeaseChange) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Event, b.Event), cmp.Compare(b.Cause, a.Cause), a.Time.Compare(b.Time))
	})
	return slices.CompactFunc(all, func(a, b LeaseChange) bool { return a.Sequence == b.Sequence && a.Event == b.Event })
}

// ReplicaState says how the replica on a node is doing. lag is in log entries, and
// nil if no leader reported it.
func ReplicaState(resp *api.ExplainResponse, node uint32) (state string, lag *uint64) {
	state = "has no copy yet"
	if ViewOf(resp, node) != nil {
		state = "answered"
	}
	best := resp.GetReplicas()[0]
	for _, f := range best.GetFollowers() {
		if f.GetNodeId() != node {
			continue
		}
		switch lag = new(f.GetLag()); {
		case !f.GetHealthy():
			state = "the leader finds it unhealthy"
		case f.GetNeedsSnapshot():
			state = "needs a snapshot"
		case f.GetCaughtUp():
			state = "caught up"
		default:
			state = "behind"
		}
	}
	if best.GetServing() && best.GetNodeId() == node {
		state, lag = "serving", new(uint64(0))
	}
	for _, silent := range resp.GetSilent() {
		if silent.GetNodeId() == node {
			state = "no answer: " + silent.GetError()
		}
	}
	return state, lag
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

// sumStage counts every replica, since a lease moves and requests wait at any.
func sumStage(resp *api.ExplainResponse, stage measure.Stage) (sum measure.StageTime) {
	for _, v := range resp.GetReplicas() {
		for _, s := range v.GetTraffic().GetStages() {
			if s.GetStage() == stage.String() {
				sum.Requests += s.GetRequests()
				sum.Total += time.Duration(s.GetTotalNanos())
				sum.Longest = max(sum.Longest, time.Duration(s.GetLongestNanos()))
			}
		}
	}
	return sum
}

// StageTime is one part of the time that a range's requests spend on nodes.
type StageTime struct {
	Stage         string  `json:"stage"`
	Requests      uint64  `json:"requests"`
	MeanMillis    float64 `json:"mean_ms"`
	LongestMillis float64 `json:"longest_ms"`
	// Share is of the time in all stages.
	Share float64 `json:"share"`
}

// Stages returns every stage, or none if no request was sampled.
func Stages(resp *api.ExplainResponse) (stages []StageTime) {
	var sums [measure.Stages]measure.StageTime
	var all measure.StageTime
	for stage := range measure.Stages {
		sums[stage] = sumStage(resp, stage)
		all.Requests, all.Total = all.Requests+sums[stage].Requests, all.Total+sums[stage].Total
	}
	if all.Requests == 0 {
		return nil
	}
	for stage, s := range sums {
		stages = append(stages, StageTime{
			Stage: measure.Stage(stage).String(), Requests: s.Requests, Share: float64(s.Total) / float64(max(all.Total, 1)),
			MeanMillis: millis(s.Total) / float64(max(s.Requests, 1)), LongestMillis: millis(s.Longest),
		})
	}
	return stages
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// GroupLoad is a key group's part of the requests that its range served.
type GroupLoad struct {
	Group    []byte
	Requests uint64
	Share    float64
}

// BusiestGroups returns a few, the busiest first.
func BusiestGroups(resp *api.ExplainResponse) (busiest []GroupLoad) {
	requests := map[string]uint64{}
	for _, v := range resp.GetReplicas() {
		for _, g := range v.GetTraffic().GetGroups() {
			requests[string(g.GetGroup())] += g.GetRequests()
		}
	}
	served := sumStage(resp, measure.Read).Requests + sumStage(resp, measure.Replication).Requests
	for _, g := range measure.Busiest(requests) {
		busiest = append(busiest, GroupLoad{[]byte(g.Group), g.Requests, float64(g.Requests) / float64(max(served, 1))})
	}
	return busiest
}
