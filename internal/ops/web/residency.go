package web

import "github.com/prometheus/client_golang/prometheus"

var outsideDesc = describe("outside_spans", "Spans of keys that are confined to other regions, and of which this node's files may have a copy.")

// ShowOutside takes the function that counts such spans.
func (s *Server) ShowOutside(count func() int) { s.outside.Store(&count) }

func (s *Server) collectResidency(out chan<- prometheus.Metric) {
	spans := 0
	if count := s.outside.Load(); count != nil {
		spans = (*count)()
	}
	out <- prometheus.MustNewConstMetric(outsideDesc, prometheus.GaugeValue, float64(spans))
}
