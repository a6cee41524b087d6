package model

import (
	"fmt"
	"slices"
	"strings"
)

// Result is what a search found.
type Result struct {
	// States counts those visited. All that differ only in the peers' names are one.
	States int
	// Found is empty if the search ran out of states. Otherwise History leads to it.
	Found   string
	History string

	end state
}

// goal says what it has found in a step and the state after it, if anything.
type goal func(step, *state) string

// key is a state, small and with its peers sorted.
type key struct {
	core  uint32
	peers [maxPeers]uint16
}

// table numbers the values that it is shown.
type table[T comparable] struct {
	values  []T
	numbers map[T]int
}

func (t *table[T]) number(value T) int {
	n, ok := t.numbers[value]
	if !ok {
		n = len(t.values)
		t.values, t.numbers[value] = append(t.values, value), n
	}
	return n
}

// space is the states found so far, in the order of finding.
type space struct {
	cores   table[core]
	peers   table[peer]
	seen    map[key]struct{}
	keys    []key
	parents []uint32
}

func newSpace() *space {
	return &space{cores: table[core]{numbers: map[core]int{}}, peers: table[peer]{numbers: map[peer]int{}}, seen: map[key]struct{}{}}
}

// key returns s's key, given that of a state that has most of its parts.
func (sp *space) key(s, near *state, k key) key {
	if near == nil || s.core != near.core {
		k.core = uint32(sp.cores.number(s.core))
	}
	for i := range s.peers {
		if near == nil || s.peers[i] != near.peers[i] {
			k.peers[i] = uint16(sp.peers.number(s.peers[i]))
		}
	}
	slices.Sort(k.peers[:])
	return k
}

func (sp *space) state(k key) state {
	s := state{core: sp.cores.values[k.core]}
	for i, n := range k.peers {
		s.peers[i] = sp.peers.values[n]
	}
	return s
}

func (sp *space) add(k key, parent int) {
	if _, seen := sp.seen[k]; !seen {
		sp.seen[k] = struct{}{}
		sp.keys, sp.parents = append(sp.keys, k), append(sp.parents, uint32(parent))
	}
}

// search goes breadth first, so the history that it finds is a shortest one.
func (m *Model) search(start state, want goal) Result {
	sp := newSpace()
	sp.add(sp.key(&start, nil, key{}), 0)

	var at int
	var from, next state
	var found bool
	visit := func(taken step, s state) {
		next = s
		found = found || want(taken, &next) != ""
		sp.add(sp.key(&next, &from, sp.keys[at]), at)
	}
	for ; at < len(sp.keys); at++ {
		from = sp.state(sp.keys[at])
		m.steps(from, visit)
		if found {
			return m.replay(sp, start, at, want)
		}
	}
	return Result{States: len(sp.keys)}
}

// replay walks to the state numbered last, and then to the goal. It does not sort
// the peers, so each keeps one name throughout.
func (m *Model) replay(sp *space, start state, last int, want goal) Result {
	var path []key
	for at := last; at != 0; at = int(sp.parents[at]) {
		path = append(path, sp.keys[at])
	}
	result := Result{States: len(sp.keys), end: start}
	var history strings.Builder
	take := func(right func(step, *state) bool) {
		done := false
		m.steps(result.end, func(taken step, s state) {
			if !done && right(taken, &s) {
				done, result.end = true, s
				fmt.Fprintf(&history, "%s %s\n", taken.node, taken.does)
			}
		})
		if !done {
			panic("a step depends on the order of the peers, after:\n" + history.String())
		}
	}
	for _, k := range slices.Backward(path) {
		take(func(_ step, s *state) bool { return sp.key(s, nil, key{}) == k })
	}
	take(func(taken step, s *state) bool {
		result.Found = want(taken, s)
		return result.Found != ""
	})
	result.History = history.String()
	return result
}
