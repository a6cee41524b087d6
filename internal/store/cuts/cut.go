package cuts

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/apply"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/serve"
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
	// sealPause outlasts the wait between a backup's first cuts.
	sealPause = 10 * time.Second
)

var errTooManyCuts = fmt.Errorf("the node is at its limit of %d backups at once", maxCuts)

// Service is the store's part in backups, whose rules are in package cut. The loop owns it.
type Service struct {
	loop     *loop.Loop
	server   *serve.Server
	replicas *replicas.Set

	gate cut.Gate
	open []*Cut
	// writes and acquirers wait for the gate to open, in the order in which they came.
	writes    []*serve.Evaluated
	acquirers []*replicas.Replica
	// unmarked lists the ranges led here whose marks have yet to be logged since
	// resumedAt, and nextMarks is when to go on with them.
	unmarked             []*replicas.Replica
	resumedAt, nextMarks clock.Mono
	// sealsFrom is sealPause after the latest hold.
	sealsFrom clock.Mono
}

// New takes the parts of the store that it is built on.
func New(l *loop.Loop, server *serve.Server, set *replicas.Set) *Service {
	return &Service{loop: l, server: server, replicas: set}
}

// Cut holds what one node has pinned for one backup, until Release.
type Cut struct {
	service *Service
	epoch   cut.Epoch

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
	// Time is at least the timestamp of every entry before the mark, and below that of every later one.
	Time clock.Timestamp
}

// Identify reports this process's name, and the latest epoch that it has seen.
func (s *Service) Identify(done func(cut.Process, cut.Epoch, error)) {
	s.loop.Post(func() {
		latest := s.gate.Stamp(0)
		for _, e := range s.replicas.All() {
			latest = max(latest, e.Replica.State.Epoch)
		}
		done(s.process(), latest, nil)
	}, func() { done(cut.Process{}, 0, loop.ErrStopped) })
}

func (s *Service) process() cut.Process {
	return cut.Process{Node: s.loop.Node, Process: s.loop.Process}
}

// Hold begins a cut, if this is the named process. Users' writes then wait until
// Resume or Release, or for cut.MaxHold.
func (s *Service) Hold(named cut.Process, epoch cut.Epoch, done func(*Cut, error)) {
	s.loop.Post(func() {
		var err error
		switch {
		case named != s.process():
			err = fmt.Errorf("this is process %d of node %d, and the cut names another", s.loop.Process, s.loop.Node)
		case len(s.open) == maxCuts:
			err = errTooManyCuts
		case len(s.unmarked) > 0:
			err = cut.ErrBusy // A later epoch would spoil the marks that are still to come.
		default:
			err = s.gate.Hold(epoch, s.loop.Now.Mono)
		}
		if err != nil {
			done(nil, err)
			return
		}
		c := &Cut{service: s, epoch: epoch, byRange: map[ranges.ID]*Pin{}}
		s.open, s.sealsFrom = append(s.open, c), s.loop.Now.Mono.Add(sealPause)
		done(c, nil)
	}, func() { done(nil, loop.ErrStopped) })
}

// Resume ends the hold. It reports nil only if nothing else had ended it.
func (c *Cut) Resume(done func(error)) {
	s := c.service
	s.loop.Post(func() {
		err := s.gate.Resume(c.epoch)
		if err == nil {
			s.unmarked, s.resumedAt = nil, s.loop.Now.Mono
			for _, e := range s.replicas.All() {
				if e.Replica.Leadership() != nil && !e.Desc.System() {
					s.unmarked = append(s.unmarked, e.Replica)
				}
			}
		}
		s.releaseHeld()
		done(err)
	}, func() { done(loop.ErrStopped) })
}

