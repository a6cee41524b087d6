package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// An open hold has two keys. Capture, void and expiry each end it on condition that the first is
// as they have read it, so exactly one of them does.
const (
	openHolds = account.OpenHolds
	dueHolds  = account.DueHolds

	holdAmountField, holdExpiresField, holdFields = 0, 1, 2
)

// A hold's first answer and its end are notes. That answer is a digest of the amount, so only a repeat can
// read it. A decline therefore has a note of its own from release 0.4 on, which tells it from a hold that is lost.
func holdAnswerID(id string) string  { return account.HoldAnswerNote + id }
func holdEndID(id string) string     { return account.HoldEndNote + id }
func holdDeclineID(id string) string { return account.HoldDeclineNote + id }

// holdDeclined is the first answer of a hold that was never open.
const holdDeclined HoldState = account.WordDeclined

// holdDigest is the content of a hold's first answer.
func holdDigest(amount int64, state HoldState) digest { return account.DigestOf(amount, []byte(state)) }

// storedHold is a hold as its keys have it. Its amount is 0 unless it is open.
type storedHold struct {
	id              string
	amount, expires int64
}

func (m Merchant) parseHold(id string, found *client.OpResult) (storedHold, error) {
	h := storedHold{id: id}
	_, err := m.parseNumbers(found, &h.amount, &h.expires)
	return h, err
}

func (k keys) hold(id string, index int) client.Field {
	return client.Field{Key: k.id(openHolds, id), Index: index, Count: holdFields}
}

func (k keys) due(expires int64, id string) string {
	return string(account.AppendPadded([]byte(k.of(dueHolds)), expires, client.ClockDigits)) + id
}

// addHoldTime is the position in placeHold of the operation whose result is the time of expiry.
const addHoldTime = 1

// placeHold returns the operations that open a's hold. They must start their branch.
func (a *attempt) placeHold() []client.Op {
	h, due := a.hold, a.of(dueHolds)
	expires := a.keys.hold(h.ID, holdExpiresField)
	return []client.Op{
		expires.RaiseToNow(time.Millisecond, a.now),
		addHoldTime: expires.Add(h.For.Milliseconds()),
		a.keys.hold(h.ID, holdAmountField).Add(h.Amount),
		client.Put(due+h.ID, strconv.AppendInt(nil, h.Amount, 10), client.InKey(addHoldTime, len(due), client.ClockDigits)),
		a.funds(availableField).Add(-h.Amount),
		a.funds(heldField).Add(h.Amount),
		a.funds(openHoldsField).Add(1, client.AtMost(MaxOpenHolds)),
		a.putPlaced(h.ID, h.Amount),
		client.Add(a.of(refusedKey), 1),
	}
}

// putPlaced stores the first answer of a hold that has been placed.
func (k keys) putPlaced(id string, amount int64) client.Op {
	return client.Put(k.id(liveIDs, holdAnswerID(id)), declined.record(holdDigest(amount, HoldOpen)))
}

func (k keys) stillOpen(h storedHold) client.Condition {
	return k.hold(h.id, holdAmountField).Is(client.Equal, h.amount)
}

// release returns the adds and puts that end a hold. The caller gives the amount back to availableField.
func (k keys) release(h storedHold, end HoldState) []client.Op {
	return append([]client.Op{k.funds(heldField).Add(-h.amount), k.funds(openHoldsField).Add(-1)}, k.note(holdEndID(h.id), string(end))...)
}

func (k keys) deleteHold(h storedHold) []client.Op {
	return []client.Op{client.Delete(k.id(openHolds, h.id)), client.Delete(k.due(h.expires, h.id))}
}

// endHold returns the operation that frees all of an open hold and deletes it, on condition that it is as it was read.
// Otherwise its one result is of a batch, which succeeds unless the hold is still due at the same time.
func (k keys) endHold(h storedHold, end HoldState) client.Op {
	expires := k.hold(h.id, holdExpiresField)
	// A restore of part of the account can leave a key that is due without its hold.
	stray := client.Batch{If: []client.Condition{expires.Is(client.NotEqual, h.expires)}, Then: []client.Op{client.Delete(k.due(h.expires, h.id))}}
	return client.Nested(client.Batch{
		If:   []client.Condition{k.stillOpen(h), expires.Is(client.Equal, h.expires)},
		Then: append(append(k.release(h, end), k.funds(availableField).Add(h.amount)), k.deleteHold(h)...),
		Else: []client.Op{client.Nested(stray)},
	})
}

// findHold returns a hold's state, or ErrNoHold.
func (l *Ledger) findHold(ctx context.Context, m Merchant, id string) (storedHold, HoldState, error) {
	h, err := l.unexpiredHold(ctx, m, id)
	if err != nil || h.amount > 0 {
		return h, HoldOpen, err
	}
	state, err := l.fateOfHold(ctx, m, id)
	return h, state, err
}

// fateOfHold is endOfHold, and also knows a hold that was declined. That one will never be open either,
// so a caller must not be left to wait for it.
func (l *Ledger) fateOfHold(ctx context.Context, m Merchant, id string) (HoldState, error) {
	state, noEnd := l.endOfHold(ctx, m, id)
	if !errors.Is(noEnd, ErrNoHold) {
		return state, noEnd
	}
	// The first answer is a digest of an amount that we do not know. But the hold was placed together with
	// that answer, if at all, and keeps its key until its end is noted. So the order of these reads matters.
	in := l.history(m)
	if _, err := in.recordOfID(ctx, holdAnswerID(id)); errors.Is(err, ErrNotFound) {
		return "", noEnd
	} else if err != nil {
		return "", err
	}
	if placed, err := in.read(ctx, client.Get(m.keys().id(openHolds, id))); err != nil || len(placed[0].Kvs) > 0 {
		return "", cmp.Or(err, noEnd) // It has been placed during the call.
	}
	if _, err := l.endOfHold(ctx, m, id); !errors.Is(err, ErrNoHold) {
		return "", cmp.Or(err, noEnd) // It has also ended during the call.
	}
	if err := in.lasts(ctx); err != nil {
		return "", err
	}
	return holdDeclined, nil
}

// endOfHold returns the state of a hold that has been found not to be open, or ErrNoHold.
func (l *Ledger) endOfHold(ctx context.Context, m Merchant, id string) (HoldState, error) {
	state, err := readNote(ctx, l, m, holdEndID(id), HoldCaptured, HoldVoided, HoldExpired)
	if err == nil && state == "" {
		err = fmt.Errorf("%w: %q in %s", ErrNoHold, id, m.Name())
	}
	return state, err
}

// checkedHolds is the most open holds that Reconcile adds up, since it must read them at one instant.
const checkedHolds = 10_000

// checkFunds takes a head, and a scan of the open holds at the same instant.
func (m Merchant) checkFunds(h head, holds *client.OpResult) error {
	if h.available+h.held != h.balance {
		return m.damaged("%d is available and %d is held, but the balance is %d", h.available, h.held, h.balance)
	}
	var count, sum int64
	for _, kv := range holds.Kvs {
		open, err := m.parseHold("", &client.OpResult{Kvs: []*client.KeyValue{kv}})
		if err != nil {
			return err
		} else if open.amount != 0 {
			count, sum = count+1, sum+open.amount
		}
	}
	if len(holds.Resume) == 0 && (count != h.openHolds || sum != h.held) {
		return m.damaged("%d holds of %d in all were counted, but %d holds of %d are open", h.openHolds, h.held, count, sum)
	}
	return nil
}
