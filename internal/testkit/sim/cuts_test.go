package sim

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"
)

var cutsEvery = flag.Int("cuts-every", 11, "play one in this many of the patterns of cuts")

// past is what has just happened to one replica's node.
type past uint8

const (
	stayedUp past = iota
	fellBehind
	restarted
	rebooted
	pasts
)

// pattern is five replicas, and the links that work between them.
type pattern struct {
	past [replicasPerRange]past
	// reaches has a bit for each replica that this one can talk to, itself included.
	reaches [replicasPerRange]uint8
}

func (p pattern) String() string {
	var words []string
	for i, reaches := range p.reaches {
		words = append(words, fmt.Sprintf("%s:%05b", [...]string{"up", "behind", "restarted", "rebooted"}[p.past[i]], bits.Reverse8(reaches)>>3))
	}
	return strings.Join(words, " ")
}

// allowsLease reports whether some replica reaches a majority that has not rebooted, or everybody.
func (p pattern) allowsLease() bool {
	var proved uint8
	for i, was := range p.past {
		if was != rebooted {
			proved |= 1 << i
		}
	}
	return slices.ContainsFunc(p.reaches[:], func(reaches uint8) bool {
		return 2*bits.OnesCount8(reaches&proved) > replicasPerRange || bits.OnesCount8(reaches) == replicasPerRange
	})
}

// renumbered returns the same pattern with replica i in the place to[i].
func (p pattern) renumbered(to []int) (q pattern) {
	for i := range to {
		q.past[to[i]] = p.past[i]
		for j := range to {
			q.reaches[to[i]] |= p.reaches[i] >> j & 1 << to[j]
		}
	}
	return q
}

func permutations(n int) (all [][]int) {
	if n == 0 {
		return [][]int{nil}
	}
	for _, shorter := range permutations(n - 1) {
		for at := range n {
			all = append(all, slices.Insert(slices.Clone(shorter), at, n-1))
		}
	}
	return all
}

// numberedPattern reads the replicas' pasts from the low digits of n, and the links from the rest.
func numberedPattern(n int) (p pattern, exists bool) {
	for i := range p.past {
		p.past[i], n = past(n%int(pasts)), n/int(pasts)
	}
	for i := range p.reaches {
		p.reaches[i] |= 1 << i
		for j := range i {
			p.reaches[i] |= uint8(n&1) << j
			p.reaches[j] |= uint8(n&1) << i
			n >>= 1
		}
	}
	return p, n == 0
}

// distinctPatterns returns all that allow a lease, but only one of those that differ by the replicas' numbers.
func distinctPatterns() (all []pattern) {
	seen, orders := map[pattern]bool{}, permutations(replicasPerRange)
	for n := 0; ; n++ {
		p, exists := numberedPattern(n)
		if !exists {
			return all
		}
		if !slices.IsSorted(p.past[:]) || seen[p] || !p.allowsLease() {
			continue
		}
		all = append(all, p)
		for _, order := range orders {
			if q := p.renumbered(order); q.past == p.past {
				seen[q] = true
			}
		}
	}
}

// The seed decides which machine takes which place in a pattern, and whether each cut is one way or both.
func TestEveryPatternOfCutsThatAllowsALeaseHasOne(t *testing.T) {
	t.Parallel()
	const shares = 32
	all := distinctPatterns()
	t.Logf("%d patterns", len(all))
	for share := range shares {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			for i := share * *cutsEvery; i < len(all); i += shares * *cutsEvery {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					w := newWorld(*firstSeed + uint64(i))
					defer w.close()
					p := all[i].renumbered(w.random.Perm(replicasPerRange))
					if v := attempt(func() { w.playPattern(p) }); v != nil {
						t.Errorf("%v: at %v: %s", p, w.now, v.what)
						if *verbose {
							t.Log(w.tell(v.about))
						}
					}
				})
			}
		})
	}
}

func (w *world) playPattern(p pattern) {
	w.found(layout{machines: replicasPerRange, rangesPerRegion: 1, systemRanges: 1, delay: 30 * time.Millisecond, logEntries: 2000})
	w.operator.idle = true
	w.gaps.awaitAll(userLimit)
	w.clients.begin(30)
	// They leave one by one, so that each has another log.
	var absences []*fault
	for _, i := range w.random.Perm(replicasPerRange) {
		w.advance(w.between(0, 400*time.Millisecond))
		switch one := w.machines[i : i+1]; p.past[i] {
		case fellBehind:
			absences = append(absences, w.impair(cut, bothWays, one, w.allBut(one)))
		case restarted:
			absences = append(absences, w.kill(one...))
		case rebooted:
			absences = append(absences, w.cutPower(one...))
		default:
		}
	}
	w.advance(w.between(200*time.Millisecond, time.Second))
	w.clients.end()
	for i, reaches := range p.reaches {
		for j := range i {
			if reaches>>j&1 == 0 {
				w.impair(cut, pick(w, bothWays, bothWays, inbound, outbound), w.machines[i:i+1], w.machines[j:j+1])
			}
		}
	}
	for _, absence := range absences {
		w.lift(absence)
	}
	w.gaps.begin(0)
	w.advance(time.Second) // A lease from before the cuts proves nothing.
	w.gaps.awaitAll(userLimit)
}
