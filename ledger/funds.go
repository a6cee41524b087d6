package ledger

import (
	"context"
	"errors"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Floors apply to what is available, which is the balance less what is held. An account gets a counter for
// that with its first hold, and is then called holding. Other accounts' posts thus pay nothing for holds.

const (
	fundsKey          = account.FundsKey
	availableField    = account.AvailableField
	heldField         = account.HeldField
	openHoldsField    = account.OpenHoldsField
	fundsWrittenField = account.FundsWrittenField
	fundsFields       = account.FundsFields
	holdingMark       = account.HoldingMark
)

func (k keys) funds(index int) client.Field {
	return client.Field{Key: k.of(fundsKey), Index: index, Count: fundsFields}
}

func (key headAt) isHolding() client.Condition {
	return key.field(writtenField).Is(client.Equal, holdingMark)
}

// written returns the field that counts the bytes written.
func (k keys) written(head headAt, holding bool) client.Field {
	if holding {
		return k.funds(fundsWrittenField)
	}
	return head.field(writtenField)
}

// spendable returns the field to which floors apply.
func (k keys) spendable(head headAt, holding bool) client.Field {
	if holding {
		return k.funds(availableField)
	}
	return head.field(balanceField)
}

// funds is the counters that a holding account has beside its head.
type funds struct{ available, held, openHolds int64 }

// addFunds completes h with the result of getting fundsKey.
func (m Merchant) addFunds(h *head, found *client.OpResult) error {
	if h.available = h.balance; !h.holding {
		return nil
	}
	if len(found.Kvs) == 0 {
		return m.damaged("%q is missing", m.keys().of(fundsKey))
	}
	_, err := m.parseNumbers(found, &h.available, &h.held, &h.openHolds, &h.written)
	return err
}

// allowHolds makes m a holding account, unless it is closed.
func (l *Ledger) allowHolds(ctx context.Context, m Merchant) error {
	k := m.keys()
	h, found, err := l.readHead(ctx, m, client.Get(k.of(currencyKey)))
	if err != nil {
		return err
	}
	if l.remember(m, h); h.holding || h.closed() {
		return nil
	}
	if err := m.checkUsable(h, currencyIn(found[0])); err != nil {
		return err
	} else if l.transactor == nil {
		return errNoTransactor
	}
	// This overtakes nothing, since the legs that are open know of no funds.
	const balance, written = 0, 1
	head := k.head()
	_, err = l.transactor.Do(ctx, client.Batch{
		If: []client.Condition{client.Exists(k.of(currencyKey)), head.field(writtenField).Is(client.Less, holdingMark)},
		Then: []client.Op{
			balance: head.field(balanceField).Add(0),
			written: head.field(writtenField).Add(0),
			client.Put(k.of(fundsKey), []byte(" 0 0 "), client.InValue(balance, 0, 0), client.InValue(written, len(" 0 0 "), 0)),
			head.field(writtenField).Raise(holdingMark),
		},
	})
	if errors.Is(err, client.ErrNotInteger) {
		return m.damaged("%v", err)
	}
	// If its conditions failed, another caller has probably been quicker. The hold's own batch makes sure.
	l.holding.set(m, err == nil)
	return err
}

// dropStaleClaim deletes the claim of a sweep that went on renewing it from the head after m became
// a holding account. If that sweeper has died, such a claim would never lapse.
func (l *Ledger) dropStaleClaim(ctx context.Context, m Merchant) error {
	key := m.keys().of(sweepKey)
	_, err := l.kv.Do(ctx, client.Batch{If: []client.Condition{client.Integer(key, client.Equal, holdingMark)}, Then: []client.Op{client.Delete(key)}})
	return err
}
