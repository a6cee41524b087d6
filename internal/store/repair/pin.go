package repair

import (
	"errors"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

var errUnpinned = errors.New("the replica was closed before it could be read")

// Pin is a replica's stored data as it is, or will be, just after one entry. Its
// methods run on the loop, and never wait for the worker that may be reading it.
type Pin struct {
	replica *Upkeep
	index   uint64
	// ready runs on the loop when the data can be read, or never will be.
	ready func(error)

	mu   sync.Mutex
	snap *state.Snapshot
	// reading means that a worker has snap, and must close it if it is released meanwhile.
	reading, released bool
}

// PinAt pins the replica at an entry that it has not passed. The caller releases the pin.
func (r *Upkeep) PinAt(index uint64, ready func(error)) *Pin {
	p := &Pin{replica: r, index: index, ready: ready}
	r.service.pins = append(r.service.pins, p)
	r.awaited = append(r.awaited, p)
	r.takePins()
	return p
}

// TakePins follows each applied entry.
func (s *Service) TakePins(r *replicas.Replica) {
	if len(s.pins) > 0 {
		Of(r).takePins()
	}
}

func (r *Upkeep) takePins() {
	if len(r.awaited) == 0 || r.Closed {
		return
	}
	s, at := r.service, r.State
	r.awaited = slices.DeleteFunc(r.awaited, func(p *Pin) bool {
		if p.index != at.Applied.Index {
			return false
		}
		births := r.Births
		r.Enqueue(apply.Task{Alone: func() {
			snap := s.loop.Engine.Snapshot(at, 0)
			snap.Births = births
			p.mu.Lock()
			p.snap = snap
			p.closeIfUnwanted()
			p.mu.Unlock()
			s.loop.Post(func() { p.report(p.ready, nil) }, nil)
		}})
		return true
	})
}

// failPins follows the replica's closing. Those that it has already taken stay good.
func (r *Upkeep) failPins() {
	for _, p := range r.awaited {
		r.service.loop.Post(func() { p.report(p.ready, errUnpinned) }, nil)
	}
	r.awaited = nil
}

// report calls then, unless the pin has been released.
func (p *Pin) report(then func(error), err error) {
	if !p.released {
		then(err)
	}
}

// read runs job on a worker, and then then on the loop, unless the pin is released first.
// If the job finds damage, the replica is noted as damaged.
func (p *Pin) read(job func(*state.Snapshot) error, then func(error)) {
	s := p.replica.service
	s.loop.Workers.Go(loop.ChoreLane, func() {
		p.mu.Lock()
		snap := p.snap
		p.reading = snap != nil
		p.mu.Unlock()
		if snap == nil {
			return
		}
		err := job(snap)
		p.mu.Lock()
		p.reading = false
		p.closeIfUnwanted()
		p.mu.Unlock()
		s.loop.Post(func() {
			p.replica.noteReadError(err)
			p.report(then, err)
		}, nil)
	})
}

// Detach releases a pin that is ready and not being read, and leaves closing its
// snapshot to the caller.
func (p *Pin) Detach() *state.Snapshot {
	p.mu.Lock()
	snap := p.snap
	p.snap = nil
	p.mu.Unlock()
	p.release()
	return snap
}

// release may be called more than once.
func (p *Pin) release() {
	r := p.replica
	same := func(other *Pin) bool { return other == p }
	r.service.pins = slices.DeleteFunc(r.service.pins, same)
	r.awaited = slices.DeleteFunc(r.awaited, same)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.released = true
	p.closeIfUnwanted()
}

// closeIfUnwanted needs p.mu.
func (p *Pin) closeIfUnwanted() {
	if p.released && !p.reading && p.snap != nil {
		p.snap.Close()
		p.snap = nil
	}
}
