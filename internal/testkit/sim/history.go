package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"tallybrook.example/leasekeeper/api"
)

// checkTimeout is real time. A check that reaches it fails.
const checkTimeout = time.Minute

// step is an operation with what it is known to have left behind.
type step struct {
	*operation
	left contents
}

var groupModel = porcupine.Model{
	Init: func() any { return contents{} },
	Step: func(state, input, _ any) (bool, any) {
		s := input.(step)
		next := s.apply(state.(contents))
		return (s.left.count == unknown || s.left.count == next.count) && (s.left.value == unknown || s.left.value == next.value), next
	},
}

func (op *operation) apply(c contents) contents {
	switch {
	case op.verb == add:
		c.value += op.argument
	case op.verb == put, op.verb == swap && c.value == op.expected:
		c.value = op.argument
	}
	if op.verb.writes() {
		c.count++
	}
	return c
}

// checkGroup judges the operations on g, given the keys that it was left with.
// history has every group's.
func checkGroup(g group, history []*operation, final []*api.KeyValue) error {
	counts, err := appliedWrites(g, history, final)
	if err != nil {
		return err
	}
	var steps []porcupine.Operation
	for _, op := range history {
		count, applied := counts[op.id]
		switch {
		case op.group != g:
		case op.ended != 0 && op.verb.writes() && count != op.saw.count:
			return fmt.Errorf("an acknowledged write is lost: %v", op)
		case op.ended != 0:
			steps = append(steps, porcupine.Operation{Input: step{op, op.saw}, Call: int64(op.began), Return: int64(op.ended)})
		case applied:
			steps = append(steps, porcupine.Operation{Input: step{op, contents{count, unknown}}, Call: int64(op.began), Return: math.MaxInt64 - 1})
		}
	}
	last := step{&operation{verb: scanOne}, contentsIn(final, g)}
	steps = append(steps, porcupine.Operation{Input: last, Call: math.MaxInt64, Return: math.MaxInt64})

	verdict := porcupine.CheckOperationsTimeout(groupModel, withoutImplied(steps), checkTimeout)
	if verdict == porcupine.Ok {
		return nil
	}
	story := fmt.Sprintf("the check of %v for linearizability ended in %s, with %+v left", g, verdict, last.left)
	for _, s := range steps[:len(steps)-1] {
		story += fmt.Sprintf("\n\t%v", s.Input.(step).operation)
	}
	return errors.New(story)
}

// withoutImplied leaves out each read that spans another which saw the same. It
// fits wherever that one does, so the verdict is unchanged. Reads pile up in an
// outage, and Porcupine would try every subset of them.
func withoutImplied(steps []porcupine.Operation) (kept []porcupine.Operation) {
	for _, outer := range steps {
		read := outer.Input.(step)
		if read.verb.writes() || !slices.ContainsFunc(steps, func(inner porcupine.Operation) bool {
			other := inner.Input.(step)
			return outer.Call < inner.Call && inner.Return <= outer.Return && !other.verb.writes() &&
				other.left.value == read.left.value && (read.left.count == unknown || other.left.count == read.left.count)
		}) {
			kept = append(kept, outer)
		}
	}
	return kept
}

// appliedWrites returns, by operation ID, the count that each write in the group's
// entries gave it.
func appliedWrites(g group, history []*operation, final []*api.KeyValue) (map[int]int64, error) {
	counts, prefix := make(map[int]int64), g.key(entryKey)
	for _, kv := range final {
		if !bytes.HasPrefix(kv.Key, prefix) {
			continue
		}
		var id, attempt int
		if _, err := fmt.Sscan(string(kv.Value), &id, &attempt); err != nil {
			return nil, fmt.Errorf("entry %s: %w", kv.Key, err)
		}
		switch op := history[id]; {
		case counts[id] != 0:
			return nil, fmt.Errorf("a write was applied twice: %v", op)
		case op.refusals[attempt] != nil:
			return nil, fmt.Errorf("an attempt was applied, and refused with %q: %v", op.refusals[attempt].Message, op)
		}
		counts[id] = int64(len(counts)) + 1
	}
	return counts, nil
}
