package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

const (
	// maxCuts bounds the backups that have pins on one node.
	maxCuts = 4
	// Held writes count towards the node's window for writes. At this much the hold is abandoned, so
	// that a backup does not make the node refuse any.
	maxHeldWriteBytes = 24 << 20
	// A holder logs marks at 1,000 a second, which is under four times the renewals of
	// an idle node at full size. All at once, they would delay its users' writes.
	marksPerStep = 25
	markStep     = 25 * time.Millisecond
	// markRetries is how long a leader keeps trying to log a mark. After that it is left to
	// the range's next entry, so that one stuck range does not keep other backups out.
	markRetries = 3 * time.Second
)

var errTooManyCuts = fmt.Errorf("the node is at its limit of %d backups at once", maxCuts)

// cuts is the store's part in backups, whose rules are in package cut. The loop owns it.
type cuts struct {
	gate cut.Gate
	open []*Cut
	// writes and acquirers wait for the gate to open, in the order in which they came.
	writes    []*evaluated
	acquirers []*localReplica
	// unmarked lists the ranges led here whose marks have yet to be logged since
	// resumedAt, and nextMarks is when to go on with them.
	unmarked             []*localReplica
	resumedAt, nextMarks clock.Mono
}

// Cut holds what one node has pinned for one backup, until Release.
type Cut struct {
	store *Store
	epoch cut.Epoch

	mu sync.Mutex
	// pins only grows, and byRange has the same pins. Both are nil after Release.
	pins    []*Pin
	byRange map[ranges.ID]*Pin
}

// Pin is a range as it was just before its mark. It outlasts the replica that made it.
type Pin struct {
	*state.Export
	Desc *ranges.Descriptor
	// Index is that of the last entry before the mark.
	Index      uint64
	LastHolder cut.Process
}

// Identify reports this process's name, and the latest epoch that it has seen.
func (s *Store) Identify(done func(cut.Process, cut.Epoch, error)) {
	s.inbox.post(func() {
		latest := s.cuts.gate.Stamp(0)
		for _, r := range s.replicas {
			latest = max(latest, r.state.Epoch)
		}
		done(s.process(), latest, nil)
	}, func() { done(cut.Process{}, 0, ErrStopped) })
}

func (s *Store) process() cut.Process { return cut.Process{Node: s.cfg.Node, Process: s.cfg.Process} }

// Hold begins a cut, if this is the named process. Users' writes then wait until
// Resume or Release, or for cut.MaxHold.
func (s *Store) Hold(named cut.Process, epoch cut.Epoch, done func(*Cut, error)) {
	s.inbox.post(func() {
		var err error
		switch {
		case named != s.process():
			err = fmt.Errorf("this is process %d of node %d, and the cut names another", s.cfg.Process, s.cfg.Node)
		case len(s.cuts.open) == maxCuts:
			err = errTooManyCuts
		case len(s.cuts.unmarked) > 0:
			err = cut.ErrBusy // A later epoch would spoil the marks that are still to come.
		default:
			err = s.cuts.gate.Hold(epoch, s.now.Mono)
		}
		if err != nil {
			done(nil, err)
			return
		}
		c := &Cut{store: s, epoch: epoch, byRange: map[ranges.ID]*Pin{}}
		s.cuts.open = append(s.cuts.open, c)
		done(c, nil)
	}, func() { done(nil, ErrStopped) })
}

// Resume ends the hold. It reports nil only if nothing else had ended it.
func (c *Cut) Resume(done func(error)) {
	s := c.store
	s.inbox.post(func() {
		err := s.cuts.gate.Resume(c.epoch)
		if err == nil {
			s.cuts.unmarked, s.cuts.resumedAt = nil, s.now.Mono
			for _, e := range s.index.all() {
				if e.replica.tenure != nil && !e.desc.System() {
					s.cuts.unmarked = append(s.cuts.unmarked, e.replica)
				}
			}
		}
		s.releaseHeld()
		done(err)
	}, func() { done(ErrStopped) })
}

// Release ends the hold if it is still on, and closes the pins. It may wait for the engine.
func (c *Cut) Release() {
	s := c.store
	s.inbox.post(func() {
		s.cuts.gate.Abandon(c.epoch)
		s.releaseHeld()
		s.cuts.open = slices.DeleteFunc(s.cuts.open, func(other *Cut) bool { return other == c })
		if len(s.cuts.open) == 0 {
			s.cuts.unmarked = nil
		}
	}, nil)

	c.mu.Lock()
	pins := c.pins
	c.pins, c.byRange = nil, nil
	c.mu.Unlock()
	// Closing the engine's oldest snapshot makes it look for compactions, so that goes last.
	for _, pin := range slices.Backward(pins) {
		pin.Close()
	}
}

// Pins returns the pins so far, in the order in which they were made.
func (c *Cut) Pins() []*Pin {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.pins)
}

