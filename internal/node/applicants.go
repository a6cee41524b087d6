package node

import (
	"maps"
	"sync"
)

// applicants remembers the directories that have asked to succeed the node that they were.
// A recovery must not go on without their files just because one is down for a moment.
type applicants struct {
	mu sync.Mutex
	// addrs is by the node that each directory was.
	addrs map[uint32]string
}

func (a *applicants) note(was uint32, addr string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.addrs == nil {
		a.addrs = map[uint32]string{}
	}
	a.addrs[was] = addr
}

func (a *applicants) list() map[uint32]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.addrs)
}
