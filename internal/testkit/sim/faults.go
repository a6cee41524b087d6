package sim

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/store/loop"
)

// fault is something wrong, until it is lifted.
type fault struct {
	name string
	undo []func()
}

// inflict applies harm to each of the machines.
func (w *world) inflict(name string, machines []*machine, harm func(*machine) (undo func())) *fault {
	f := &fault{name: fmt.Sprintf("%s %v", name, machines)}
	w.note(0, "FAULT %s", f.name)
	w.tally.Faults++
	w.faults = append(w.faults, f)
	for _, m := range machines {
		f.undo = append(f.undo, harm(m))
	}
	return f
}

// lift does nothing the second time.
func (w *world) lift(f *fault) {
	if i := slices.Index(w.faults, f); i >= 0 {
		w.faults = slices.Delete(w.faults, i, i+1)
		w.note(0, "LIFT %s", f.name)
		for _, undo := range f.undo {
			undo()
		}
	}
}

func (w *world) heal() {
	for len(w.faults) > 0 {
		w.lift(w.faults[0])
	}
}

func (w *world) kill(machines ...*machine) *fault {
	return w.inflict("kill", machines, func(m *machine) func() {
		m.kill()
		return m.start
	})
}

// crash is kill on a machine that stays up, and so closes the process's connections.
func (w *world) crash(machines ...*machine) *fault {
	for _, m := range machines {
		if m.process != nil {
			m.process.hangUp()
		}
	}
	return w.kill(machines...)
}

func (w *world) shutDown(machines ...*machine) *fault {
	return w.inflict("shut down", machines, func(m *machine) func() {
		if m.process != nil {
			m.process.stop()
		}
		return m.start
	})
}

func (w *world) cutPower(machines ...*machine) *fault {
	return w.inflict("cut power to", machines, func(m *machine) func() {
		m.cutPower()
		return m.start
	})
}

// crashInJob ends each process in the middle of its next job in the lane.
func (w *world) crashInJob(lane loop.Lane, losePower bool, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("crash in a job of lane %d, losing power %t,", lane, losePower), machines, func(m *machine) func() {
		p := m.process
		if p == nil {
			return m.start
		}
		p.doom = &doom{lane: lane, syncs: pick(w, 0, 0, 0, 1, 2, 3, 4), die: func() {
			w.note(0, "%v crashes", m)
			if losePower {
				m.cutPower()
			}
			m.kill()
		}}
		return func() {
			p.doom = nil
			m.start()
		}
	})
}

func (w *world) pause(freeze bool, machines ...*machine) *fault {
	name := "pause"
	if freeze {
		name = "pause, with its monotonic clock,"
	}
	return w.inflict(name, machines, func(m *machine) func() {
		p := m.process
		if p == nil {
			return func() {}
		}
		p.pause(freeze)
		return p.resume
	})
}

// starve makes the loop wait up to lag for the CPU before each turn.
func (w *world) starve(lag time.Duration, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("starve, by %v a turn,", lag), machines, func(m *machine) func() {
		p := m.process
		if p == nil {
			return func() {}
		}
		p.lag += lag
		return func() { p.lag -= lag }
	})
}

// The parts of a disk that can stall.
var (
	wholeDisk = []loop.Lane{loop.LogLane, loop.ApplyLane, loop.ChoreLane, loop.EvaluateLane}
	logOnly   = wholeDisk[:1]
	dataOnly  = wholeDisk[1:]
)

func (w *world) stall(lanes []loop.Lane, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("stall lanes %v of", lanes), machines, func(m *machine) func() {
		for _, lane := range lanes {
			m.stalls[lane]++
		}
		return func() {
			for _, lane := range lanes {
				m.stalls[lane]--
			}
			if m.process != nil {
				m.process.retryStuck()
			}
		}
	})
}

func (w *world) slowDisk(by time.Duration, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("slow by %v the disk of", by), machines, func(m *machine) func() {
		m.slowness += by
		return func() { m.slowness -= by }
	})
}

func (w *world) slowSyncs(by time.Duration, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("slow by %v the syncs of", by), machines, func(m *machine) func() {
		m.syncDelay += by
		return func() { m.syncDelay -= by }
	})
}

func (w *world) slowApplies(by time.Duration, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("slow by %v the engine of", by), machines, func(m *machine) func() {
		m.applyDelay += by
		return func() { m.applyDelay -= by }
	})
}

// loseSnapshots breaks the connection of each one that the machines send with any of the groups.
func (w *world) loseSnapshots(of groupSet, machines ...*machine) *fault {
	return w.inflict("break snapshots from", machines, func(m *machine) func() {
		m.losingSnapshots |= of
		return func() { m.losingSnapshots &^= of }
	})
}

func (w *world) drain(machines ...*machine) *fault {
	return w.inflict("drain", machines, func(m *machine) func() {
		set := func(draining bool) {
			m.draining = draining
			if p := m.process; p != nil {
				p.do(func() { p.store.Peers.SetDraining(draining) })
			}
		}
		set(true)
		return func() { set(false) }
	})
}

func (w *world) skewClock(by time.Duration, machines ...*machine) *fault {
	return w.inflict(fmt.Sprintf("set to %v the wall clock of", by), machines, func(m *machine) func() {
		m.stepClock(by)
		return func() { m.stepClock(0) }
	})
}

// direction is which of some machines' traffic with others is harmed.
type direction uint8

const (
	outbound direction = 1 << iota
	inbound
	bothWays = outbound | inbound
)

func (d direction) String() string {
	return [...]string{outbound: "from", inbound: "to", bothWays: "to and from"}[d]
}

var cut = harm{loss: 1}

func (h harm) String() string {
	if h == cut {
		return "cut"
	}
	return fmt.Sprintf("impair (loss %v, duplication %v, delay %v, jitter %v, %v a KiB)", h.loss, h.duplication, h.delay, h.jitter, h.perKilobyte)
}

func (w *world) impair(h harm, d direction, these, those []*machine) *fault {
	return w.inflict(fmt.Sprintf("%v links of %v %v", h, those, d), these, func(m *machine) func() {
		var out, in impairment
		if d&outbound != 0 {
			out = impairment{setOf(m), setOf(those...), h}
		}
		if d&inbound != 0 {
			in = impairment{setOf(those...), setOf(m), h}
		}
		undoOut, undoIn := w.network.impair(out), w.network.impair(in)
		return func() {
			undoOut()
			undoIn()
		}
	})
}

func (w *world) allBut(machines []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), setOf(machines...).has)
}

// restore restarts the machine from a backup of its disk. A copy made file by file
// is marked as one, and an image of the whole device is not.
func (m *machine) restore(backup drive, copied bool) {
	m.note(0, "FAULT restore an old disk, marked as a copy %t, on %v", copied, m)
	m.kill()
	m.disk, m.lostHistory = backup.synced(), true
	m.disk.old, m.disk.copied = true, copied
	m.newMarker(false)
	m.start()
}
