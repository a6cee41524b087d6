package checker

import (
	"fmt"
	"slices"
	"strings"
)

// Cell is one key. The zero Cell is a missing key. The version shows a write that
// was applied twice, or applied and then overwritten.
type Cell struct {
	Value   int64 `json:"value"`
	Version int64 `json:"version"`
}

// State is a group's keys.
type State [Keys]Cell

func (s State) String() string {
	var words []string
	for i, c := range s {
		if c != (Cell{}) {
			words = append(words, fmt.Sprintf("k%d=%d v%d", i, c.Value, c.Version))
		}
	}
	return "{" + strings.Join(words, ", ") + "}"
}

// Run is the specification: what one copy of the group, with no faults, would do.
func (s State) Run(r Request) (State, Answer) {
	before, steps, a := s, r.Then, Answer{Outcome: Done}
	if r.If != nil && s[r.If.Key].Version != r.If.Version {
		steps, a.Else = r.Else, true
	}
	a.Results = make([]Result, len(steps))
	for i, step := range steps {
		cell, result := &s[step.Key], &a.Results[i]
		switch step.Verb {
		case Get:
			result.Found[step.Key] = *cell
		case Scan:
			result.Found = s
		case Put:
			*cell = Cell{step.N, cell.Version + 1}
		case Delete:
			result.N, *cell = min(cell.Version, 1), Cell{}
		case Add:
			if result.N = cell.Value + step.N; result.N < 0 {
				return before, Answer{Outcome: Undone}
			}
			*cell = Cell{result.N, cell.Version + 1}
		}
	}
	return s, a
}

// allows reports whether a client may be told got when the model says a.
func (a Answer) allows(got Answer) bool {
	return got.Outcome == Unknown || a.Outcome == got.Outcome && a.Else == got.Else && slices.Equal(a.Results, got.Results)
}
