package health

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A link is lossy once it has lost one packet in lossShare over lossSamples, and some in at least
// half of them. So one outage or burst does not count, however many packets it takes. Even an idle
// link sends a hundred packets in that time, which tells a loss of a tenth from one of a hundredth.
const (
	lossSampleEvery = time.Second
	lossSamples     = 10
	lossShare       = 20
)

// Packets counts what one connection has sent, and how much of that had to be sent again.
type Packets struct{ Sent, Lost int64 }

// Loss follows the packets that are lost on the way to one peer. Lateness does not show them:
// a link that loses a tenth delays heartbeats no more than the hiccups that must cost no lease.
type Loss struct {
	due     clock.Mono
	total   Packets
	samples [lossSamples]Packets
}

// Sample reads the connection's counts, if that is due. What a silent peer loses is an outage, and is left out.
func (l *Loss) Sample(now clock.Mono, silent bool, read func() Packets) {
	if now < l.due {
		return
	}
	total := read()
	latest := Packets{total.Sent - l.total.Sent, total.Lost - l.total.Lost}
	if silent || latest.Sent < 0 { // The counts of a new connection start again.
		latest = Packets{}
	}
	copy(l.samples[1:], l.samples[:])
	l.due, l.total, l.samples[0] = now.Add(lossSampleEvery), total, latest
}

// Lossy reports whether the link keeps losing many packets.
func (l *Loss) Lossy() bool {
	var sum Packets
	losing := 0
	for _, sample := range l.samples {
		sum.Sent, sum.Lost = sum.Sent+sample.Sent, sum.Lost+sample.Lost
		if sample.Lost > 0 {
			losing++
		}
	}
	return 2*losing >= lossSamples && sum.Lost*lossShare >= sum.Sent
}
