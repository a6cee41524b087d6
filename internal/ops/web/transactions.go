package web

import (
	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/store/participant"
)

// Transactions returns what a node has driven, and what its ranges have open. It must not block.
type Transactions func() (transact.Counters, participant.Census)

// ShowTransactions adds them to the metrics, which are zero until then.
func (s *Server) ShowTransactions(read Transactions) { s.transactions.Store(&read) }

func (s *Server) collectTransactions(out chan<- prometheus.Metric) {
	var driven transact.Counters
	var held participant.Census
	if read := s.transactions.Load(); read != nil {
		driven, held = (*read)()
	}
	answers := describe("transactions_total", "Answers that this node has given as the driver of a transaction.", "outcome")
	for outcome, n := range map[string]uint64{"committed": driven.Committed, "declined": driven.Declined, "aborted": driven.Aborted, "unknown": driven.Unknown} {
		out <- prometheus.MustNewConstMetric(answers, prometheus.CounterValue, float64(n), outcome)
	}
	counter := func(name, help string, n uint64) {
		out <- prometheus.MustNewConstMetric(describe(name+"_total", help), prometheus.CounterValue, float64(n))
	}
	counter("transactions_adopted", "Times that this node has set out to finish a transaction for one of its ranges.", driven.Adopted)
	counter("transactions_torn", "Times that it has finished a committed one of which a recovery may have lost a part.", driven.Torn)
	gauge := func(name, help string, n int) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, float64(n))
	}
	gauge("open_parts", "Parts of transactions that hold locks in this node's ranges.", held.Open)
	gauge("overdue_parts", "Those of them that their own drivers have not resolved in time.", held.Overdue)
	gauge("lock_waiters", "Requests that wait for those locks.", held.Waiting)
}
