package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// The ways in which marks can belie what a client was told.
var (
	ErrLost     = errors.New("an acknowledged write is lost")
	ErrDoubled  = errors.New("a write was applied more than once")
	ErrHappened = errors.New("a write that was said not to have happened did")
)

// Marks counts how often each marked write of a group has applied. Unlike a value,
// a mark is never overwritten, so it shows a write's fate however long after.
type Marks map[Mark]int64

// Add takes in a key from a scan of the group's MarkSpan.
func (m Marks) Add(g Group, kv *api.KeyValue) error {
	start, _ := g.MarkSpan()
	mark, keyErr := strconv.ParseUint(strings.TrimPrefix(string(kv.Key), start), 10, 64)
	count, valueErr := strconv.ParseInt(string(kv.Value), 10, 64)
	if keyErr != nil || valueErr != nil {
		return fmt.Errorf("%w: %q = %q is no mark", ErrHappened, kv.Key, kv.Value)
	}
	m[Mark(mark)] = count
	return nil
}

// Told is what clients were told of a group's marked writes.
type Told map[Mark]Outcome

// Told returns the outcomes of the history's marked writes.
func (h History) Told() Told {
	told := Told{}
	for _, op := range h.Ops {
		if op.Request.Mark != 0 {
			told[op.Request.Mark] = op.Answer.Outcome
		}
	}
	return told
}

// Check returns an error for each write that stored belies.
func (t Told) Check(g Group, stored Marks) (problems []error) {
	marks := slices.AppendSeq(slices.Collect(maps.Keys(t)), maps.Keys(stored))
	slices.Sort(marks)
	for _, mark := range slices.Compact(marks) {
		var problem error
		switch outcome, count := t[mark], stored[mark]; {
		case count > 1:
			problem = ErrDoubled
		case count < 1 && outcome == Done:
			problem = ErrLost
		case count == 1 && outcome != Done && outcome != Unknown:
			problem = ErrHappened
		default:
			continue
		}
		problems = append(problems, fmt.Errorf("%w: %s is %d, and its writer was told %q", problem, g.MarkKey(mark), stored[mark], t[mark]))
	}
	return problems
}
