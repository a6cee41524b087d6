package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// probeEvery is short enough to meet any stall that can fail a test, which takes about 200 ms.
const probeEvery = 200 * time.Millisecond

// A reading says how the machine was at one moment.
type reading struct {
	at time.Time
	// withheld is the CPU time, in seconds since the machine's start, that its host gave to others.
	withheld float64
	sync     time.Duration
}

// host records how the machine treats the tests, so that a failure can be told from a bad spell.
type host struct {
	mu       sync.Mutex
	readings []reading
}

// probe takes readings until ctx ends. It syncs a file at path, which should be on the tests' disk.
func (h *host) probe(ctx context.Context, path string) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for tick := time.Tick(probeEvery); ctx.Err() == nil; <-tick {
		stat, err := proc.Stat()
		if err != nil {
			return err
		}
		began := time.Now()
		if _, err := file.WriteAt([]byte{0}, 0); err != nil {
			return err
		}
		h.mu.Lock()
		h.readings = append(h.readings, reading{at: began, withheld: stat.CPUTotal.Steal, sync: time.Since(began)})
		h.mu.Unlock()
	}
	return nil
}

// next returns the number of the next reading.
func (h *host) next() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.readings)
}

// noise sums up some readings.
type noise struct {
	meanCores, mostCores  float64
	medianSync, worstSync time.Duration
}

// since sums up the readings from the one numbered first.
func (h *host) since(first int) (n noise) {
	h.mu.Lock()
	defer h.mu.Unlock()
	readings := h.readings[first:]
	if len(readings) < 2 {
		return n
	}
	cores := func(from, to reading) float64 { return (to.withheld - from.withheld) / to.at.Sub(from.at).Seconds() }
	var syncs []time.Duration
	for i, r := range readings[1:] {
		n.mostCores = max(n.mostCores, cores(readings[i], r))
		syncs = append(syncs, r.sync)
	}
	slices.Sort(syncs)
	n.meanCores = cores(readings[0], readings[len(readings)-1])
	n.medianSync, n.worstSync = syncs[len(syncs)/2], syncs[len(syncs)-1]
	return n
}

func (n noise) String() string {
	return fmt.Sprintf("The host withheld %.1f cores, and at most %.1f. A sync took %v, and at most %v.",
		n.meanCores, n.mostCores, n.medianSync.Round(100*time.Microsecond), n.worstSync.Round(time.Millisecond))
}
