package web

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/ops/scrub"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// collector reads every figure at the scrape, so serving costs nothing for them.
// A node without a store reports zeros.
type collector struct{ *Server }

// Describe sends nothing, which lets the peers' series come and go.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	s, timings, scrubbed := stats.Status{}, new(stats.Timings), scrub.Status{}
	if st := c.stage.Load().store; st != nil {
		s, timings, scrubbed = st.Status(), st.Timings(), st.Scrubbed()
	}
	collectPromises(out, &s, timings)
	collectDamage(out, &s, &scrubbed)
	collectSizes(out, &s.Sizes)
	c.collectTransactions(out)
	c.collectFeeds(out)
	c.collectBackup(out)
	c.collectResidency(out)
	c.collectRetention(out)
	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(describe(name+"_total", help), prometheus.CounterValue, float64(value))
	}
	counter("lease_renewal_entries", "Log entries that this node proposed only to renew a lease.", s.RenewalEntries)
	counter("lease_acquisitions", "Leases that this node acquired.", s.Acquisitions)
	counter("disk_syncs", "Every sync that the process made.", c.syncs.Load())
	counter("lease_moves", "Leases that this node released to another.", s.Moves)
	counter("lease_balancing_moves", "Those of its moves that were made to even out the load.", s.BalancingMoves)
	counter("lease_failed_moves", "Moves that this node called off.", s.FailedMoves)
	counter("raft_campaigns", "Elections that this node started.", s.Campaigns)
	counter("raft_step_downs", "Times that this node gave up leading a range.", s.StepDowns)
	counter("reads", "Reads served as holder.", s.Reads)
	counter("held_reads", "Reads that had no stamp that counted, and waited for a peer's clock.", s.HeldReads)
	counter("writes", "Writes taken as holder.", s.Writes)
	counter("overloads", "Requests refused because the node had too much to do.", s.Overloads)
	counter("delayed_requests", "Requests that waited over 100 ms for their turn.", s.Delays)
	counter("lease_waits", "Requests that were parked until a range had a holder.", s.Waits)
	counter("splits", "Range splits.", s.Splits)
	counter("merges", "Range merges.", s.Merges)
	counter("checkpoints", "Flushes of the state that let the log be cut.", s.Checkpoints)
	counter("snapshots_sent", "Snapshots sent.", s.SnapshotsSent)
	counter("snapshots_failed", "Snapshots that could not be sent.", s.FailedSnapshots)
	counter("snapshots_installed", "Snapshots received and installed.", s.SnapshotsInstalled)
	counter("frames", "Frames sent to peers.", s.Frames)
	counter("frame_bytes", "Bytes of frames sent to peers.", s.FrameBytes)
	counter("bad_frames", "Frames received that could not be decoded.", s.BadFrames)
	counter("driver_passes", "Passes in which the driver read its sockets, ran requests and answered.", s.Driver.Passes)
	counter("driver_reliefs", "Times that a step held the driver up, and another goroutine took over.", s.Driver.Reliefs)
	counter("driver_clients_handed_back", "Clients that the driver was too busy to keep.", s.Driver.HandedBack)

	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
	}
	leases := c.held()
	collectCoverage(out, leases)
	held := stats.CountLeases(leases)
	gauge("user_leases", "User ranges that this node would serve.", float64(held.User))
	gauge("system_leases", "System ranges that this node would serve.", float64(held.System))
	gauge("preferred_leases", "User ranges that this node would serve in their preferred region.", float64(held.Preferred))
	gauge("replicas", "Replicas on this node.", float64(s.Replicas))
	gauge("ranges_awaiting_proof", "Ranges that have a running majority, and wait because too much of it has rebooted.", float64(len(s.Waiting)))
	gauge("ready", "1 if /readyz would succeed.", truth(c.NotReady() == ""))
	gauge("caught_up", "1 if no leader finds this node behind.", truth(s.CaughtUp))
	gauge("draining", "1 if the node is giving its leases away on request.", truth(s.Draining))
	gauge("disk_full", "1 if free space is below the reserve.", truth(s.DiskFull))
	gauge("cluster_version", "The cluster's version, as far as this node knows.", float64(s.Version))
	gauge("overloaded", "1 if the node is slower than its peers, and waits for its cores.", truth(s.Overloaded))
	gauge("degraded", "1 if the node is slower than its peers, or its link is clogged.", truth(s.Degraded || s.Clogged))
	gauge("disk_slow", "1 if the node is slower than its peers, and waits for its disk.", truth(s.DiskSlow))
	gauge("tail_seconds", "How long the slowest fifth of the node's ticks have lately taken to be synced, by which it compares itself with its peers.", s.Tail.Seconds())
	gauge("clock_astray", "1 if the wall clock disagrees with most peers'.", truth(s.ClockAstray))
	gauge("clock_offset_seconds", "The wall clock less the cluster's time.", s.ClockOffset.Seconds())
	gauge("capacity_requests_per_second", "The load at which this node expects to run out of CPU.", float64(s.Capacity))
	gauge("parked_requests", "Requests that wait for a range to have a holder.", float64(s.Parked))
	gauge("snapshots_queued", "Snapshots that wait to be sent.", float64(s.SnapshotsQueued))
	gauge("apply_backlog_bytes", "Committed entries that wait to be applied.", float64(s.ApplyBacklog))
	gauge("log_bytes", "The Raft log's size on disk.", float64(s.LogBytes))
	for _, peer := range s.Peers {
		collectPeer(out, peer)
	}
}

func collectPeer(out chan<- prometheus.Metric, peer stats.PeerStatus) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help, "peer"), prometheus.GaugeValue, value, strconv.FormatUint(uint64(peer.Node), 10))
	}
	gauge("peer_healthy", "1 if the peer's heartbeats are heard.", truth(peer.Healthy))
	gauge("peer_round_trip_seconds", "The round trip to the peer.", peer.RoundTrip.Seconds())
	gauge("peer_clock_offset_seconds", "The peer's wall clock less this node's.", peer.ClockOffset.Seconds())
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("leasekeeper_"+name, help, labels, nil)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
