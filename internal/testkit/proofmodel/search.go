package proofmodel

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// A Result has a short history that goes wrong, or none.
type Result struct {
	States  int
	History []string
	// Commits is false if no state has committed anything new.
	Commits bool
}

// Search visits every state that can follow from a healthy group.
func (m *Model) Search() Result {
	var starts []world
	for first := range 2 {
		w := healthy()
		if w.p[first].role = leader; m.Change {
			w.running |= only(extra)
		}
		starts = append(starts, w)
	}
	return m.searchFrom(starts...)
}

type find struct {
	world       world
	key, parent uint64
}

func (m *Model) searchFrom(starts ...world) (r Result) {
	const batch, breadthFirstUpTo = 1 << 13, 1 << 20
	parents, pending := map[uint64]uint64{}, []world{}
	for i := range starts {
		m.settle(&starts[i])
		parents[m.fingerprint(starts[i])], pending = 0, append(pending, starts[i])
	}
	for len(pending) > 0 {
		// Breadth first gives short histories, and depth first needs far less memory.
		var some []world
		if n := min(batch, len(pending)); len(parents) < breadthFirstUpTo {
			some, pending = pending[:n], pending[n:]
		} else {
			some, pending = pending[len(pending)-n:], pending[:len(pending)-n]
		}
		for _, f := range m.expand(some, parents) {
			if _, seen := parents[f.key]; seen {
				continue
			}
			parents[f.key], pending = f.parent, append(pending, f.world)
			r.States, r.Commits = len(parents), r.Commits || f.world.committed.length > starts[0].committed.length
			if f.world.lost || !m.OnlyLosses && f.world.mismatched() {
				r.History = m.retell(starts, parents, f.key)
				return r
			}
		}
	}
	return r
}

// expand returns the states that follow from some and have not been seen. It uses every core.
func (m *Model) expand(some []world, seen map[uint64]uint64) []find {
	finds := make([][]find, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for part := range finds {
		workers.Go(func() {
			for i := part; i < len(some); i += len(finds) {
				parent := m.fingerprint(some[i])
				m.next(&some[i], func(w world, _ step) {
					key := m.fingerprint(w)
					if _, old := seen[key]; !old {
						finds[part] = append(finds[part], find{w, key, parent})
					}
				})
			}
		})
	}
	workers.Wait()
	return slices.Concat(finds...)
}

func (m *Model) retell(starts []world, parents map[uint64]uint64, last uint64) (history []string) {
	var path []uint64
	for key := last; key != 0; key = parents[key] {
		path = append(path, key)
	}
	slices.Reverse(path)
	at := starts[slices.IndexFunc(starts, func(w world) bool { return m.fingerprint(w) == path[0] })]
	for _, key := range path[1:] {
		from, taken := at, step{}
		m.next(&from, func(w world, s step) {
			if taken.text == "" && m.fingerprint(w) == key {
				at, taken = w, s
			}
		})
		words := strings.NewReplacer("A", fmt.Sprint("n", taken.a+1), "B", fmt.Sprint("n", taken.b+1), "N", fmt.Sprint(taken.n))
		if history = append(history, words.Replace(taken.text)); at.lost || at.committed.length > from.committed.length {
			history[len(history)-1] += ", and the leader commits"
		}
	}
	if at.lost {
		return append(history, "so a committed entry has been replaced")
	}
	return append(history, "so two logs differ at one index and term")
}

var seed = maphash.MakeSeed()

// fingerprint sorts the processes that are interchangeable, so that most mirror images are visited once.
func (m *Model) fingerprint(w world) uint64 {
	var rank [processes]uint64
	for i := range w.p {
		rank[i] = w.rank(i)
	}
	order, fixed := [processes]int{0, 1, 2, 3, 4, 5}, 0
	if m.Change || m.Copy {
		fixed = 1
	}
	slices.SortFunc(order[fixed:extra], func(i, j int) int { return cmp.Compare(rank[i], rank[j]) })
	rename := func(s *set) {
		if old := *s; old != 0 {
			*s = 0
			for to, from := range order {
				*s |= old >> from & 1 << to
			}
		}
	}
	was := w.p
	for to, from := range order {
		p := &w.p[to]
		*p = was[from]
		rename(&p.vote)
		p.eachTally(func(t *tally) { rename(&t.all); rename(&t.proved) })
	}
	w.eachName(rename)
	rename(&w.running)
	rename(&w.rebooted)
	rename(&w.confirmed)
	return maphash.Comparable(seed, w)
}

// rank digests what is known of a process apart from its number.
func (w *world) rank(i int) (digest uint64) {
	mix := func(values ...uint8) {
		for _, v := range values {
			digest = digest*1099511628211 + uint64(v) + 1
		}
	}
	p := &w.p[i]
	if mix(p.term, uint8(p.role), uint8(p.applied), p.log.length, p.log.lastTerm(), uint8(p.vote.size()), uint8(p.votes.all.size())); w.rebooted.has(i) {
		mix(1)
	}
	if p.sawCopy {
		mix(2)
	}
	for j := range w.p {
		q, weight := &w.p[j], uint64(w.p[j].term)*0x9e3779b97f4a7c15
		q.eachTally(func(t *tally) {
			weight *= 1099511628211
			digest += weight * uint64(t.all>>i&1+t.proved>>i&1)
		})
	}
	return digest
}

func (p *process) eachTally(visit func(*tally)) {
	if p.role != follower {
		visit(&p.votes)
		for k := range p.log.length {
			visit(&p.acks[k])
		}
	}
}
