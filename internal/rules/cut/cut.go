// Package cut has the rules that make a backup one instant, with no clock.
//
// A coordinator names the live processes and tells each to hold: to log no user's
// write and acquire no user range's lease. When all have answered, it tells them to
// resume. That moment is the backup's instant. A process that resumes stamps the
// cut's epoch on what it proposes. A range's first entry of that epoch is its mark,
// and the backup has the range as it was just before the mark.
//
// Every write before a mark was then proposed before the instant, and every write
// from a mark on after it. So if write B began after write A was
// acknowledged or seen, a backup that has B has A.
//
// The coordinator must use a cut only if every named process confirmed that it was
// still holding when told to resume, and must use only the marks that Named.Admits.
package cut

import (
	"errors"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// MaxHold is the longest that a process holds, and so the longest that a backup can
// delay a request. It affects only whether a cut succeeds, never whether it is right.
const MaxHold = 250 * time.Millisecond

var (
	// ErrBusy means that the process is holding for another cut, or has seen a later one.
	ErrBusy = errors.New("another backup is choosing its instant")
	// ErrLapsed means that the process stopped holding before it was told to resume.
	ErrLapsed = errors.New("the node stopped holding writes before it was told to resume")
)

// Epoch names one cut. A range's epoch never falls.
type Epoch = replica.Epoch

// After returns an epoch above latest. Its lower half is random, so that two
// coordinators that cannot see each other's cuts do not mistake each other's marks
// for their own.
func After(latest Epoch, random uint32) Epoch { return (latest>>32+1)<<32 | Epoch(random) }

// IsMark reports whether an entry that took its range from one epoch to another is
// e's mark. An entry of a later epoch is not, because it may have been acknowledged
// before e's instant.
func IsMark(e, before, after Epoch) bool { return before < e && after == e }

// Gate is one process's part in cuts. The zero Gate is open and stamps nothing.
type Gate struct {
	// resumed is the latest cut that was confirmed here. A hold that lapses leaves it
	// alone, so no entry has an epoch before that epoch's instant.
	resumed Epoch
	// held is the cut that is being held for, until the given time, or zero.
	held  Epoch
	until clock.Mono
}

// Hold closes the gate for e.
func (g *Gate) Hold(e Epoch, now clock.Mono) error {
	if g.Holding() || e <= g.resumed {
		return ErrBusy
	}
	g.held, g.until = e, now.Add(MaxHold)
	return nil
}

// Resume opens the gate, and confirms that it has been closed ever since Hold(e).
func (g *Gate) Resume(e Epoch) error {
	if !g.Holding() || g.held != e {
		return ErrLapsed
	}
	g.resumed, g.held = e, 0
	return nil
}

// Abandon opens the gate if it is closed for e, which can then never be confirmed.
func (g *Gate) Abandon(e Epoch) {
	if g.held == e {
		g.held = 0
	}
}

// Holding reports whether users' writes and acquisitions must wait.
func (g *Gate) Holding() bool { return g.held != 0 }

// Lapse abandons the present hold if its time is up. It returns when it next might.
func (g *Gate) Lapse(now clock.Mono) clock.Mono {
	if g.Holding() && now < g.until {
		return g.until
	}
	g.held = 0
	return clock.Never
}

// Stamp returns the epoch for an entry of a range that is known to have reached the
// given one. It is zero, which costs the log least, once the range has caught up.
func (g *Gate) Stamp(reached Epoch) Epoch {
	if reached >= g.resumed {
		return 0
	}
	return g.resumed
}

// Process names one run of one node.
type Process struct {
	Node    ranges.NodeID
	Process ranges.ProcessID
}

// Named is the set of processes that held for a cut, and confirmed it.
type Named map[Process]bool

// Admits reports whether a mark may be used, given who had last acquired the range's
// lease before it. That is the zero Process if nobody ever had.
//
// A named process acquired the lease before it held, and proposed no write between
// holding and stamping, so all that precedes the mark was proposed before the instant. Any
// other process may have gone on taking writes after the instant.
func (n Named) Admits(lastHolder Process) bool { return lastHolder == Process{} || n[lastHolder] }
