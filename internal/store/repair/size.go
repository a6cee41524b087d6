package repair

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// sumSizesEvery spaces the walks past every replica.
	sumSizesEvery = 2 * time.Second
	// largestGroups bounds the series that a node's metrics have for key groups.
	largestGroups = 5
)

func (s *Service) sumSizes() {
	if s.loop.Now.Mono.Sub(s.sizedAt) < sumSizesEvery {
		return
	}
	var sum stats.Sizes
	for _, e := range s.replicas.All() {
		r := e.Replica
		if r.Closed {
			continue
		}
		sum.Bytes += max(r.State.Size, 0)
		if r.State.Unmeasured {
			sum.Unmeasured++
		}
		if desc := r.State.Desc; r.Leadership() != nil && !desc.System() && desc.Span.IsGroup() {
			sum.Largest = append(sum.Largest, stats.GroupSize{Group: string(desc.Span.Start), Bytes: r.State.Size})
		}
	}
	slices.SortFunc(sum.Largest, func(a, b stats.GroupSize) int { return cmp.Compare(b.Bytes, a.Bytes) })
	sum.Largest = sum.Largest[:min(len(sum.Largest), largestGroups)]
	s.sizes, s.sizedAt = sum, s.loop.Now.Mono
}

// Measure reads a range whose size is a guess, and corrects that size through the log, so that
// no later holder has to read it. Writes go on meanwhile. If the store stops, done may not be called.
func (s *Service) Measure(id ranges.ID, done func(size int64, err error)) {
	m := &measurement{done: done}
	s.replicas.AsHolder(id, m.end, func(r *replicas.Replica) error {
		if m.at = r.State; !m.at.Unmeasured {
			done(m.at.Size, nil)
			return nil
		}
		m.pin = Of(r).PinAt(m.at.Applied.Index, m.step)
		return nil
	})
}

// measurement reads a replica in steps, so that a huge one does not keep the store from stopping.
type measurement struct {
	at   replica.State
	pin  *Pin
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
		m.pin.replica.service.replicas.AsHolder(m.at.Desc.ID, m.end, m.propose)
	})
}

func (m *measurement) propose(r *replicas.Replica) error {
	c := replica.Command{Kind: replica.Resize, Data: m.at.Desc.Span.End, Growth: m.size - m.at.Size}
	r.Leadership().Propose(&c, consensus.Soon, replicas.Proposal{Done: m.end})
	return nil
}
