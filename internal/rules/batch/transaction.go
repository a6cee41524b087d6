package batch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// TransactionOf returns b's Transaction if b is nothing else, and otherwise nil.
// No Evaluator runs such a batch: a node turns it into steps.
func TransactionOf(b *api.Batch) *api.Transaction { return onlyOp(b).GetTransaction() }

// StepOf returns b's Step if b is nothing else, and otherwise nil.
func StepOf(b *api.Batch) *api.Step { return onlyOp(b).GetStep() }

// Resolves reports whether b is a step that helps to end a transaction. Neither overload nor
// a full disk may refuse one, since the transaction's locks would then hold up others.
func Resolves(b *api.Batch) bool {
	step := StepOf(b)
	return step != nil && step.Verb != api.Verb_VERB_PREPARE
}

// Branches returns the operations that p runs if its transaction commits, and those that it
// runs if its own conditions make the transaction fail.
func Branches(p *api.Part) (committing, failing []*api.Op) {
	if p.Otherwise {
		return p.Batch.ElseOps, p.Batch.ThenOps
	}
	return p.Batch.ThenOps, p.Batch.ElseOps
}

// CopyPart returns a part that does what p does, which must be valid, and shares no memory with it.
func CopyPart(p *api.Part) *api.Part {
	if op := LegOf(p); op != nil {
		return copyLeg(op)
	}
	copied := new(api.Part)
	if data, err := p.MarshalVT(); err != nil || copied.UnmarshalVT(data) != nil {
		panic("a part of a transaction cannot be copied")
	}
	return copied
}

// OnlyReads reports whether t, which must be valid, writes no key whatever its outcome.
func OnlyReads(t *api.Transaction) bool {
	return !slices.ContainsFunc(t.Parts, func(p *api.Part) bool {
		committing, _ := Branches(p)
		return slices.ContainsFunc(committing, writes)
	})
}

// Groups returns the key group of each part of t, or why t is invalid. They share t's memory.
func Groups(t *api.Transaction) ([][]byte, error) {
	if n := len(t.Parts); n == 0 || n > MaxParts && (LegOf(t.Parts[0]) == nil || n > account.MaxLegs+account.MaxClaims) {
		return nil, fmt.Errorf("the transaction has %d parts, and must have from 1 to %d, each for one key group", n, MaxParts)
	}
	groups, size, names := make([][]byte, 0, len(t.Parts)), 0, 0
	for i, p := range t.Parts {
		p = unrehearsed(p)
		group, err := new(checker).part(p)
		if err != nil {
			return nil, fmt.Errorf("part %d: %w", i, err)
		}
		if j := slices.IndexFunc(groups, func(g []byte) bool { return bytes.Equal(g, group) }); j >= 0 {
			return nil, fmt.Errorf("parts %d and %d are both in key group %q: make them one part", j, i, group)
		}
		groups, size, names = append(groups, group), size+p.SizeVT(), names+len(group)
	}
	if size > MaxTransactionBytes {
		return nil, fmt.Errorf("the transaction has %d bytes, and the limit is %d", size, MaxTransactionBytes)
	}
	if most := MaxNamesBytes / len(groups); names > most {
		return nil, fmt.Errorf("the names of the transaction's key groups have %d bytes, and the limit for %d parts is %d: use shorter groups, or fewer", names, len(groups), most)
	}
	return groups, nil
}

func (c *checker) transaction(t *api.Transaction, space api.Space) error {
	if space != api.Space_SPACE_USER {
		return errors.New("only the user space has transactions")
	}
	groups, err := Groups(t)
	if err == nil {
		// Even a transaction that only reads logs its votes.
		c.shape = Shape{Key: groups[0], Writes: true}
	}
	return err
}

func (c *checker) step(step *api.Step) error {
	if step.Verb < api.Verb_VERB_PREPARE || step.Verb > api.Verb_VERB_FORGET {
		return fmt.Errorf("a step has the unknown verb %d", step.Verb)
	}
	c.shape = Shape{Key: step.Group, Writes: true}
	if step.Verb != api.Verb_VERB_PREPARE {
		return checkGroup(step.Group)
	}
	var part checker
	group, err := part.part(unrehearsed(step.Part))
	c.shape.Grows = part.shape.Grows
	named := func(g []byte) bool { return bytes.Equal(g, group) }
	if err == nil && (!named(step.Group) || !slices.ContainsFunc(step.Groups, named)) {
		return fmt.Errorf("a step does not name the key group of its part, %q", group)
	}
	return err
}

func checkGroup(group []byte) error {
	if len(group) == 0 || len(group) > MaxKeyBytes || len(keys.Group(group)) != len(group) {
		return fmt.Errorf("%.40q is not a key group", group)
	}
	return nil
}

