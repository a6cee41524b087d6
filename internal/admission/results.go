package admission

import (
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// Each replica keeps a write's result for up to keptFor, so that a retry gets all of it.
	keptFor = 20 * time.Minute
	// A holder's large results may take one part in diskShare of its disk in that time, and
	// as much again in a burst. A node stores those of five holders on average.
	diskShare = 100
	// Half of minBurst has room for the largest result.
	minBurst, maxBurst = 16 << 20, 128 << 20
	maxKeptRate        = 4 << 20
	// The last half of the burst is for results of up to modestResult, so that a client which
	// asks for megabytes does not stop one that takes an item off a queue.
	modestResult = 64 << 10
	// freeResult is what any write may keep beyond the size of its own request.
	freeResult = 512
)

// results bounds the disk space that request IDs take for results which are larger than their
// requests. It is a token bucket, whose zero value is full.
type results struct {
	diskBytes uint64
	spent     float64
	at        clock.Mono
}

func (r *results) spend(bytes int, now clock.Mono) bool {
	share := float64(maxKeptRate * keptFor / time.Second)
	if r.diskBytes != 0 {
		share = min(share, float64(r.diskBytes/diskShare))
	}
	r.spent, r.at = max(r.spent-share*float64(now.Sub(r.at))/float64(keptFor), 0), now
	burst := min(max(share, minBurst), maxBurst)
	if bytes > modestResult {
		burst /= 2
	}
	if r.spent+float64(bytes) > burst {
		return false
	}
	r.spent += float64(bytes)
	return true
}

// SetDiskSize says how large the node's disk is.
func (c *Controller) SetDiskSize(bytes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.results.diskBytes = bytes
}

// Keep decides whether a write that has been evaluated may go ahead, given the bytes that
// its ID would keep and the bytes that it would free. It returns nil or a *Refusal.
//
// On a full disk a write must pay for its record with what it frees, or draw on the bucket.
// Otherwise deletes, which are never refused, could use up the reserve that they need.
func (t *Ticket) Keep(kept, freed int, diskFull bool) error {
	if t == nil || t.class == system {
		return nil
	}
	excess, refusal := kept-int(t.size)+requestOverhead-freeResult, resultsKept
	if diskFull {
		// What is freed comes back only after a compaction, so it counts for half.
		excess, refusal = kept-freed/2, resultOnFullDisk
	}
	if excess <= 0 {
		return nil
	}
	if diskFull && kept > freed+freeResult {
		return refusal
	}
	c := t.client.controller
	now := c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.results.spend(excess, now) {
		return refusal
	}
	return nil
}
