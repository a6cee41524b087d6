package model

import (
	"fmt"
	"testing"
)

var plain = Bounds{InFlight: 1, Questions: true}

// reach fails unless some history from start meets want, and returns where it ends.
func reach(t *testing.T, m *Model, start state, what string, want func(step, *state) bool) state {
	t.Helper()
	r := m.search(start, func(taken step, s *state) string {
		if want(taken, s) {
			return what
		}
		return ""
	})
	if r.Found == "" {
		t.Fatalf("none of %d states has: %s", r.States, what)
	}
	t.Logf("%s:\n%s", what, r.History)
	return r.end
}

// A model in which nobody serves, or nobody takes over, would be safe for nothing.
func TestAServingHolderCanBeReplacedInEveryWay(t *testing.T) {
	m := &Model{Bounds: Bounds{InFlight: 1, Questions: true, Moves: true}}
	serving := reach(t, m, m.start(), "n1 serves", func(_ step, s *state) bool {
		left, right := m.holderServes(s)
		return left && right
	})
	for _, way := range []string{tookOnAnswers, tookYielded, tookReleased} {
		reach(t, m, serving, way, func(taken step, s *state) bool { return taken.does == way && m.rivalServes(s) })
	}
	reach(t, m, serving, "only support stops n1", func(_ step, s *state) bool {
		return s.rival.holds && s.holder.phase == holding
	})
}

func TestTheRangeServesThroughItsChanges(t *testing.T) {
	m := &Model{Bounds: Bounds{InFlight: 1, Split: true}}
	reach(t, m, m.start(), "each half has its own holder", func(_ step, s *state) bool {
		left, _ := m.holderServes(s)
		return left && s.rival.holdsRight
	})
	m = &Model{Bounds: Bounds{InFlight: 1, Replace: APeer}}
	at := m.start()
	for _, v := range []voters{jointVoters, newVoters} {
		at = reach(t, m, at, "n1 serves after the next step", func(_ step, s *state) bool {
			left, _ := m.holderServes(s)
			return left && s.holder.shape.voters == v
		})
		reach(t, m, at, "and can be replaced on the answers", func(taken step, _ *state) bool { return taken.does == tookOnAnswers })
	}
}

// Sorting the peers must merge only states that differ in names.
func TestSymmetryLosesNoState(t *testing.T) {
	m := &Model{Bounds: Bounds{InFlight: 1}}
	sp := newSpace()
	seen, queue := map[state]bool{m.start(): true}, []state{m.start()}
	for ; len(queue) > 0; queue = queue[1:] {
		sp.add(sp.key(&queue[0], nil, key{}), 0)
		// Each rotation puts another peer first, where steps never skips it as a twin.
		for turn := range 4 {
			m.steps(rotate(queue[0], turn), func(_ step, s state) {
				if s = rotate(s, 4-turn); !seen[s] {
					seen[s], queue = true, append(queue, s)
				}
			})
		}
	}
	if got := m.Check().States; got != len(sp.keys) || got >= len(seen) {
		t.Errorf("the search has %d states; with names there are %d, of %d kinds", got, len(seen), len(sp.keys))
	}
}

func rotate(s state, by int) state {
	was := s.peers
	for i := range 4 {
		s.peers[i] = was[(i+by)%4]
	}
	return s
}

func ExampleModel_Check() {
	r := (&Model{Bounds: plain, Without: AskOnceStanding}).Check()
	fmt.Print(r.History)
	fmt.Println("so", r.Found)
	// Output:
	// n1 wins an election
	// n2 begins a streak
	// n3 answers, and its streak is over
	// n4 answers, and its streak is over
	// n5 answers, and its streak is over
	// n3 begins a streak
	// n1 proposes to acquire
	// n1 applies its acquisition
	// rival stands for election
	// rival wins an election
	// rival acquires the lease, on the answers
	// so n1 and the rival can both serve the range
}