// Release ends the hold if it is still on, and closes the pins. It may wait for the engine.
func (c *Cut) Release() {
	s := c.service
	s.loop.Post(func() {
		s.gate.Abandon(c.epoch)
		s.releaseHeld()
		s.open = slices.DeleteFunc(s.open, func(other *Cut) bool { return other == c })
		if len(s.open) == 0 {
			s.unmarked = nil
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
	s := c.service
	s.loop.Post(func() {
		var unmarked []*ranges.Descriptor
		for _, e := range s.replicas.All() {
			if !e.Desc.System() && e.Replica.State.Epoch < c.epoch {
				unmarked = append(unmarked, e.Desc)
			}
		}
		done(unmarked, nil)
	}, func() { done(nil, loop.ErrStopped) })
}

// add runs on the applier's worker, when the engine has the range exactly as of at.
func (c *Cut) add(at *replica.State) {
	holder, _ := at.Desc.Replica(at.Lease.Holder.Replica)
	pin := &Pin{
		Export: c.service.loop.Engine.Export(at), Desc: at.Desc, Index: at.Applied.Index, Time: at.Time,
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

// EpochToStamp returns the Epoch of a command that is proposed now.
func (s *Service) EpochToStamp(r *replicas.Replica) cut.Epoch {
	if r.State.Desc.System() {
		return 0
	}
	return s.gate.Stamp(r.State.Epoch)
}

// PinAtMark follows each entry that moves the replica on from before, and must come
// before the entry's own work is given to the applier.
func (s *Service) PinAtMark(r *replicas.Replica, before replica.State) {
	for _, c := range s.open {
		if cut.IsMark(c.epoch, before.Epoch, r.State.Epoch) && !r.Damaged() {
			at := before
			r.Cursor.ApplyDeferred()
			r.Cursor.Submit(&apply.Task{State: at, Alone: func() { c.add(&at) }})
		}
	}
}

// HoldsWrite reports whether e has been put off until the gate opens.
func (s *Service) HoldsWrite(e *serve.Evaluated) bool {
	if !s.gate.Holding() || e.System() {
		return false
	}
	s.writes = append(s.writes, e)
	return true
}

// HoldsAcquisition reports whether the replica must wait for the gate to open before it
// acquires its lease. An acquisition during a hold would hide, behind this process's
// name, whatever the previous holder had written after the backup's instant.
func (s *Service) HoldsAcquisition(r *replicas.Replica) bool {
	if !s.gate.Holding() || r.State.Desc.System() {
		return false
	}
	s.acquirers = append(s.acquirers, r)
	return true
}

// HoldsSeal reports whether a backup may be about to try again. A cut fails if a range
// was sealed before it and is merged after it, and the next one should find no such range.
func (s *Service) HoldsSeal() bool { return s.loop.Now.Mono < s.sealsFrom }

// HoldsMerge reports whether the gate is closed. A merge could bring in writes from after the backup's instant.
func (s *Service) HoldsMerge() bool { return s.gate.Holding() }

// releaseHeld lets go of whatever waits for the gate, if that is open.
func (s *Service) releaseHeld() {
	if s.gate.Holding() {
		return
	}
	writes, acquirers := s.writes, s.acquirers
	s.writes, s.acquirers = nil, nil
	for _, r := range acquirers {
		r.Poke()
	}
	for _, e := range writes {
		s.replicas.ProposeWrite(e)
	}
}

// TendCuts ends a hold that has gone on too long, and logs the marks that are due. It
// returns when it next has something to do.
func (s *Service) TendCuts() clock.Mono {
	now := s.loop.Now.Mono
	if s.gate.Holding() && s.server.Counts.ProposedBytes.Load() > maxHeldWriteBytes {
		for _, open := range s.open {
			s.gate.Abandon(open.epoch)
		}
	}
	wake := s.gate.Lapse(now)
	s.releaseHeld()
	if len(s.unmarked) == 0 {
		return wake
	}
	if now >= s.nextMarks {
		s.nextMarks = now.Add(markStep)
		for range min(marksPerStep, len(s.unmarked)) {
			r := s.unmarked[0]
			if s.unmarked = s.unmarked[1:]; !r.AnnounceMark() && now.Sub(s.resumedAt) < markRetries {
				s.unmarked = append(s.unmarked, r)
			}
		}
	}
	return min(wake, s.nextMarks)
}

// HeldRequests returns the writes that wait for the gate.
func (s *Service) HeldRequests() (held []serve.Request) {
	for _, e := range s.writes {
		held = append(held, e.Request)
	}
	return held
}
