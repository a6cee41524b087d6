package transport

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startBare(b *testing.B, id ranges.NodeID) *member {
	m := start(b, "c", id)
	m.endpoint.opts.WrapLink = func(conn net.Conn, _ string) net.Conn { return conn }
	return m
}

// BenchmarkRound sends one frame to each of 14 peers and then rests, as a node does, so that
// waking up is counted. It reports the CPU that both ends spend on a frame.
func BenchmarkRound(b *testing.B) {
	const peers = 14
	for _, size := range []int{100, 4096} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			from, frame := startBare(b, 1), make([]byte, size)
			to := map[ranges.NodeID]*member{}
			for id := range ranges.NodeID(peers) {
				to[id+2] = startBare(b, id+2)
			}
			from.cfg.Resolve = func(id ranges.NodeID) string { return to[id].addr }
			round := func() {
				for id := range to {
					from.Send(id, frame)
				}
				time.Sleep(3 * time.Millisecond)
				for _, peer := range to {
					<-peer.frames
				}
			}
			round()
			b.ReportAllocs()
			before := cpuTime(b)
			for b.Loop() {
				round()
			}
			b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N*peers), "cpu-µs/frame")
		})
	}
}
