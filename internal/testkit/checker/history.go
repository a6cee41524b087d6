package checker

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// The ways in which Check fails.
var (
	ErrNotLinearizable = errors.New("not linearizable")
	// ErrUndecided is no pass: a wrong history is the slowest kind to search.
	ErrUndecided = errors.New("the search for an order timed out")
)

// History is every request made of one group.
//
// The search is exponential in the requests that are open at once, and a write of
// unknown outcome stays open for good. So keep to a few callers and about ten such
// writes for each group, and then move on to a new group.
type History struct {
	Group Group `json:"group"`
	// Start is the group before the first request.
	Start State `json:"start"`
	Ops   []Op  `json:"ops"`
	// Marks, if not nil, were read after every request had returned.
	Marks Marks `json:"marks,omitempty"`
}

// Check returns nil if some order of the requests, each taking effect between its
// send and its return, explains every answer. A refused write must have no effect.
func (h History) Check(timeout time.Duration) error {
	ops := h.operations()
	switch result, info := porcupine.CheckOperationsVerbose(h.model(), ops, timeout); result {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		return fmt.Errorf("group %s is %w: %s", h.Group, ErrNotLinearizable, h.deadEnd(ops, info))
	}
	return fmt.Errorf("group %s, %d requests: %w after %v", h.Group, len(ops), ErrUndecided, timeout)
}

// Draw writes a web page of the history, with the longest orders that were found.
func (h History) Draw(w io.Writer, timeout time.Duration) error {
	_, info := porcupine.CheckOperationsVerbose(h.model(), h.operations(), timeout)
	return porcupine.Visualize(h.model(), info, w)
}

func (h History) operations() (ops []porcupine.Operation) {
	for i := range h.Ops {
		op := &h.Ops[i]
		returned := int64(op.Returned)
		switch op.Answer.Outcome {
		case Refused:
			continue
		case Unknown:
			// A write whose mark is missing at the end had not happened by then.
			if mark := op.Request.Mark; !op.Request.Writes() || h.Marks != nil && mark != 0 && h.Marks[mark] == 0 {
				continue
			}
			returned = math.MaxInt64
		}
		ops = append(ops, porcupine.Operation{ClientId: op.Client, Input: op, Call: int64(op.Sent), Return: returned})
	}
	return ops
}

// model is written in Porcupine's untyped terms: states are State, and inputs *Op.
func (h History) model() porcupine.Model {
	seed := maphash.MakeSeed()
	return porcupine.Model{
		Init: func() any { return h.Start },
		Step: func(state, input, _ any) (bool, any) {
			op := input.(*Op)
			next, want := state.(State).Run(op.Request)
			return want.allows(op.Answer), next
		},
		Hash:              func(state any) uint64 { return maphash.Comparable(seed, state.(State)) },
		DescribeOperation: func(input, _ any) string { return input.(*Op).String() },
		DescribeState:     func(state any) string { return state.(State).String() },
	}
}

// deadEnd names the first answer that the longest order leaves unexplained.
func (h History) deadEnd(ops []porcupine.Operation, info porcupine.LinearizationInfo) string {
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var first *porcupine.Operation
	for i := range ops {
		if !slices.Contains(longest, i) && (first == nil || ops[i].Return < first.Return) {
			first = &ops[i]
		}
	}
	op := first.Input.(*Op)
	return fmt.Sprintf("no order explains %q, sent at %v and returned at %v", op, op.Sent, op.Returned)
}

func (op *Op) String() string {
	if op.By == "" {
		return fmt.Sprintf("%v -> %v", op.Request, op.Answer)
	}
	return fmt.Sprintf("%v -> %v (%s)", op.Request, op.Answer, op.By)
}
