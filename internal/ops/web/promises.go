package web

import (
	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

var (
	gapsDesc      = describe("ranges_without_lease", "Replicas on this node that know of no valid lease.", "class")
	oldestGapDesc = describe("oldest_lease_gap_seconds", "How long the first of those has been without one.", "class")
	recoveryDesc  = describe("lease_recovery_seconds", "Gaps after a failure that ended with this node serving.", "class")
	handoverDesc  = describe("lease_handover_seconds", "Gaps in a planned move that ended with this node serving.", "class")
	takeoverDesc  = describe("lease_takeover_step_seconds", "Parts of the gaps after a failure, for the ranges that this node took over.", "step")
	refusedDesc   = describe("lease_refused_moves_total", "Times that a lease was due to move and stayed, for its target's sake.", "reason")
	refusalsDesc  = describe("refused_requests_total", "Requests refused for load, by the limit that refused them.", "reason")
	syncDesc      = describe("log_sync_seconds", "Writes and syncs of the Raft log.")
	requestDesc   = describe("request_seconds", "Requests served as holder, estimated from a sample.", "kind")
	stageDesc     = describe("request_stage_seconds", "Parts of requests' time, estimated from a sample.", "stage")
)

var classes = [...]string{api.Space_SPACE_USER: "user", api.Space_SPACE_SYSTEM: "system"}

// collectPromises sends the figures that have labels, all from small fixed sets.
func collectPromises(out chan<- prometheus.Metric, s *stats.Status, t *stats.Timings) {
	histogram := func(desc *prometheus.Desc, h *measure.Histogram, labels ...string) {
		count, sum, buckets := h.Read()
		out <- prometheus.MustNewConstHistogram(desc, count, sum, buckets, labels...)
	}
	for space, class := range classes {
		out <- prometheus.MustNewConstMetric(gapsDesc, prometheus.GaugeValue, float64(s.Gaps[space].Ranges), class)
		out <- prometheus.MustNewConstMetric(oldestGapDesc, prometheus.GaugeValue, s.Gaps[space].Oldest.Seconds(), class)
		histogram(recoveryDesc, &t.Recoveries[space], class)
		histogram(handoverDesc, &t.Handovers[space], class)
	}
	out <- prometheus.MustNewConstMetric(refusedDesc, prometheus.CounterValue, float64(s.RefusedLagging), "lagging")
	out <- prometheus.MustNewConstMetric(refusedDesc, prometheus.CounterValue, float64(s.RefusedUnfit), "unfit")
	for reason, count := range s.Refusals {
		out <- prometheus.MustNewConstMetric(refusalsDesc, prometheus.CounterValue, float64(count), reason)
	}
	for step := range measure.Steps {
		histogram(takeoverDesc, &t.TakeoverSteps[step], step.String())
	}
	histogram(syncDesc, &t.Syncs)
	histogram(requestDesc, t.Requests.Histogram(measure.Read), "read")
	histogram(requestDesc, &t.Writes, "write")
	for stage := range measure.Stages {
		histogram(stageDesc, t.Requests.Histogram(stage), stage.String())
	}
}
