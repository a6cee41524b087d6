package repair

import (
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/wire"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/peer"
)

const (
	// pacedBytes is what a node reads in a tick for checksums that nobody is in a hurry
	// for. At 40 MiB a second, 500 GiB take under four hours.
	pacedBytes = 4 << 20
	// stepBytes is the least that a step counts for, so a tick has room for 32 small ranges.
	stepBytes = 128 << 10
	// maxSums bounds the checksums of each kind, paced or not, that a node works on for its
	// peers. It ignores further requests, which are repeated.
	maxSums = 32
)

// finding is a replica's answer to a request for its checksum. The numbers are the wire format.
type finding uint8

const (
	unanswered finding = iota
	summed
	// unable means that it has no sound copy at that entry: it is damaged, absent or behind.
	unable
	// passed means that it had already applied a later entry.
	passed
	// unreached is never sent. It means that the replica's node was silent.
	unreached
)

// summing is the checksum of a local replica at one entry, while it is computed.
type summing struct {
	*Pin
	paced bool
	done  func(state.Sum, error)
	// summer is nil until the pin is ready, and stepping means that a worker has it.
	summer   *state.Summer
	stepping bool
	// askers are the other replicas that wait for it.
	askers []peer.Correspondent
}

// sumAt computes the replica's checksum at an entry that it has not passed. The caller
// releases the result's pin, after which done is not called.
func (r *Upkeep) sumAt(index uint64, paced bool, done func(state.Sum, error)) *summing {
	s, m := r.service, &summing{paced: paced, done: done}
	s.sums = append(s.sums, m)
	m.Pin = r.PinAt(index, func(err error) {
		if err != nil {
			m.finish(state.Sum{}, err)
			return
		}
		m.summer = m.snap.Summer()
		if paced {
			s.stepPaced()
		} else {
			m.step()
		}
	})
	return m
}

func (m *summing) step() {
	var done bool
	s, limit, before := m.replica.service, pacedBytes, m.summer.BytesRead()
	if m.paced {
		limit = s.sumBytes
	}
	m.stepping = true
	m.read(func(snap *state.Snapshot) (err error) {
		done, err = m.summer.Step(limit)
		return cmp.Or(err, snap.Intact())
	}, func(err error) {
		m.stepping = false
		if m.paced {
			s.sumBytes -= max(m.summer.BytesRead()-before, stepBytes)
			defer s.stepPaced()
		}
		switch {
		case err != nil || done:
			m.finish(m.summer.Sum(), err)
		case !m.paced:
			m.step()
		}
	})
}

func (m *summing) finish(sum state.Sum, err error) {
	sums := &m.replica.service.sums
	*sums = slices.DeleteFunc(*sums, func(other *summing) bool { return other == m })
	m.done(sum, err)
}

// paceSums runs on each tick.
func (s *Service) paceSums() {
	s.sumBytes = s.loop.Admission.Share(pacedBytes)
	s.stepPaced()
}

// stepPaced takes a step of the oldest paced checksum, if the tick has room for one.
func (s *Service) stepPaced() {
	s.sums = slices.DeleteFunc(s.sums, func(m *summing) bool { return m.released })
	i := slices.IndexFunc(s.sums, func(m *summing) bool { return m.paced && m.summer != nil })
	if i >= 0 && s.sumBytes > 0 && !s.sums[i].stepping {
		s.sums[i].step()
	}
}

// hearAskSum takes a request for the checksum at a committed entry.
func (s *Service) hearAskSum(r *Upkeep, a *peer.OutOfBand) {
	at := replica.Position{Index: a.Index}
	wire.Read(&a.Body, &at.Term)
	paced := a.Body.Bool()
	if a.Malformed() {
		return
	}
	alike := 0
	for _, m := range s.sums {
		if m.paced != paced || len(m.askers) == 0 {
			continue
		}
		alike++
		if m.replica == r && m.index == at.Index {
			if !slices.ContainsFunc(m.askers, func(c peer.Correspondent) bool { return c.Node == a.Sender.Node }) {
				m.askers = append(m.askers, a.Sender)
			}
			return
		}
	}
	switch {
	case r != nil && !r.Damaged() && r.State.Applied.Index > at.Index:
		a.Sender.Send(peer.SumTopic, at.Index, wire.Append(wire.Append(wire.Append(nil, passed), r.State.Applied.Index), r.State.Applied.Term))
	case r == nil || r.Damaged() || !r.Group.CommitThrough(at):
		a.Sender.Send(peer.SumTopic, at.Index, wire.Append(nil, unable))
	case alike < maxSums || r.State.Desc.System():
		var m *summing
		m = r.sumAt(at.Index, paced, func(sum state.Sum, err error) {
			m.release()
			answer := append(wire.Append(nil, summed), sum[:]...)
			if err != nil {
				answer = wire.Append(nil, unable)
			}
			for _, asker := range m.askers {
				asker.Send(peer.SumTopic, at.Index, answer)
			}
		})
		m.askers = append(m.askers, a.Sender)
	}
}
