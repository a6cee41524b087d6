package web

import "github.com/prometheus/client_golang/prometheus"

var retentionDesc = describe("retention_blocked", "1 if the node's last attempt to move the ledger's old entries out of the cluster has failed.")

// ShowRetention takes the function that reports whether retention is blocked.
func (s *Server) ShowRetention(blocked func() bool) { s.retention.Store(&blocked) }

func (s *Server) collectRetention(out chan<- prometheus.Metric) {
	value := 0.0
	if blocked := s.retention.Load(); blocked != nil && (*blocked)() {
		value = 1
	}
	out <- prometheus.MustNewConstMetric(retentionDesc, prometheus.GaugeValue, value)
}
