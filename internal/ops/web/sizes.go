package web

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/store/stats"
)

// collectSizes reports how much data the node has, and which key groups have most.
func collectSizes(out chan<- prometheus.Metric, s *stats.Sizes) {
	out <- prometheus.MustNewConstMetric(describe("data_bytes", "The keys and values of this node's replicas."), prometheus.GaugeValue, float64(s.Bytes))
	out <- prometheus.MustNewConstMetric(describe("unmeasured_replicas", "Replicas whose size is a guess."), prometheus.GaugeValue, float64(s.Unmeasured))
	groups := describe("group_bytes", "The size of one of the largest key groups that this node holds.", "group")
	for _, g := range s.Largest {
		// A key may be any bytes, and a label that is not UTF-8 would fail the whole scrape.
		quoted := strconv.Quote(g.Group)
		out <- prometheus.MustNewConstMetric(groups, prometheus.GaugeValue, float64(g.Bytes), quoted[1:len(quoted)-1])
	}
}
