package sim

import (
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/stamp"
	"tallybrook.example/leasekeeper/internal/rules/support"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// wallCorrection is how long after a thaw a machine's wall clock is put right.
const wallCorrection = 3 * time.Second

// freezing is what a process keeps of freezes that stop both of its clocks.
type freezing struct {
	// frozenWall is what the wall clock reads during one, or zero.
	frozenWall clock.Wall
	// unawareUntil is when, by its monotonic clock, it stops counting the promises from before the last.
	unawareUntil clock.Mono
}

// freezeMachine stops processes with both of their clocks, which then go on from where they were.
func (w *world) freezeMachine(machines ...*machine) *fault {
	return w.inflict("freeze, with both clocks,", machines, func(m *machine) func() {
		p := m.process
		if p == nil {
			return func() {}
		}
		p.pause(true)
		p.frozenWall, p.unawareUntil = p.Now().Wall, p.frozenAt.Add(support.Counted(support.MaxLength))
		return p.resume
	})
}

func (p *process) thawWall() {
	if p.frozenWall == 0 {
		return
	}
	m, lost := p.machine, p.wall().Sub(p.frozenWall)
	m.behind, p.frozenWall = m.behind+lost, 0
	m.after(wallCorrection, func() {
		m.behind -= lost
		m.stepClock(m.skew)
	})
}

// freeze stops the wild machine once, or in bursts. It often wakes cut off, so that only a
// stamp can tell it that it has been replaced.
func (c *chaos) freeze() *fault {
	if c.chance(0.3) {
		var at time.Duration
		for range 20 {
			length := c.between(20*time.Millisecond, 600*time.Millisecond)
			c.after(at, func() { c.freezeFor(length) })
			at += length + c.between(5*time.Millisecond, 120*time.Millisecond)
		}
		return nil
	}
	length, wild := c.between(100*time.Millisecond, 4*time.Second), []*machine{c.wild}
	c.freezeFor(length)
	if c.chance(0.7) {
		f := c.impair(cut, pick(c.world, bothWays, inbound), wild, c.allBut(wild))
		c.after(length+c.between(0, time.Second), func() { c.lift(f) })
	}
	return nil
}

func (c *chaos) freezeFor(length time.Duration) {
	if !c.over {
		f := c.freezeMachine(c.wild)
		c.after(length, func() { c.lift(f) })
	}
}

// withoutUnseenLosses leaves out the leases that a lately frozen process cannot know it has
// lost. It must answer no read under them, which the history's check sees to.
func (l *leaseWatch) withoutUnseenLosses(p *process, held []stats.Held) []stats.Held {
	if p.Now().Mono >= p.unawareUntil {
		return held
	}
	return slices.DeleteFunc(held, func(h stats.Held) bool {
		for g := range groupsOf(h.Desc).all() {
			if l.latest[g].sequence > h.Sequence {
				return true
			}
		}
		return false
	})
}

// sampledClock is what clients know of one machine's latest process.
type sampledClock struct {
	of      *api.ClockSample
	samples stamp.Samples
}

// clientsMachine is none of the nodes'.
const clientsMachine = maxMachines + 1

// trueTime is what clients' clocks read.
func (w *world) trueTime() clock.Time {
	return clock.Time{Wall: epoch.Add(w.now), Mono: clock.Mono(w.now)}
}

// sampleClock has clients sample the process for as long as it runs, as busy routers do.
func (p *process) sampleClock() {
	asked := p.trueTime()
	p.after(localDelay, func() {
		p.do(func() {
			sample, known := p.store.Server.SampleClock(), &p.sampled
			if known.of.GetProcess() != sample.Process || known.of.GetNodeId() != sample.NodeId {
				*known = sampledClock{of: sample}
			}
			known.samples.Add(asked, clock.Mono(sample.Nanos))
			p.after(2*stamp.Every, p.sampleClock)
		})
	})
}

// stampFor returns the stamp of an attempt that is being sent to node, or nil.
func (c *call) stampFor(node ranges.NodeID) *api.Stamp {
	known := &c.nodes[node-1].sampled
	best := known.samples.Best(c.trueTime())
	if c.unstamped || c.op.verb.writes() {
		return nil
	}
	made := &api.Stamp{WallNanos: int64(c.trueTime().Wall)}
	if best.Valid() {
		made.Sample = &api.ClockSample{NodeId: known.of.NodeId, Process: known.of.Process, Nanos: int64(best.Sampled)}
		made.ElapsedNanos, made.Machine = int64(best.Elapsed), clientsMachine
	}
	return made
}
