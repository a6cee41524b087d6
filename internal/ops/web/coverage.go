package web

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/store/stats"
)

var coverageDesc = describe("lease_coverage", "A checksum of the keys that this node serves. The nodes' add up to 1 when every key is served.", "class")

var lostDesc = describe("ranges_with_lost_keys", "Ranges that this node would serve, in which some keys are marked as lost.")

// collectCoverage lets Prometheus see what no node can: a replica that knows of no lease cannot
// tell whether its range has none, or has a holder on the far side of a broken link.
func collectCoverage(out chan<- prometheus.Metric, held []stats.Held) {
	for space, sum := range coverage(held) {
		out <- prometheus.MustNewConstMetric(coverageDesc, prometheus.GaugeValue, float64(sum), classes[space])
	}
	lost := 0.0
	for _, h := range held {
		lost += truth(h.LostKeys)
	}
	out <- prometheus.MustNewConstMetric(lostDesc, prometheus.GaugeValue, lost)
}

// coverage adds up each lease's end less its start. Where one range ends the next starts, so
// the sum for a whole key space is its end less its start, whoever holds which range.
func coverage(held []stats.Held) (sums [len(classes)]int64) {
	for _, h := range held {
		sums[h.Desc.Space] += boundNumber(h.Desc.Span.End, 1) - boundNumber(h.Desc.Span.Start, 0)
	}
	return sums
}

// boundNumber has 32 bits, so that sums over a million ranges are exact in a float64.
func boundNumber(key []byte, ifEmpty int64) int64 {
	if len(key) == 0 {
		return ifEmpty
	}
	digest := sha256.Sum256(key)
	return int64(binary.LittleEndian.Uint32(digest[:]))
}
