package account

import (
	"encoding/hex"

	"tallybrook.example/leasekeeper/api"
)

// A leg is judged once, when its part votes, and posted when its transaction commits. In between, its Outline
// keeps other writes from changing what the judgement rests on.

// JudgeLeg decides whether op, which is a leg and has passed Check, can be posted now. It writes nothing.
// The result has an obstacle or an answer. It has terms too, unless the obstacle does not depend on the balance.
func JudgeLeg(g Group, op *api.LedgerOp, at Instant) (*api.Posted, error) {
	leg := op.GetLeg()
	b := book{accountKeys: keysOf(g, op), call: &api.Posts{Upkeep: leg.Upkeep}, at: at}
	if err := b.open(); err != nil {
		return nil, err
	}
	out, answers := newPosted(1)
	n, terms := b.newLeg(leg, 0), &api.LegTerms{Holding: b.holding}
	obstacle, err := b.admitLeg(&n, terms)
	if err == nil && obstacle == api.Obstacle_OBSTACLE_NONE {
		if n.change += freed(leg, terms); makesEntry(leg) {
			obstacle, err = b.judge(&n, &answers[0])
		}
		if answers[0].Verdict == api.Verdict_VERDICT_DECLINED && !b.sumsFit(&n) {
			answers[0].Verdict = api.Verdict_VERDICT_OVERFLOWED // Unlike a post, a leg that fails both ways has always said so.
		}
		terms.Floor, terms.Day = n.floor, n.day
	}
	if out.Obstacle = obstacle; obstacle == api.Obstacle_OBSTACLE_NONE {
		out.Answers = append(out.Answers, &answers[0])
	}
	if obstacle == api.Obstacle_OBSTACLE_NONE || obstacle == api.Obstacle_OBSTACLE_SHORT {
		out.Terms = terms
	}
	out.Written, out.Copied, out.Holding = *b.written(), b.head[CopiedField], b.holding
	return out, err
}

// Accepted reports whether a result of JudgeLeg lets its leg be posted.
func Accepted(judged *api.Posted) bool {
	return len(judged.GetAnswers()) == 1 && judged.Answers[0].Verdict == api.Verdict_VERDICT_POSTED
}

// makesEntry is false for a leg that records why its transfer has not happened.
func makesEntry(leg *api.LegOp) bool {
	return leg.Refusal == api.Verdict_VERDICT_POSTED && leg.Stopped == ""
}

// freed returns what a leg with the given terms takes out of its hold, whether it spends that or not.
func freed(leg *api.LegOp, terms *api.LegTerms) int64 {
	if leg.KeepOpen && leg.Post.Amount > -terms.GetHeld() && terms.GetHeld() > 0 {
		return -leg.Post.Amount
	}
	return terms.GetHeld()
}

// newLeg takes what the leg's hold gives back.
func (b *book) newLeg(leg *api.LegOp, held int64) newPost {
	p := leg.Post
	return newPost{Post: p, writer: p.Writer, floor: p.Floor, idKey: b.withID(IDs, p.Id), content: contentOf(leg), change: p.Amount + held, size: sizeOf(leg), leg: leg}
}

func sizeOf(leg *api.LegOp) int64 { return Size(len(leg.Post.Id), len(leg.Post.Data)+annexBytes(leg)) }

// appendStopNote appends the ID of the note that says what has stopped a transfer. A leg's content covers the whole call.
func appendStopNote(b []byte, content Digest) []byte {
	return hex.AppendEncode(append(b, StopNote...), content[:])
}

func (k accountKeys) stopNote(content Digest) []byte {
	return appendStopNote(k.key(IDs, len(StopNote)+2*len(content)), content)
}

func (k accountKeys) due(expires int64, id []byte) []byte {
	return append(k.numbered(DueHolds, expires, ClockDigits, len(id)), id...)
}

// anyExists reports whether the group has one of the keys.
func (k accountKeys) anyExists(keys ...[]byte) (bool, error) {
	for _, key := range keys {
		if found, err := k.Get(key); err != nil || found.Exists {
			return found.Exists, err
		}
	}
	return false, nil
}