// Pin returns the range's pin, or nil.
func (c *Cut) Pin(id ranges.ID) *Pin {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byRange[id]
}

// Unmarked reports the users' ranges whose local replicas have not reached the mark.
func (c *Cut) Unmarked(done func([]*ranges.Descriptor, error)) {
	s := c.store
	s.inbox.post(func() {
		var unmarked []*ranges.Descriptor
		for _, e := range s.index.all() {
			if !e.desc.System() && e.replica.state.Epoch < c.epoch {
				unmarked = append(unmarked, e.desc)
			}
		}
		done(unmarked, nil)
	}, func() { done(nil, ErrStopped) })
}

// add runs on the applier's worker, when the engine has the range exactly as of at.
func (c *Cut) add(at *replica.State) {
	holder, _ := at.Desc.Replica(at.Lease.Holder.Replica)
	pin := &Pin{
		Export: c.store.cfg.Engine.Export(at), Desc: at.Desc, Index: at.Applied.Index,
		LastHolder: cut.Process{Node: holder.Node, Process: at.Lease.Holder.Process},
	}
	c.mu.Lock()
	wanted := c.byRange != nil && c.byRange[at.Desc.ID] == nil
	if wanted {
		c.pins, c.byRange[at.Desc.ID] = append(c.pins, pin), pin
	}
	c.mu.Unlock()
	if !wanted {
		pin.Close()
	}
}

// epochToStamp returns the Epoch of a command that is proposed now.
func (r *localReplica) epochToStamp() cut.Epoch {
	if r.state.Desc.System() {
		return 0
	}
	return r.store.cuts.gate.Stamp(r.state.Epoch)
}

// pinAtMark follows each entry that moves the replica on from before, and must come
// before the entry's own work is given to the applier.
func (r *localReplica) pinAtMark(before *replica.State) {
	for _, c := range r.store.cuts.open {
		if cut.IsMark(c.epoch, before.Epoch, r.state.Epoch) && !r.damaged() {
			at := *before
			r.unshelve()
			r.submit(&task{state: at, alone: func() { c.add(&at) }})
		}
	}
}

// holdsWrite reports whether e has been put off until the gate opens.
func (s *Store) holdsWrite(e *evaluated) bool {
	if !s.cuts.gate.Holding() || e.system() {
		return false
	}
	s.cuts.writes = append(s.cuts.writes, e)
	return true
}

// holdsAcquisition reports whether the replica must wait for the gate to open before it
// acquires its lease. An acquisition during a hold would hide, behind this process's
// name, whatever the previous holder had written after the backup's instant.
func (r *localReplica) holdsAcquisition() bool {
	c := &r.store.cuts
	if !c.gate.Holding() || r.state.Desc.System() {
		return false
	}
	c.acquirers = append(c.acquirers, r)
	return true
}

// releaseHeld lets go of whatever waits for the gate, if that is open.
func (s *Store) releaseHeld() {
	c := &s.cuts
	if c.gate.Holding() {
		return
	}
	writes, acquirers := c.writes, c.acquirers
	c.writes, c.acquirers = nil, nil
	for _, r := range acquirers {
		r.poke()
	}
	for _, e := range writes {
		s.proposeWrite(e)
	}
}

// tendCuts ends a hold that has gone on too long, and logs the marks that are due. It
// returns when it next has something to do.
func (s *Store) tendCuts() clock.Mono {
	c, now := &s.cuts, s.now.Mono
	if c.gate.Holding() && s.board.proposedBytes.Load() > maxHeldWriteBytes {
		for _, open := range c.open {
			c.gate.Abandon(open.epoch)
		}
	}
	wake := c.gate.Lapse(now)
	s.releaseHeld()
	if len(c.unmarked) == 0 {
		return wake
	}
	if now >= c.nextMarks {
		c.nextMarks = now.Add(markStep)
		for range min(marksPerStep, len(c.unmarked)) {
			r := c.unmarked[0]
			if c.unmarked = c.unmarked[1:]; !r.announceMark() && now.Sub(c.resumedAt) < markRetries {
				c.unmarked = append(c.unmarked, r)
			}
		}
	}
	return min(wake, c.nextMarks)
}

// announceMark logs an extra renewal, which is the range's mark unless a write came
// first. Followers hear of its commit at once, so they pin without waiting for another
// entry. It reports false if it should be tried again later.
func (r *localReplica) announceMark() bool {
	t := r.tenure
	switch {
	case t == nil:
		return true // The next holder's acquisition will be the mark.
	case !r.holding() || r.store.self.condition == health.Silent || !r.hearsQuorum():
		return false
	}
	// The regular renewals stay spread out as they were.
	due := t.renewAt
	r.renew(consensus.Announced)
	t.renewAt = due
	return true
}
