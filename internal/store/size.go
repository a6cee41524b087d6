package store

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

const (
	// sumSizesEvery spaces the walks past every replica.
	sumSizesEvery = 2 * time.Second
	// largestGroups bounds the series that a node's metrics have for key groups.
	largestGroups = 5
)

// Sizes sums up a node's data, from its replicas' states alone.
type Sizes struct {
	// Bytes counts every replica's keys and values, and Unmeasured the replicas whose part is a guess.
	Bytes      int64
	Unmeasured int
	// Largest has the largest key groups that have a range to themselves and are led here, in order.
	Largest []GroupSize
}

// GroupSize is the bytes of one key group's keys and values.
type GroupSize struct {
	Group string
	Bytes int64
}

func (s *Store) sumSizes() {
	if s.now.Mono.Sub(s.repairs.sizedAt) < sumSizesEvery {
		return
	}
	var sum Sizes
	for _, e := range s.index.current {
		r := e.replica
		if r.closed {
			continue
		}
		sum.Bytes += max(r.state.Size, 0)
		if r.state.Unmeasured {
			sum.Unmeasured++
		}
		if desc := r.state.Desc; r.tenure != nil && !desc.System() && desc.Span.IsGroup() {
			sum.Largest = append(sum.Largest, GroupSize{string(desc.Span.Start), r.state.Size})
		}
	}
	slices.SortFunc(sum.Largest, func(a, b GroupSize) int { return cmp.Compare(b.Bytes, a.Bytes) })
	sum.Largest = sum.Largest[:min(len(sum.Largest), largestGroups)]
	s.repairs.sizes, s.repairs.sizedAt = sum, s.now.Mono
}

// Measure reads a range whose size is a guess, and corrects that size through the log, so that
// no later holder has to read it. Writes go on meanwhile. If the store stops, done may not be called.
func (s *Store) Measure(id ranges.ID, done func(size int64, err error)) {
	m := &measurement{done: done}
	s.asHolder(id, m.end, func(r *localReplica) error {
		if m.at = r.state; !m.at.Unmeasured {
			done(m.at.Size, nil)
			return nil
		}
		m.pin = r.pinAt(m.at.Applied.Index, m.step)
		return nil
	})
}

// measurement reads a replica in steps, so that a huge one does not keep the store from stopping.
type measurement struct {
	at   replica.State
	pin  *pin
	size int64
	// next is where the next step starts.
	next []byte
	done func(int64, error)
}

func (m *measurement) end(err error) { m.done(m.size, err) }

// step goes on from the pinning or the step that has just ended with err.
func (m *measurement) step(err error) {
	if err != nil {
		m.pin.release()
		m.end(err)
		return
	}
	m.pin.read(func(snap *state.Snapshot) error {
		size, next, err := snap.SizeFrom(m.next, pacedBytes)
		m.size, m.next = m.size+size, next
		return err
	}, func(err error) {
		if err != nil || m.next != nil {
			m.step(err)
			return
		}
		m.pin.release()
		m.pin.replica.store.asHolder(m.at.Desc.ID, m.end, m.propose)
	})
}

func (m *measurement) propose(r *localReplica) error {
	c := replica.Command{Kind: replica.Resize, Data: m.at.Desc.Span.End, Growth: m.size - m.at.Size}
	r.propose(&c, consensus.Soon, proposal{done: m.end})
	return nil
}
