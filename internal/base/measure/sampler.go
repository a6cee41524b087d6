package measure

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// Window is how far back a range's Traffic looks.
	Window = 30 * time.Second
	// maxRate is the most requests a second that are sampled, at a steady load.
	maxRate = 256
	// maxSamples covers a Window of writes, which have two stages, in 0.8 MB.
	maxSamples = 2 * maxRate * int(Window/time.Second)
	// maxGroupBytes cuts the name of a group, which may be a whole long key.
	maxGroupBytes = 128
	// MaxGroups is how many of a range's busiest groups are reported.
	MaxGroups = 5
)

// Stage is a part of a request's time on a node.
type Stage uint8

const (
	// LeaseWait is spent parked, while the range has no holder.
	LeaseWait Stage = iota
	// Replication runs from a write's proposal to its commit, and Apply from there
	// to its answer.
	Replication
	Apply
	Read
	// Stages is how many there are.
	Stages
)

func (s Stage) String() string { return [...]string{"lease_wait", "replication", "apply", "read"}[s] }

// Sample is one stage of one request, and stands for Weight like it.
type Sample struct {
	Range  ranges.ID
	Stage  Stage
	Weight uint32
	End    clock.Mono
	Took   time.Duration
	// group is set in one of each request's samples.
	group string
}

// Sampler times a share of a node's requests: all of them while it is quiet, and
// fewer as it gets busy. The zero value is ready.
type Sampler struct {
	// One request in 1<<shift is picked.
	shift  atomic.Uint32
	stages [Stages]Histogram

	mu sync.Mutex
	// ring grows to maxSamples, and from then on the sample at next is replaced.
	ring []Sample
	next int
}

// SetLoad says how many requests a second the node serves.
func (s *Sampler) SetLoad(rate int) { s.shift.Store(uint32(bits.Len(uint(rate / maxRate)))) }

// Pick returns the weight of the nth request of some kind, or zero if it is not to
// be timed. Taking every 64th would see only one step of a client that has four.
func (s *Sampler) Pick(n uint64) (weight uint32) {
	const golden = 0x9e3779b97f4a7c15
	if shift := s.shift.Load(); n*golden>>(64-shift) == 0 {
		return 1 << shift
	}
	return 0
}

// Add records a sample. A key that is not nil credits the request to its group.
func (s *Sampler) Add(sample Sample, key []byte) {
	group := keys.Group(key)
	sample.group = string(group[:min(len(group), maxGroupBytes)])
	s.stages[sample.Stage].Add(sample.Took, uint64(sample.Weight))

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ring) < maxSamples {
		s.ring = append(s.ring, sample)
		return
	}
	s.ring[s.next], s.next = sample, (s.next+1)%maxSamples
}

// Histogram returns the estimate for all ranges, since the start.
func (s *Sampler) Histogram(stage Stage) *Histogram { return &s.stages[stage] }

// Traffic estimates what one range was asked in the last Window.
type Traffic struct {
	Stages [Stages]StageTime
	// Groups has the busiest first.
	Groups []GroupLoad
}

// StageTime sums up the requests that went through a stage.
type StageTime struct {
	Requests       uint64
	Total, Longest time.Duration
}

// GroupLoad counts the requests that a key group was served.
type GroupLoad struct {
	Group    string
	Requests uint64
}

// Traffic sums up a range's samples.
func (s *Sampler) Traffic(id ranges.ID, now clock.Mono) (t Traffic) {
	groups := map[string]uint64{}
	for _, sample := range s.recent(id, now) {
		stage := &t.Stages[sample.Stage]
		stage.Requests += uint64(sample.Weight)
		stage.Total += sample.Took * time.Duration(sample.Weight)
		stage.Longest = max(stage.Longest, sample.Took)
		if sample.group != "" {
			groups[sample.group] += uint64(sample.Weight)
		}
	}
	t.Groups = Busiest(groups)
	return t
}

// recent copies the samples out, so that requests do not wait while they are added up.
func (s *Sampler) recent(id ranges.ID, now clock.Mono) (found []Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.ring {
		if s.ring[i].Range == id && now.Sub(s.ring[i].End) <= Window {
			found = append(found, s.ring[i])
		}
	}
	return found
}

// Busiest returns the MaxGroups groups with the most requests, in order.
func Busiest(requests map[string]uint64) (busiest []GroupLoad) {
	groups := slices.SortedFunc(maps.Keys(requests), func(a, b string) int {
		return cmp.Or(cmp.Compare(requests[b], requests[a]), cmp.Compare(a, b))
	})
	for _, group := range groups[:min(len(groups), MaxGroups)] {
		busiest = append(busiest, GroupLoad{group, requests[group]})
	}
	return busiest
}
