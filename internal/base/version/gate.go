package version

import "sync/atomic"

// Stage is how far a node has come in an upgrade. Neither number ever falls.
//
// An upgrade raises every member's floor before it raises the active version anywhere.
// So by the time that a node uses a new format, no member talks to an earlier program.
type Stage struct {
	// Floor is the version that a program must speak to talk to the node or to open its
	// directory. It is never below Active.
	Floor Cluster `json:"floor"`
	// Active is the cluster's version, as far as the node knows.
	Active Cluster `json:"active"`
}

// At returns the stage of a node that knows its cluster to be at version v.
func At(v Cluster) Stage { return Stage{Floor: v, Active: v} }

// Merge returns the stage of a node at s that has heard of other. It keeps within the
// versions that this program speaks, so the zero Stage stands for the oldest.
func (s Stage) Merge(other Stage) Stage {
	active := min(max(s.Active, other.Active, Oldest), Latest)
	return Stage{Floor: min(max(s.Floor, other.Floor, active), Latest), Active: active}
}

// Gate holds a node's stage. It is safe for any goroutine, and never blocks.
type Gate struct {
	stage atomic.Pointer[Stage]
}

// NewGate returns a gate at version v.
func NewGate(v Cluster) *Gate {
	g := new(Gate)
	g.stage.Store(new(Stage{}.Merge(At(v))))
	return g
}

// Stage returns how far the node has come.
func (g *Gate) Stage() Stage { return *g.stage.Load() }

// Active returns the cluster's version, as far as the node knows.
func (g *Gate) Active() Cluster { return g.Stage().Active }

// Allows reports whether the node may use f. Once it is true, it stays true.
func (g *Gate) Allows(f Feature) bool { return g.Active() >= f.Least() }

// Require is Allows for a feature that a caller has asked for. The error is a *TooEarlyError.
func (g *Gate) Require(f Feature) error {
	if active := g.Active(); active < f.Least() {
		return &TooEarlyError{Feature: f, Active: active}
	}
	return nil
}

// Raise notes that the cluster has reached v, and reports whether that was news.
func (g *Gate) Raise(v Cluster) bool { return g.Advance(At(v)) }

// Advance merges a stage into the gate's, and reports whether it was news. Reports can
// arrive out of order, so an earlier stage changes nothing.
func (g *Gate) Advance(to Stage) bool {
	for {
		old := g.stage.Load()
		next := old.Merge(to)
		if next == *old {
			return false
		}
		if g.stage.CompareAndSwap(old, &next) {
			return true
		}
	}
}