// admitLeg returns what stops a leg, apart from all that would stop a post. It puts the leg's hold in terms.
func (b *book) admitLeg(n *newPost, terms *api.LegTerms) (api.Obstacle, error) {
	used, err := b.anyExists(n.idKey)
	if !used && err == nil && !makesEntry(n.leg) {
		used, err = b.anyExists(b.stopNote(n.content))
	}
	sound := true
	if err == nil && (len(n.leg.Hold) > 0 || !makesEntry(n.leg)) {
		sound, err = b.counters(RefusedKey, make([]int64, 1)) // The commit will count its notes there.
	}
	switch {
	case b.unreadable || !sound:
		return api.Obstacle_OBSTACLE_DAMAGE, err
	case used || err != nil:
		return api.Obstacle_OBSTACLE_RECORD, err
	case b.unwritable != api.Obstacle_OBSTACLE_NONE:
		return b.unwritable, nil
	case !b.exists:
		return api.Obstacle_OBSTACLE_CURRENCY, nil
	case !b.hasRoomFor(n):
		return api.Obstacle_OBSTACLE_DAMAGE, nil
	case !makesEntry(n.leg):
		return api.Obstacle_OBSTACLE_NONE, nil
	}
	if currency, err := b.Get(b.key(CurrencyKey, 0)); err != nil || !currency.Exists || string(currency.Value) != n.leg.Currency {
		return api.Obstacle_OBSTACLE_CURRENCY, err
	}
	if pays, err := b.findHold(n.leg, terms); err != nil || !pays {
		return api.Obstacle_OBSTACLE_HOLD, err
	}
	return api.Obstacle_OBSTACLE_NONE, nil
}

// findHold reports whether the leg's hold, if it has one, is as the leg says.
func (b *book) findHold(leg *api.LegOp, terms *api.LegTerms) (bool, error) {
	var changed bool
	var err error
	switch {
	case len(leg.Hold) == 0, leg.HoldTrace == api.HoldTrace_HOLD_TRACE_ENDED:
	case leg.HoldTrace == api.HoldTrace_HOLD_TRACE_ANSWERED:
		changed, err = b.anyExists(b.withID(OpenHolds, leg.Hold), b.withID(IDs+HoldEndNote, leg.Hold))
	case leg.HoldTrace == api.HoldTrace_HOLD_TRACE_NONE:
		changed, err = b.anyExists(b.withID(IDs+HoldAnswerNote, leg.Hold))
	default:
		terms.Held, terms.ExpiresUnixMilli, err = b.openHold(leg.Hold)
		// A recovery may have lost the raise that paid for a leg which mends.
		// A capture already fails in the hold's last millisecond, which is over by its next attempt.
		changed = !b.holding || terms.Held <= 0 || leg.Post.Amount < -terms.Held && !leg.Mends || terms.ExpiresUnixMilli <= b.at.UnixMilli
	}
	return !changed, err
}

// openHold returns an amount of 0 unless the hold is open.
func (k accountKeys) openHold(id []byte) (amount, expires int64, _ error) {
	var hold [2]int64
	found, err := k.Get(k.withID(OpenHolds, id))
	if !found.Exists || !parseCounters(found.Value, hold[:]) {
		return 0, 0, err
	}
	return hold[0], hold[1], err
}