// part allows only a part whose vote can be kept. A part is tried when it votes and run
// again when it commits, so nothing that differs between the two runs may make the second fail.
func (c *checker) part(p *api.Part) (group []byte, err error) {
	if p.GetBatch() == nil {
		return nil, errors.New("it has no batch")
	}
	if op := LegOf(p); op != nil {
		if !p.Commuting || p.Otherwise {
			return nil, errors.New("a leg is a commuting part")
		}
		return op.Account, c.ledger(op, api.Space_SPACE_USER)
	}
	if err := c.batch(p.Batch, 1); err != nil {
		return nil, err
	}
	committing, failing := Branches(p)
	switch {
	case c.group == nil:
		return nil, errors.New("it names no key")
	case slices.ContainsFunc(failing, writes):
		return nil, errors.New("it writes when its conditions make the transaction fail, and may then only read")
	case p.Commuting:
		return c.group, checkCommuting(p)
	case usesClock(p.Batch):
		return nil, errors.New("only a commuting part may use the store's clock")
	case !p.Batch.ConditionsFirst && testsOwnRevision(committing, false):
		return nil, errors.New("it tests a revision after it has written, and its own revision is not known until it commits: set conditions_first")
	}
	return c.group, nil
}

func writes(op *api.Op) bool {
	if b := op.GetBatch(); b != nil {
		return slices.ContainsFunc(b.ThenOps, writes) || slices.ContainsFunc(b.ElseOps, writes)
	}
	return op.GetGet() == nil && op.GetScan() == nil
}

func usesClock(b *api.Batch) bool {
	inOp := func(op *api.Op) bool {
		return op.GetAdd().GetClockUnit() != 0 || op.GetPut().GetClockEnd() != 0 || usesClock(op.GetBatch())
	}
	return slices.ContainsFunc(b.GetConditions(), func(c *api.Condition) bool { return c.ClockUnit != 0 }) ||
		slices.ContainsFunc(b.GetThenOps(), inOp) || slices.ContainsFunc(b.GetElseOps(), inOp)
}

// testsOwnRevision reports whether a condition nested in ops may see the revision of an earlier write of theirs.
func testsOwnRevision(ops []*api.Op, written bool) bool {
	ofRevision := func(c *api.Condition) bool {
		return c.Number != 0 && (c.Target == api.Target_TARGET_CREATE_REVISION || c.Target == api.Target_TARGET_MOD_REVISION)
	}
	for _, op := range ops {
		if b := op.GetBatch(); b != nil && (written && slices.ContainsFunc(b.Conditions, ofRevision) ||
			testsOwnRevision(b.ThenOps, written) || testsOwnRevision(b.ElseOps, written)) {
			return true
		}
		written = written || writes(op)
	}
	return false
}

func checkCommuting(p *api.Part) error {
	if p.Otherwise || slices.ContainsFunc(p.Batch.Conditions, func(c *api.Condition) bool { return len(c.End) > 0 }) {
		return errors.New("a commuting part tests only single keys, and needs all its conditions to hold")
	}
	for i, op := range p.Batch.ThenOps {
		put := op.GetPut()
		overwritten := func(other *api.Op) bool { return other.GetAdd() != nil && MayWrite(put, other.GetAdd().Key) }
		switch {
		case op.GetAdd() != nil:
		case put == nil || put.KeepValue || put.ReturnPrevious:
			return fmt.Errorf("operation %d: a commuting part has only adds and plain puts", i)
		case slices.ContainsFunc(p.Batch.ThenOps, overwritten):
			return fmt.Errorf("operation %d: a commuting part cannot both put a key and add to it", i)
		}
	}
	return nil
}

// MayWrite reports whether put can write key, whatever is spliced into its own.
func MayWrite(put *api.Put, key []byte) bool {
	if len(put.KeySplices) == 0 {
		return bytes.Equal(put.Key, key)
	}
	rest, shared := bytes.CutPrefix(key, put.Key[:put.KeySplices[0].Offset])
	return shared && len(rest) > 0 && (rest[0] == '-' || '0' <= rest[0] && rest[0] <= '9')
}

// Crossing returns the keys of a batch that is a lone Scan, DeleteRange or PutMany and has
// passed Check. It reports whether they may be in more than one key group.
func Crossing(b *api.Batch) (span keys.Span, crosses bool) {
	switch op := onlyOp(b); {
	case op.GetScan() != nil:
		span = keys.Span{Start: op.GetScan().Start, End: op.GetScan().End}
	case op.GetDeleteRange() != nil:
		span = keys.Span{Start: op.GetDeleteRange().Start, End: op.GetDeleteRange().End}
	case op.GetPutMany() != nil:
		pairs := op.GetPutMany().Pairs
		span = keys.Span{Start: pairs[0].Key, End: keys.Next(pairs[len(pairs)-1].Key)}
	default:
		return span, false
	}
	return span, len(span.Start) == 0 || !staysInGroup(span.Start, span.End)
}

// Whole returns b in a form that runs whole or not at all. A lone Scan or DeleteRange
// would stop part of the way, so it gets an else branch that can never run.
func Whole(b *api.Batch) *api.Batch {
	if lone(b) {
		return &api.Batch{ThenOps: b.ThenOps, ElseOps: b.ThenOps}
	}
	return b
}
