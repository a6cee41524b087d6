package node

import (
	"context"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// gateEvery is how often a node that serves looks at itself, and gateRecheck one that does not.
	gateEvery   = 500 * time.Millisecond
	gateRecheck = 50 * time.Millisecond
	// gateTimeout lets a hiccup pass without costing clients their connections.
	gateTimeout = 250 * time.Millisecond
)

// keepGate turns clients away while the store cannot serve, so that those with other addresses
// use them. Until it first can, the gate stays as the lobby left it: an init may be under way.
func (m *member) keepGate(ctx context.Context) {
	var failingSince time.Time
	for served, running := false, true; running; {
		pause := gateRecheck
		switch {
		case !m.store.Monitor.Status().Unable:
			served, failingSince, pause = true, time.Time{}, gateEvery
			m.etcdWrites.Resume()
			m.endpoint.TurnNewAway(false)
		case !served:
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) >= gateTimeout:
			m.endpoint.TurnNewAway(true)
			m.etcdWrites.Interrupt(m.endpoint.TurnAway)
		}
		running = system.Pause(ctx, pause)
	}
}
