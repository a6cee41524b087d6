package explain

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/measure"
)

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
