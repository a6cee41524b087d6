package raftlog

import (
	"fmt"
	"math"
	"slices"
)

// StartReload plans a read of every released entry after index, which must not be before
// Base. It returns nil if there is none.
func (g *Group) StartReload(index uint64) *Load {
	if index >= g.released() {
		return nil
	}
	return g.StartLoad(index+1, g.released()+1, math.MaxInt)
}

// Recache undoes the release of the entries that StartReload read, so that they can be
// applied again to an older state. No other may have been released or truncated since.
func (g *Group) Recache(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	if first, last := entries[0].Index, entries[len(entries)-1].Index; first <= g.base.Index || last != g.released() {
		panic(fmt.Sprintf("raftlog: %+v: recache of [%d, %d], but (%d, %d] is released", g.key, first, last, g.base.Index, g.released()))
	}
	data := make([][]byte, len(entries))
	for i := range entries {
		data[i] = entries[i].Data
	}
	g.cache = slices.Concat(data, g.cache)
	clear(g.fewData[:])
}
