package ledger

import (
	"context"
	"fmt"
	"math/big"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// BalanceAt returns the sum of m's entries that are effective by the end of a day. A backdated entry
// can change that until the day has been closed. An entry that has no effective date counts from the date on its statement.
func (l *Ledger) BalanceAt(ctx context.Context, m Merchant, day Date) (int64, error) {
	if err := m.check(); err != nil {
		return 0, err
	} else if err := l.needDates(ctx); err != nil {
		return 0, err
	}
	if l.delegates() {
		a, err := l.delegateAccount(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_BalanceAt{BalanceAt: int64(day)}})
		return a.Balance, err
	}
	sums, _, err := l.addUpOneRange(ctx, client.Prefix(m.String()), day)
	if err != nil || len(sums) == 0 {
		return 0, err
	}
	balance, _, err := l.totalOf(ctx, sums[0], day)
	if err != nil {
		return 0, err
	} else if !balance.IsInt64() {
		return 0, fmt.Errorf("%w: %w: the balance of %s on %v is %v", ErrInvalid, client.ErrOverflow, m.Name(), day, balance)
	}
	return balance.Int64(), nil
}

// addUpOneRange has one leaseholder add up the accounts in a first part of span.
func (l *Ledger) addUpOneRange(ctx context.Context, span client.Span, day Date) (_ []*api.AccountSum, resume string, _ error) {
	result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.AddUpAccounts(span, int64(day))}})
	if err != nil {
		return nil, "", err
	}
	return result.Ops[0].Sums, string(result.Ops[0].Resume), nil
}

// totalOf completes a holder's sum with the entries whose dates only their statements can tell. It also
// returns how many accounts have such entries after the day.
func (l *Ledger) totalOf(ctx context.Context, sum *api.AccountSum, day Date) (_ *big.Int, undatedAccounts int64, _ error) {
	total, ok := new(big.Int).SetString(sum.Total, 10)
	if !ok || len(sum.Numbers) == 0 || len(sum.Numbers) != len(sum.Seqs) {
		return nil, 0, errUnreadable
	}
	switch last := (Merchant{string(sum.Region), sum.Numbers[len(sum.Numbers)-1]}); {
	case sum.Damage != "":
		return nil, 0, last.damaged("%s", sum.Damage)
	case len(sum.Currency) > 0 && !currencyForm.Match(sum.Currency):
		return nil, 0, last.damaged("%.20q is not a currency", sum.Currency)
	}
	counted, reads := make([]Entry, len(sum.Undated)), l.together()
	if !l.serial {
		reads.SetLimit(undatedReads)
	}
	for i, undated := range sum.Undated {
		reads.Go(func() (err error) {
			counted[i], err = l.lastUndated(ctx, Merchant{string(sum.Region), undated.Number}, undated.Last, day)
			return err
		})
	}
	err := reads.Wait()
	for i, last := range counted {
		if total.Add(total, big.NewInt(last.Balance)); last.Seq < sum.Undated[i].Last {
			undatedAccounts++
		}
	}
	return total, undatedAccounts, err
}

// undatedReads is how many accounts of one range have their statements searched at once.
const undatedReads = 8

// lastUndated returns the latest of m's entries up to last that had committed by the end of a day, or the zero Entry.
func (l *Ledger) lastUndated(ctx context.Context, m Merchant, last int64, day Date) (Entry, error) {
	period, err := l.Period(ctx, m, 0, max(day, 0))
	if last = min(last, period.Last); err != nil || last == 0 {
		return Entry{}, err
	}
	e, err := l.entry(ctx, m, last)
	return e.Entry, err
}

// daySums adds up an account's entries by their effective dates.
type daySums struct {
	sums map[Date]*big.Int
	// running is the head's running day, and undated the last entry that has no effective date.
	running Date
	undated Entry
}

// add takes an account's entries in their order.
func (d *daySums) add(e Entry) {
	if e.Effective == 0 {
		d.undated = e
		return
	}
	if d.sums[e.Effective] == nil {
		d.sums[e.Effective] = new(big.Int)
	}
	d.sums[e.Effective].Add(d.sums[e.Effective], big.NewInt(e.Amount))
}

// checkDaySums compares the sums that m's entries give with the stored ones.
func (m Merchant) checkDaySums(d *daySums, stored []*client.KeyValue) error {
	k, past, want := m.keys(), big.NewInt(d.undated.Balance), map[string]string{}
	for day, sum := range d.sums {
		if day > d.running {
			return m.damaged("it has an entry that is effective on %v, and its head knows of none after %v", day, d.running)
		} else if day < d.running {
			want[string(account.AppendPadded([]byte(k.of(account.DaySums)), int64(day), dayDigits))] = sum.String()
			past.Add(past, sum)
		}
	}
	if d.running != 0 {
		want[k.of(account.PastKey)] = past.String()
	}
	if d.running != 0 && d.undated.Seq != 0 {
		want[k.of(account.UndatedKey)] = fmt.Sprint(d.undated.Seq, d.undated.Balance)
	}
	for _, kv := range stored {
		key, value := string(kv.Key), string(kv.Value)
		var seq, balance int64
		if _, ok := account.CutNumbers(kv.Value, &seq, &balance); ok && key == k.of(account.UndatedKey) {
			value = fmt.Sprint(seq, balance)
		}
		if sum, expected := want[key]; value != sum && (expected || value != "0") {
			return m.damaged("%q holds %.50q, but the entries give %q", key, value, sum)
		}
		delete(want, key)
	}
	for key, sum := range want {
		if sum != "0" {
			return m.damaged("%q is missing, and should hold %s", key, sum)
		}
	}
	return nil
}
