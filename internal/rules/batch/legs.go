package batch

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// LegOf returns the operation that p consists of, if that is a leg of a transfer, and otherwise nil.
func LegOf(p *api.Part) *api.LedgerOp {
	if op := LedgerOpOf(p.GetBatch()); op.GetLeg() != nil {
		return op
	}
	return nil
}

// CallsLedger reports whether b is one of the ledger's operations, or a transaction that has one.
func CallsLedger(b *api.Batch) bool {
	return LedgerOpOf(b) != nil || slices.ContainsFunc(TransactionOf(b).GetParts(), func(p *api.Part) bool { return LegOf(p) != nil })
}

// Calling returns the batch that consists of op.
func Calling(op *api.LedgerOp) *api.Batch { return new(callRoom).calling(op) }

// callRoom lets such a batch take one allocation.
type callRoom struct {
	batch   api.Batch
	ops     [1]*api.Op
	op      api.Op
	wrapper api.Op_Ledger
}

func (room *callRoom) calling(op *api.LedgerOp) *api.Batch {
	room.wrapper.Ledger, room.op.Op, room.ops[0], room.batch.ThenOps = op, &room.wrapper, &room.op, room.ops[:]
	return &room.batch
}

// copyLeg is CopyPart, in two allocations and not fifteen. The decoder fills in the messages that it finds in place.
func copyLeg(op *api.LedgerOp) *api.Part {
	room := new(struct {
		callRoom
		part   api.Part
		copied api.LedgerOp
		call   api.LedgerOp_Leg
		leg    api.LegOp
		post   api.Post
		upkeep api.Upkeep
	})
	if room.leg.Post, room.call.Leg, room.copied.Call = &room.post, &room.leg, &room.call; op.GetLeg().Upkeep != nil {
		room.leg.Upkeep = &room.upkeep
	}
	if data, err := op.MarshalVT(); err != nil || room.copied.UnmarshalVTUnsafe(data) != nil {
		panic("a leg cannot be copied")
	}
	room.part.Batch, room.part.Commuting = room.calling(&room.copied), true
	return &room.part
}

var errLegsKeysChanged = undo(api.Code_CODE_KEYS_LOST, "the account no longer has the keys that its leg relied on")

// leg judges a leg, unless its part has done so and is committing, and posts it if it is accepted.
func (e *Evaluator) leg(op *api.LedgerOp, out *api.OpResult) (err error) {
	g, terms := (*accountGroup)(e), op.GetLeg().Terms
	if e.Stage != Committing {
		out.Posted, err = account.JudgeLeg(g, op, e.instant())
		if e.legRefused = !account.Accepted(out.Posted); err != nil || e.legRefused {
			return err
		}
		terms = out.Posted.Terms
	}
	if _, someLost := e.data.view.(guardedView); e.Stage == Voting && !someLost {
		return nil // Otherwise the vote must find out whether the commit would meet a lost key.
	}
	posted, err := account.PostLeg(g, op, terms, e.instant())
	if err == nil && posted == nil {
		return errLegsKeysChanged
	}
	if e.Stage != Voting {
		out.Posted = posted
	}
	return err
}