// PostLeg posts a leg that has been accepted with the given terms. Their day is now that of the whole transfer.
//
// It judges nothing again, since the other legs may have been posted. The result is nil only if keys that
// the leg relied on have been changed from under it, as a restore can do. The caller must then drop the writes.
func PostLeg(g Group, op *api.LedgerOp, terms *api.LegTerms, at Instant) (*api.Posted, error) {
	leg := op.GetLeg()
	b := book{accountKeys: keysOf(g, op), call: noCall, at: at}
	if err := b.open(); err != nil {
		return nil, err
	}
	n := b.newLeg(leg, freed(leg, terms))
	if intact, err := b.asJudged(&n, terms); err != nil || !intact {
		return nil, err
	}
	out, answers := newPosted(1)
	out.Answers = append(out.Answers, &answers[0])
	n.day = terms.GetDay()
	*b.written() += n.size
	b.added += n.size
	var notes int64
	var err error
	switch {
	case leg.Stopped != "":
		notes, err = 1, b.putNote(b.stopNote(n.content), leg.Stopped)
	case leg.Refusal != api.Verdict_VERDICT_POSTED:
		answers[0].Verdict = leg.Refusal
		notes, err = b.putDecline(&n, leg.Refusal)
	default:
		if notes, err = b.endHold(leg, terms); err == nil {
			err = b.writeEntry(&n, &answers[0])
		}
	}
	sound := true
	if err == nil && notes > 0 {
		var refused [1]int64
		if sound, err = b.counters(RefusedKey, refused[:]); err == nil {
			err = b.putCounters(b.key(RefusedKey, 0), refused[0]+notes)
		}
	}
	if err != nil || !sound {
		return nil, err
	}
	out.Written, out.Added, out.Copied, out.Holding = *b.written(), b.added, b.head[CopiedField], b.holding
	return out, b.save()
}

func (b *book) sumsFit(leg *newPost) bool {
	return fits(b.head[BalanceField], leg.Amount) && fits(b.spendable(), leg.change)
}

// noCall never changes.
var noCall = new(api.Posts)

// asJudged reports whether the group still has all that it takes to post a leg rightly.
func (b *book) asJudged(n *newPost, terms *api.LegTerms) (bool, error) {
	used, err := b.anyExists(n.idKey)
	// IDs may have left for the archive since the vote, but this one was in neither place.
	writable := b.unwritable == api.Obstacle_OBSTACLE_NONE || b.unwritable == api.Obstacle_OBSTACLE_ARCHIVE
	intact := !used && writable && b.exists && b.holding == terms.GetHolding() && fits(*b.written(), n.size)
	intact = intact && (!makesEntry(n.leg) || b.sumsFit(n))
	if intact && err == nil && terms.GetHeld() > 0 {
		var held int64
		held, _, err = b.openHold(n.leg.Hold)
		intact = held == terms.Held
	}
	return intact, err
}

// endHold keeps the leg's hold from paying the same money again, and returns how many notes that has taken.
func (b *book) endHold(leg *api.LegOp, terms *api.LegTerms) (notes int64, err error) {
	end := WordCaptured
	if leg.Mends && leg.KeepOpen {
		end = WordExpired // The hold's last capture may have yet to be mended, and would take the other word for a rival's.
	}
	switch rest := terms.GetHeld() - freed(leg, terms); {
	case rest > 0:
		return 0, b.storeHold(leg.Hold, terms.Held, rest, terms.ExpiresUnixMilli)
	case terms.GetHeld() > 0:
		b.funds[AvailableField] += terms.Held
		b.funds[HeldField] -= terms.Held
		b.funds[OpenHoldsField]--
		if err = b.Delete(b.withID(OpenHolds, leg.Hold)); err == nil {
			err = b.Delete(b.due(terms.ExpiresUnixMilli, leg.Hold))
		}
	case leg.HoldTrace == api.HoldTrace_HOLD_TRACE_NONE:
		notes, err = 1, b.putNote(b.withID(IDs+HoldAnswerNote, leg.Hold), end)
	default:
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return notes + 1, b.putNote(b.withID(IDs+HoldEndNote, leg.Hold), end)
}

// appendLegAmount appends the AMOUNT of a leg's entry and the start of its IDLENGTH. Both say more than their numbers,
// in ways that earlier releases read past: a + for the lead, a 0 for each leg that is counted, and a 0 for a capture.
func appendLegAmount(entry []byte, leg *api.LegOp) []byte {
	entry = append(AppendCounted(entry, leg.Post.Amount, int(leg.Count), leg.Lead), ' ')
	if leg.OfCapture {
		entry = append(entry, CaptureMark...)
	}
	return entry
}
