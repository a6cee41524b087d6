package web

import (
	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/ops/scrub"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// collectDamage reports what has been found wrong with the node's data, and how far the
// scrub has come in looking for more.
func collectDamage(out chan<- prometheus.Metric, s *stats.Status, scrubbed *scrub.Status) {
	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(describe(name+"_total", help), prometheus.CounterValue, float64(value))
	}
	counter("bad_blocks", "Blocks of tables that were found bad.", scrubbed.BadBlocks)
	counter("replicas_found_damaged", "Replicas on this node that were found damaged.", s.DamageFound)
	counter("refills", "Damaged replicas on this node that were repaired from their peers.", s.Refills)
	counter("replica_mismatches", "Comparisons in which a range's replicas differed.", s.Mismatches)
	counter("scrub_bytes", "Bytes of tables that the scrub has verified.", scrubbed.Bytes)
	counter("scrub_comparisons", "Ranges whose replicas the scrub has compared.", scrubbed.Comparisons)

	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
	}
	gauge("damaged_replicas", "Replicas on this node that wait to be refilled.", float64(s.Damaged))
	gauge("stranded_replicas", "Damaged replicas for which no good copy has been found.", float64(s.Stranded))
	gauge("diverged_ranges", "Ranges whose replicas differed when this node last compared them.", float64(scrubbed.Diverged))
	gauge("conflicts", "Copies that may have writes which the cluster lacks, and whose files this node keeps.", float64(s.Conflicts))
	gauge("scrub_tables_done_ratio", "How much of the present pass over the tables is done.", scrubbed.TablesDone)
	gauge("scrub_tables_age_seconds", "The time since the last whole pass over the tables began.", scrubbed.TablesAge.Seconds())
	gauge("scrub_ranges_age_seconds", "The longest that a range held here has waited for all its replicas to agree.", scrubbed.RangesAge.Seconds())
}
