package cli

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/memory"
)

const (
	// gcEvery is how often a busy node aims to collect garbage.
	gcEvery = 4 * time.Second
	// gcSample is how long its allocations are counted for, and so how soon a new load gets room.
	gcSample = 2 * time.Second
	// gcStep is the least GOGC, and the step in which it moves, since each change
	// stops the world.
	gcStep = 50
	// gcReprieve is how long a failover may put the next collection off.
	gcReprieve = 3 * time.Second
	// gcShortageMemory outlasts the lulls in a shortage of CPU, each of which would otherwise start a collection.
	gcShortageMemory = 15 * time.Second
)

// paceGC sizes the heap by the load until ctx ends. Each collection marks every
// replica, however little has changed. So one GOGC is either too small for a busy
// node's CPU or too large for an idle node's memory.
//
// A failover's own garbage would nearly always start a collection while its callers wait. So
// each token from failovers lends half of the headroom more, for a moment.
//
// On a node that has to wait for its cores, one collection can outlast the promises that its leases rest on.
// So it gets at least half of the headroom for as long as it keeps setting shortOfCPU, which paceGC clears.
// See journal/leases-on-full-cores.md.
func paceGC(ctx context.Context, headroom uint64, failovers <-chan struct{}, shortOfCPU *atomic.Bool) {
	limit, _ := memory.Limit()
	headroom = min(headroom, uint64(limit/16))
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocated, lately := samples[0].Value.Uint64(), uint64(0)
	collectedAt, collectedThrough := time.Now(), allocated
	collected := make(chan struct{}, 1)
	afterCollection(collected)
	var reprieveEnds <-chan time.Time
	var shortAt time.Time
	for percent, tick := 100, time.Tick(gcSample); ; {
		select {
		case <-ctx.Done():
			return
		case <-collected:
			// GOGC is a multiple of the live heap. One that was chosen for a small heap
			// would allow gigabytes of garbage as soon as the heap had grown.
			afterCollection(collected)
			metrics.Read(samples)
			// A sudden load, such as catching up, would collect five times before the next tick gave it room.
			lately = max(lately, perSample(samples[0].Value.Uint64()-collectedThrough, time.Since(collectedAt)))
			collectedAt, collectedThrough = time.Now(), samples[0].Value.Uint64()
		case <-failovers:
			if reprieveEnds == nil {
				// Nodes that all collected at once would hold up each other's writes.
				reprieveEnds = time.After(gcReprieve - rand.N(gcReprieve/3))
			}
		case <-reprieveEnds:
			reprieveEnds = nil
		case <-tick:
			metrics.Read(samples)
			allocated, lately = samples[0].Value.Uint64(), samples[0].Value.Uint64()-allocated
		}
		live := samples[1].Value.Uint64()
		if shortOfCPU.Swap(false) {
			shortAt = time.Now()
		}
		next := gcPercent(plannedFor(lately, headroom, time.Since(shortAt)), live, headroom)
		if reprieveEnds != nil {
			next += gcPercent(headroom, live, headroom/2)
		}
		if next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// perSample scales what was allocated in the given time to gcSample.
func perSample(allocated uint64, in time.Duration) uint64 {
	return uint64(float64(allocated) * gcSample.Seconds() / max(in, time.Millisecond).Seconds())
}

// plannedFor returns the allocations of one gcSample to leave room for, on a node that was last short of CPU so long ago.
func plannedFor(allocated, headroom uint64, sinceShortage time.Duration) uint64 {
	if sinceShortage < gcShortageMemory {
		return max(allocated, headroom/2/uint64(gcEvery/gcSample))
	}
	return allocated
}

// afterCollection sends one token when the next garbage collection has ended.
func afterCollection(ended chan<- struct{}) {
	runtime.AddCleanup(new(*byte), func(ended chan<- struct{}) { ended <- struct{}{} }, ended)
}

// gcPercent returns the GOGC that leaves room for gcEvery, given what was allocated in the last
// gcSample. The room is at least half of the live heap, and beyond that at most
// headroom.
func gcPercent(allocated, live, headroom uint64) int {
	// The runtime scales its least heap, of 4 MiB, by GOGC too.
	percent := int(100 * min(allocated*uint64(gcEvery/gcSample), headroom) / max(live, 4<<20))
	return max(percent/gcStep, 1) * gcStep
}

// newBusyCheck returns a function that reports whether the process has been busy since its last call.
// It goes by allocations: 4 MiB a second is a few hundred requests, and far more than an idle node needs.
func newBusyCheck() func() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	allocated, asked := uint64(0), time.Now()
	return func() bool {
		metrics.Read(samples)
		perSecond := float64(samples[0].Value.Uint64()-allocated) / time.Since(asked).Seconds()
		allocated, asked = samples[0].Value.Uint64(), time.Now()
		return perSecond >= 4<<20
	}
}
