package allocator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

const (
	sampleSize = 256
	// sampleWait lets the lowest split load fill a minSample.
	sampleWait = 8 * time.Second
	// readSampleWait does the same for busyLoad.
	readSampleWait = 500 * time.Millisecond
)

// Sampler finds out which key groups a busy range's requests are for. The zero
// value is ready, and it is safe for concurrent use.
type Sampler struct {
	// turn is held for one sample.
	turn   sync.Mutex
	wanted atomic.Pointer[sample]
}

type sample struct {
	desc   *ranges.Descriptor
	groups chan []byte
	// readsOnly leaves writes out.
	readsOnly bool
}

// Observe never blocks, and costs one atomic load unless a sample is being taken.
func (s *Sampler) Observe(req *api.Request) {
	wanted := s.wanted.Load()
	if wanted == nil || req.GetSpace() != wanted.desc.Space {
		return
	}
	if shape, err := batch.Check(req); err == nil && shape.In(wanted.desc.Span) && (!wanted.readsOnly || !shape.Writes) {
		select {
		case wanted.groups <- slices.Clone(keys.Group(shape.Key)):
		default:
		}
	}
}

// take returns the groups of the range's next requests.
func (s *Sampler) take(ctx context.Context, desc *ranges.Descriptor) [][]byte {
	return s.collect(ctx, &sample{desc: desc}, sampleWait)
}

// takeReads returns the groups of the range's next reads. It waits only briefly, since a split is due.
func (s *Sampler) takeReads(ctx context.Context, desc *ranges.Descriptor) [][]byte {
	return s.collect(ctx, &sample{desc: desc, readsOnly: true}, readSampleWait)
}

func (s *Sampler) collect(ctx context.Context, wanted *sample, wait time.Duration) (groups [][]byte) {
	s.turn.Lock()
	defer s.turn.Unlock()
	wanted.groups = make(chan []byte, sampleSize)
	s.wanted.Store(wanted)
	defer s.wanted.Store(nil)
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for len(groups) < sampleSize {
		select {
		case group := <-wanted.groups:
			groups = append(groups, group)
		case <-ctx.Done():
			return groups
		}
	}
	return groups
}
