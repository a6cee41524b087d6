package account

import "tallybrook.example/leasekeeper/api"

// Outline returns what a leg that has its terms relies on and will change, as a batch that is never run. Nobody may write
// the keys that it puts, change what it tests, or bring a sum so far that one of its adds could fail. It leaves out what
// only other legs and posts write, such as the entry, and the values of its puts.
func Outline(op *api.LedgerOp) *api.Batch {
	leg, o := op.GetLeg(), outline{accountKeys: keysOf(new(heap), op)}
	terms, head, id := leg.Terms, o.key(HeadKey, 0), o.withID(IDs, leg.Post.Id)
	if terms.GetHolding() {
		o.Conditions = append(o.Conditions, &api.Condition{Key: head, Target: api.Target_TARGET_INTEGER, Field: WrittenField, Fields: HeadFields})
	} else {
		// This would overflow if the account were closed, or had its first hold.
		o.add(&api.Add{Key: head, Field: WrittenField, Fields: HeadFields, Delta: sizeOf(leg)})
	}
	if !makesEntry(leg) {
		o.put(id, o.stopNote(contentOf(leg)))
		return &o.Batch
	}
	o.put(id)
	o.Conditions = append(o.Conditions, &api.Condition{Key: o.key(CurrencyKey, 0), Target: api.Target_TARGET_VALUE})
	spendable := &api.Add{Key: head, Field: BalanceField, Fields: HeadFields, Delta: leg.Post.Amount}
	if o.add(spendable); terms.GetHolding() {
		spendable = &api.Add{Key: o.key(FundsKey, 0), Field: AvailableField, Fields: FundsFields, Delta: leg.Post.Amount + freed(leg, terms)}
		o.add(spendable)
	}
	if terms != nil {
		spendable.Min = terms.Floor
	}
	switch {
	case terms.GetHeld() > 0:
		o.put(o.withID(OpenHolds, leg.Hold), o.due(terms.ExpiresUnixMilli, leg.Hold))
	case len(leg.Hold) > 0:
		o.put(o.withID(OpenHolds, leg.Hold), o.withID(IDs+HoldAnswerNote, leg.Hold))
	}
	return &o.Batch
}

// IsCredit reports whether a leg takes nothing that another could need.
func IsCredit(leg *api.LegOp) bool { return leg.Post.Amount >= 0 || !makesEntry(leg) }

type outline struct {
	accountKeys
	api.Batch
}

func (o *outline) add(add *api.Add) {
	o.ThenOps = append(o.ThenOps, &api.Op{Op: &api.Op_Add{Add: add}})
}

func (o *outline) put(keys ...[]byte) {
	for _, key := range keys {
		o.ThenOps = append(o.ThenOps, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: key}}})
	}
}

// heap is a Group that only has room.
type heap struct {
	Group
	spare []byte
}

func (h *heap) Room(capacity int) (room []byte) {
	const usualKeys = 128
	if len(h.spare) < capacity {
		h.spare = make([]byte, max(capacity, usualKeys))
	}
	room, h.spare = h.spare[:0:capacity], h.spare[capacity:]
	return room
}
