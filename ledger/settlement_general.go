package ledger

import (
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// Until an upgrade from release 0.4 is final, a leg's record must be one that such a node can commit. So it
// is the program of general operations that release 0.4 sends. This file goes when that upgrade is no longer offered.

// transactGeneral is transact in general operations.
func (s *settlement) transactGeneral(ctx context.Context, legs []*leg) error {
	parts := make([]client.Part, len(legs))
	for i, g := range legs {
		parts[i] = g.part()
	}
	result, err := s.l.transactor.Transact(ctx, parts...)
	if failure, is := errors.AsType[*client.Error](err); is && failure.Part < len(legs) {
		return s.undone(legs[failure.Part], failure)
	} else if err != nil {
		return err
	}
	if !s.committed(legs, result, entryOps) {
		return nil
	}
	for i, g := range legs {
		ops := result.Parts[i].Ops
		g.answer = &Answer{Receipt: Receipt{Seq: ops[addSeq].Number, Balance: ops[addBalance].Number}}
		s.l.currencies.set(g.m, g.currency)
		if g.capturing != nil && g.capturing.amount > 0 {
			// Nothing waits for this. If it fails, the keys go when the hold would have expired.
			s.l.kv.Start(context.WithoutCancel(ctx), client.Batch{Then: g.deleteHold(*g.capturing)}, func(client.Result, error) {})
		}
	}
	return nil
}

// committed reports whether a transaction of the legs did, and learns what it shows of their accounts.
// upkeep is the position in each part at which leg.upkeep starts.
func (s *settlement) committed(legs []*leg, result client.TransactionResult, upkeep int) bool {
	if !result.Committed {
		g := legs[result.FailedPart]
		s.l.noteFailedCondition(g.m, &g.attempt, result.Parts[result.FailedPart])
		return false
	}
	for i, g := range legs {
		ops := result.Parts[i].Ops[upkeep:]
		s.l.rounds.set(g.m, ops[readCopied].Number) // A caller that keeps up with the rounds is not turned away when one is purged.
		s.l.noteWritten(g.m, ops[addWrittenOfLeg].Number, g.size())
	}
	return true
}

// undone follows a transaction that failed, perhaps because of one of g's operations.
func (s *settlement) undone(g *leg, failure *client.Error) error {
	switch {
	case errors.Is(failure, client.ErrOutOfBounds) && failure.Op != entryOps+boundPurged:
		if g.mayDecline() {
			s.short, s.why = g, declined
		}
		g.tentative = false
	case errors.Is(failure, client.ErrOverflow) && failure.Op != entryOps+addWrittenOfLeg:
		s.short, s.why = g, overflowed
	case errors.Is(failure, client.ErrNotInteger) && g.head.exists():
		return g.m.damaged("%v", failure)
	case isArithmetic(failure):
		// The account has been archived, been closed or had a hold, or it is of format 1. Reading it shows which.
	default:
		return failure
	}
	return nil
}

// The positions in upkeep.
const (
	addWrittenOfLeg = iota
	boundPurged
	readCopied
)

// upkeep returns the operations that go with every record that a transaction adds to g's account.
func (g *leg) upkeep() []client.Op {
	head := g.keys.head()
	return []client.Op{
		addWrittenOfLeg: g.written(head, g.holding).Add(g.size()),
		// This is nonePurgedSince. As a condition, it would make a purge wait for every leg, and new legs for the purge.
		boundPurged: head.field(purgedField).Add(0, client.AtMost(g.copied)),
		readCopied:  head.field(copiedField).Add(0),
	}
}

// part returns the leg as a commuting part. A condition keeps everybody from changing what it tests, so whatever
// changes often is limited by a bound instead. Any number of transfers can then be under way in one account.
func (g *leg) part() client.Part {
	id, head := g.id(liveIDs, g.ID), g.keys.head()
	var balance, available []client.Bound
	if g.Floor != nil {
		balance = append(balance, client.AtLeast(*g.Floor))
	}
	if g.holding {
		balance, available = nil, balance
	}
	currency := client.Value(g.of(currencyKey), client.Equal, []byte(g.currency))
	b := client.Batch{If: g.conditions(id, head, currency), Then: append(g.writeEntry(id, head, balance...), g.upkeep()...)}
	var freed int64
	if held := g.capturing; held != nil && held.amount > 0 {
		freed, b.If = held.amount, append(b.If, g.stillOpen(*held), g.unexpired(*held, g.now))
		b.Then = append(b.Then, client.Put(g.id(openHolds, held.id), fmt.Appendf(nil, "0 %d", held.expires)), client.Put(g.due(held.expires, held.id), []byte("0")))
		b.Then = append(b.Then, g.release(*held, HoldCaptured)...)
	} else if held != nil {
		g.endLostHold(&b)
	}
	if g.holding {
		b.Then = append(b.Then, g.funds(availableField).Add(g.Amount+freed, available...))
	}
	return client.Part{Batch: b, Commuting: true}
}

// endLostHold adds to a leg's batch what keeps a hold that is not open from paying a second time.
func (g *leg) endLostHold(b *client.Batch) {
	answer, end := holdAnswerID(g.capturing.id), holdEndID(g.capturing.id)
	switch g.trace {
	case api.HoldTrace_HOLD_TRACE_OPEN, api.HoldTrace_HOLD_TRACE_ENDED:
	case api.HoldTrace_HOLD_TRACE_ANSWERED:
		b.If = append(b.If, client.Missing(g.id(openHolds, g.capturing.id)), client.Missing(g.id(liveIDs, end)))
	case api.HoldTrace_HOLD_TRACE_NONE:
		b.If = append(b.If, client.Missing(g.id(liveIDs, answer)))
		b.Then = append(append(b.Then, g.note(answer, string(HoldCaptured))...), g.note(end, string(HoldCaptured))...)
	}
}

// recordGeneral is record in general operations.
func (s *settlement) recordGeneral(ctx context.Context, legs []*leg, why refusal, o obstacle) (bool, error) {
	parts := make([]client.Part, len(legs))
	for i, g := range legs {
		record := g.note(g.obstacleNoteID(), string(o))
		if why != "" {
			record = g.refuse(g.id(liveIDs, g.ID), why)
		}
		parts[i] = client.Part{Commuting: true, Batch: client.Batch{
			If:   g.conditions(g.id(liveIDs, g.ID), g.keys.head(), client.Missing(g.id(liveIDs, g.obstacleNoteID()))),
			Then: append(g.upkeep(), record...),
		}}
	}
	result, err := s.l.transactor.Transact(ctx, parts...)
	if isArithmetic(err) {
		return false, nil
	}
	return err == nil && s.committed(legs, result, 0), err
}

// isArithmetic reports whether one of a transaction's adds has undone it.
func isArithmetic(err error) bool {
	return errors.Is(err, client.ErrOutOfBounds) || errors.Is(err, client.ErrOverflow) || errors.Is(err, client.ErrNotInteger)
}
