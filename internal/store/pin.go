package store

import (
	"errors"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/internal/storage/state"
)

var errUnpinned = errors.New("the replica was closed before it could be read")

// pin is a replica's stored data as it is, or will be, just after one entry. Its
// methods run on the loop, and never wait for the worker that may be reading it.
type pin struct {
	replica *localReplica
	index   uint64
	// ready runs on the loop when the data can be read, or never will be.
	ready func(error)

	mu   sync.Mutex
	snap *state.Snapshot
	// reading means that a worker has snap, and must close it if it is released meanwhile.
	reading, released bool
}

// pinAt pins the replica at an entry that it has not passed. The caller releases the pin.
func (r *localReplica) pinAt(index uint64, ready func(error)) *pin {
	p := &pin{replica: r, index: index, ready: ready}
	r.store.repairs.pins = append(r.store.repairs.pins, p)
	r.upkeep.awaited = append(r.upkeep.awaited, p)
	r.takePins()
	return p
}

// takePins follows each applied entry.
func (r *localReplica) takePins() {
	if len(r.upkeep.awaited) == 0 || r.closed {
		return
	}
	s, at := r.store, r.state
	r.upkeep.awaited = slices.DeleteFunc(r.upkeep.awaited, func(p *pin) bool {
		if p.index != at.Applied.Index {
			return false
		}
		births := r.upkeep.births
		r.enqueue(task{alone: func() {
			snap := s.cfg.Engine.Snapshot(at, 0)
			snap.Births = births
			p.mu.Lock()
			p.snap = snap
			p.closeIfUnwanted()
			p.mu.Unlock()
			s.inbox.post(func() { p.report(p.ready, nil) }, nil)
		}})
		return true
	})
}

// failPins follows the replica's closing. Those that it has already taken stay good.
func (r *localReplica) failPins() {
	for _, p := range r.upkeep.awaited {
		r.store.inbox.post(func() { p.report(p.ready, errUnpinned) }, nil)
	}
	r.upkeep.awaited = nil
}

// report calls then, unless the pin has been released.
func (p *pin) report(then func(error), err error) {
	if !p.released {
		then(err)
	}
}

// read runs job on a worker, and then then on the loop, unless the pin is released first.
// If the job finds damage, the replica is noted as damaged.
func (p *pin) read(job func(*state.Snapshot) error, then func(error)) {
	s := p.replica.store
	s.cfg.Workers.Go(ChoreLane, func() {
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
		s.inbox.post(func() {
			p.replica.noteReadError(err)
			p.report(then, err)
		}, nil)
	})
}

// detach releases a pin that is ready and not being read, and leaves closing its
// snapshot to the caller.
func (p *pin) detach() *state.Snapshot {
	p.mu.Lock()
	snap := p.snap
	p.snap = nil
	p.mu.Unlock()
	p.release()
	return snap
}

// release may be called more than once.
func (p *pin) release() {
	r := p.replica
	same := func(other *pin) bool { return other == p }
	r.store.repairs.pins = slices.DeleteFunc(r.store.repairs.pins, same)
	r.upkeep.awaited = slices.DeleteFunc(r.upkeep.awaited, same)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.released = true
	p.closeIfUnwanted()
}

// closeIfUnwanted needs p.mu.
func (p *pin) closeIfUnwanted() {
	if p.released && !p.reading && p.snap != nil {
		p.snap.Close()
		p.snap = nil
	}
}
