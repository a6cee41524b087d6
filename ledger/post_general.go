package ledger

import (
	"context"
	"errors"
	"math"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A leaseholder of release 0.4 knows only general operations. So until an upgrade from it is final, a post or a hold is the program
// that 0.4 sends. It has only 0.4's rules, and never gets another. This file goes when that upgrade is no longer offered.

// Positions in a post's batch.
const (
	ifIDUnused     = 0
	ifStillChecked = 2

	thenWritten = 1
	thenVerdict = 2
	thenHead    = 3
	elseID      = 0
	elseHead    = 1

	// These are inside the verdict.
	addSeq      = 0
	addBalance  = 1
	raiseLatest = 2
	// entryOps is how many operations writeEntry returns.
	entryOps = 5
)

func (l *Ledger) postGeneral(ctx context.Context, m Merchant, p Posting) (Receipt, error) {
	a, err := m.newAttempt(p, l.now())
	if err != nil {
		return Receipt{}, err
	}
	switch record, verdict, err := l.firstAnswer(ctx, m, &a); {
	case l.mustRetype(err):
		return l.Post(ctx, m, p)
	case err != nil:
		return Receipt{}, err
	case record != nil:
		return l.repeat(ctx, m, &a, record)
	default:
		return a.answer(verdict)
	}
}

// firstAnswer sends a until its ID has been used. It returns the ID's record if an
// earlier call did that, and otherwise the result of a's verdict.
func (l *Ledger) firstAnswer(ctx context.Context, m Merchant, a *attempt) (record *client.KeyValue, verdict *client.OpResult, _ error) {
	upgraded := false
	a.tentative = true
	for range postAttempts {
		if record, err := l.prepare(ctx, m, a); record != nil || err != nil {
			return record, nil, err
		}
		result, err := l.kv.Do(ctx, a.batch())
		switch {
		case errors.Is(err, client.ErrNotInteger) && !upgraded:
			upgraded, err = true, l.upgrade(ctx, m)
		case errors.Is(err, client.ErrNotInteger):
			err = m.notNumbers(string(a.head()))
		case errors.Is(err, client.ErrOverflow):
			err = l.noteOverflow(ctx, m, a)
		case err != nil:
		case result.Succeeded:
			if a.copied > 0 {
				_ = l.learn(m, result.Ops[thenHead]) // The batch has just read it as a head.
			}
			l.noteWritten(m, result.Ops[thenWritten].Number, a.size())
			if verdict := result.Ops[thenVerdict]; verdict.Batch.Succeeded || a.mayDecline() {
				return nil, verdict, nil
			}
			a.tentative = false
		case result.FailedCondition == ifIDUnused:
			// The record in a suspended account may be of a lost entry.
			if _, _, err = m.parseHead(result.Ops[elseHead]); err == nil {
				return result.Ops[elseID].Kvs[0], nil, nil
			}
		default:
			err = l.noteStale(m, a, result)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, m.archiveKeptMoving()
}

// noteFailedCondition forgets the check on which an attempt relied, if the group no longer has it.
func (l *Ledger) noteFailedCondition(m Merchant, a *attempt, failed client.Result) {
	if a.checked > 0 && failed.FailedCondition == ifStillChecked {
		l.checked.set(m, 0)
	}
}

// noteStale follows a batch that found its ID unused, but the account not as the attempt had expected.
func (l *Ledger) noteStale(m Merchant, a *attempt, failed client.Result) error {
	l.noteFailedCondition(m, a, failed)
	h, _, err := m.parseHead(failed.Ops[elseHead])
	if err != nil {
		return err
	}
	if l.remember(m, h); h.closed() && failed.FailedCondition == a.ifHolding() {
		return m.because(ErrClosed)
	}
	return nil
}

// noteOverflow follows a batch that an overflow has undone, in the balance or at one of the head's marks.
func (l *Ledger) noteOverflow(ctx context.Context, m Merchant, a *attempt) error {
	switch h, _, err := l.readHead(ctx, m); {
	case err != nil:
		return err
	case h.holding && !a.holding:
		l.remember(m, h)
	case a.refusal == "":
		// Unless it is recorded, an earlier attempt that is still on its way could apply after the caller has been told no.
		a.refusal = overflowed
	case h.closed():
		return m.because(ErrClosed)
	default:
		return m.damaged("one of its counters cannot be raised")
	}
	return nil
}

// size is roughly what p adds to its key group.
func (p Posting) size() int64 { return account.Size(len(p.ID), len(p.Data)) }

// size counts the record of a hold's end too.
func (a *attempt) size() int64 {
	if a.hold != nil {
		return 2 * a.Posting.size()
	}
	return a.Posting.size()
}

// beforePosts is the first operation of a batch of posts. Entries that have their poster's time
// show nothing of when they were committed, so they need the day's mark.
func (a *attempt) beforePosts() client.Op {
	if a.timing != timeOfPoster {
		return a.fenceIfNew()
	}
	return client.Nested(client.Batch{Then: []client.Op{a.fenceIfNew(), a.markDay(a.now)}})
}

// conditions returns those of a post or a leg: that a's ID is unused, the given one, and that any check still stands.
// A batch for a holding account also tests that it is one. Any other batch overflows there.
func (a *attempt) conditions(id string, head headAt, second client.Condition) []client.Condition {
	all := append([]client.Condition{ifIDUnused: client.Missing(id), second}, a.stillChecked(a.checked)...)
	if a.holding {
		all = append(all, head.isHolding())
	}
	return all
}

// ifHolding returns the position that the last of those conditions has, or would have.
func (a *attempt) ifHolding() int { return ifStillChecked + len(a.stillChecked(a.checked)) }

// batch lets the store decide the post, number the entry and work out the balance.
// With nothing to read first, posts to one merchant never conflict, and pipeline.
func (a *attempt) batch() client.Batch {
	id, head := a.id(liveIDs, a.ID), a.head()
	getHead := client.Get(string(head))
	b := client.Batch{
		If: a.conditions(id, head, head.nonePurgedSince(a.copied)),
		Then: []client.Op{
			a.beforePosts(),
			thenWritten: a.written(head, a.holding).Add(a.size()),
			thenVerdict: a.verdict(id, head),
		},
		Else: []client.Op{elseID: client.Get(id), elseHead: getHead},
	}
	if a.copied > 0 {
		// A poster that keeps up with the rounds is not turned away when one is purged.
		b.Then = append(b.Then, getHead)
	}
	return b
}

// verdict writes the entry or the refusal. A decline is recorded by the same batch
// that finds it, so no other attempt under the ID can apply afterwards.
func (a *attempt) verdict(id string, head headAt) client.Op {
	if a.refusal != "" {
		return client.Nested(client.Batch{Then: a.refuse(id, a.refusal)})
	}
	var b client.Batch
	if a.hold != nil {
		b.Then = a.placeHold()
	} else if b.Then = a.writeEntry(id, head); a.holding {
		b.Then = append(b.Then, a.funds(availableField).Add(a.Amount))
	}
	if tooLow, possible := a.highestDeclined(); possible {
		b.If = []client.Condition{a.spendable(head, a.holding).Is(client.Greater, tooLow)}
		if a.mayDecline() {
			b.Else = a.refuse(id, declined)
		}
	}
	return client.Nested(b)
}

// writeEntry returns the operations that make the entry and its receipt. They must start their branch.
func (a *attempt) writeEntry(id string, head headAt, balance ...client.Bound) []client.Op {
	entries, value := a.of(liveEntries), entryTemplate(a.Posting, a.timing, a.ofCapture, a.count)
	numbers := []client.Splice{
		client.InKey(addSeq, len(entries), seqDigits),
		client.InValue(addBalance, entryBalanceOffset, 0), client.InValue(raiseLatest, entryLatestOffset, 0),
	}
	var latest, entry client.Op
	if a.timing.isOfCommit() {
		latest, entry = head.field(latestField).RaiseToNow(time.Millisecond, a.now), client.PutWithClock(entries, value, a.timing.clockOffset(), numbers...)
	} else {
		latest, entry = head.field(latestField).Raise(a.Time.UnixMilli()), client.Put(entries, value, numbers...)
	}
	return []client.Op{
		addSeq:      head.field(seqField).Add(1),
		addBalance:  head.field(balanceField).Add(a.Amount, balance...),
		raiseLatest: latest,
		entry,
		// An idRecord, with a number to go before each space.
		client.Put(id, append([]byte("  "), a.content[:]...), client.InValue(addSeq, 0, 0), client.InValue(addBalance, 1, 0)).By(a.writer),
	}
}

// highestDeclined returns the highest balance from which p would break its floor,
// which is Floor - Amount - 1 as far as that fits 64 bits, and whether there is one.
func (p Posting) highestDeclined() (int64, bool) {
	switch {
	case p.Floor == nil, p.Amount >= 0 && *p.Floor <= math.MinInt64+p.Amount:
		return 0, false
	case p.Amount < 0 && *p.Floor > math.MaxInt64+p.Amount:
		return math.MaxInt64, true
	}
	return *p.Floor - p.Amount - 1, true
}

// answer reads the result of the verdict.
func (a *attempt) answer(verdict *client.OpResult) (Receipt, error) {
	switch {
	case a.refusal != "":
		return Receipt{}, a.refusal.err()
	case !verdict.Batch.Succeeded:
		return Receipt{}, declined.err()
	}
	return Receipt{Seq: verdict.Batch.Results[addSeq].Number, Balance: verdict.Batch.Results[addBalance].Number}, nil
}
