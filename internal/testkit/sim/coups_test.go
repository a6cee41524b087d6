package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/planted"
)

var coupSeeds = flag.Uint64("coup-seeds", 6, "how many seeds to run with elections against working holders")

// Failures seldom have a candidate win while the holder still serves, since the timeouts are about as long
// as the promises. Safety must not rest on that, so here replicas stand with no cause, one after another.
func TestNoCoupOverlapsAWorkingHolder(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*coupSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			defer w.close()
			if v := attempt(func() {
				w.found(layout{
					machines: 5 + w.random.IntN(3), rangesPerRegion: 2, systemRanges: 2, logEntries: 600,
					delay: pick(w, time.Millisecond, 5*time.Millisecond, 15*time.Millisecond), busy: seed%3 == 0,
				})
				for range 12 {
					w.insist(homeLimit, w.awayFromHome)
					w.coup()
				}
				w.ease()
				w.settle()
			}); v != nil {
				t.Errorf("at %.3f: %s\nreplay: go test ./internal/testkit/sim -run NoCoup -seed %d -coup-seeds 1\n%s", w.now.Seconds(), v.what, seed, w.tell(v.about))
			}
		})
	}
}

// coup has three replicas of each of one holder's ranges stand in turn, while that holder hears nothing and serves on its promises.
func (w *world) coup() {
	holder := w.leases.holder(group(w.random.IntN(int(userGroups))))
	if holder == nil {
		return
	}
	old, others := []*machine{holder.machine}, w.allBut([]*machine{holder.machine})
	w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if w.chance(0.5) {
		w.impair(cut, outbound, old, others[:1]) // The first candidate has only old heartbeats.
		w.advance(w.between(0, 700*time.Millisecond))
	}
	if w.chance(0.5) {
		w.clients.begin(60) // Short promises follow long ones.
		w.advance(w.between(0, 400*time.Millisecond))
	}
	if w.chance(0.4) {
		// It has begun to move its leases, and serves on until it is told to stop.
		for _, h := range holder.held {
			w.operator.transfer(holder, h.Desc.ID, pick(w, h.Desc.Replicas...).Node, func(error) {})
		}
		w.advance(w.between(0, 6*w.layout.delay+10*time.Millisecond))
	}
	w.impair(cut, inbound, old, others)
	for _, m := range slices.Backward(others) {
		if w.chance(0.15) {
			w.lift(w.kill(m)) // It forgets its promises.
		}
	}
	for _, m := range others[:3] {
		if p := m.process; p != nil {
			for _, h := range holder.held {
				p.do(func() { p.store.Replicas.Stand(h.Desc.ID) })
			}
		}
		w.advance(w.between(0, 8*w.layout.delay+20*time.Millisecond))
	}
	w.advance(time.Second)
	w.clients.end()
	w.heal()
	w.advance(pick(w, 2*time.Second, 12*time.Second))
}

func TestCoupsCatchPlantedBugs(t *testing.T) {
	t.Parallel()
	const replicas, support = "../../store/replicas/", "../../rules/support/"
	for name, bug := range map[string]planted.Bug{
		"an early acquisition has no fence":  {File: replicas + "leader.go", Sound: "r.Group.Fence()\n"},
		"a later leader ignores the fence":   {File: replicas + "fence.go", Sound: "r.Group.Fence()\n"},
		"a move's target commits at once":    {File: replicas + "leader.go", Sound: "c.Early = !c.Seen.Released &&", Broken: "c.Early = !r.handover.invited() && !c.Seen.Released &&"},
		"an early release frees the lease":   {File: "../../rules/replica/apply.go", Sound: "if !c.Early {", Broken: "if true {"},
		"Raft commits behind the fence":      {File: "../../store/raft/commit.go", Sound: "if n.fenced {\n\t\treturn", Broken: "if false {\n\t\treturn"},
		"an older heartbeat dates an answer": {File: support + "inquiry.go", Sound: " || sent < d.Heartbeat"},
		"a date forgets an earlier promise":  {File: support + "giver.go", Sound: "g.theirUntil.Sub(last)", Broken: "g.promise.Length"},
	} {
		t.Run(name, func(t *testing.T) { bug.Check(t, ".", "-run=NoCoup") })
	}
}
