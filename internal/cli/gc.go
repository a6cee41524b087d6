package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// gcEvery is how often a busy node aims to collect garbage.
	gcEvery = 2 * time.Second
	// gcStep is the least GOGC, and the step in which it moves, since each change
	// stops the world.
	gcStep = 50
)

// paceGC sizes the heap by the load until ctx ends. Each collection marks every
// replica, however little has changed. So one GOGC is either too small for a busy
// node's CPU or too large for an idle node's memory.
func paceGC(ctx context.Context, headroom uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var allocated uint64
	for percent, tick := 100, time.Tick(gcEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		metrics.Read(samples)
		total, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if next := gcPercent(total-allocated, live, headroom); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
		allocated = total
	}
}

// gcPercent returns the GOGC that leaves room for what was allocated in the last
// gcEvery. The room is at least half of the live heap, and beyond that at most
// headroom.
func gcPercent(allocated, live, headroom uint64) int {
	// The runtime scales its least heap, of 4 MiB, by GOGC too.
	percent := int(100 * min(allocated, headroom) / max(live, 4<<20))
	return max(percent/gcStep, 1) * gcStep
}
