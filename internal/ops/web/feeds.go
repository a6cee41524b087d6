package web

import (
	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/store/changes"
)

// ShowFeeds adds the node's feeds and history to the metrics, which are zero until then. read must not block.
func (s *Server) ShowFeeds(read func() changes.Status) { s.feeds.Store(&read) }

func (s *Server) collectFeeds(out chan<- prometheus.Metric) {
	var status changes.Status
	if read := s.feeds.Load(); read != nil {
		status = (*read)()
	}
	add := func(name, help string, kind prometheus.ValueType, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), kind, value)
	}
	add("feeds", "Feeds that are reading this node's history.", prometheus.GaugeValue, float64(status.Sessions))
	add("feed_changes_total", "Changes that the node has sent to feeds.", prometheus.CounterValue, float64(status.Sent))
	add("history_bytes", "The size of the changes that the node keeps for feeds.", prometheus.GaugeValue, float64(status.HistoryBytes))
	add("history_dropped_bytes_total", "Changes that it could not keep, for a full, slow or failing disk.", prometheus.CounterValue, float64(status.DroppedBytes))
}
