package ledger

import (
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// ErrFrozen means that the call would debit a frozen account. That is not final, so keep the ID.
var ErrFrozen = errors.New("the account is frozen")

// OpenWithFloor is Open, and also stores a floor. A post, a leg or a hold is then declined if it would lower what is
// available to less than that, whatever floor it gives. Credits still apply to an account that is below its floor.
//
// It can give a floor to an account that is open, or raise one. A lower one gets ErrInvalid: see LowerFloor.
func (l *Ledger) OpenWithFloor(ctx context.Context, m Merchant, currency string, floor int64) (Account, error) {
	if err := m.checkOpening(currency); err != nil {
		return Account{}, err
	}
	reply, err := l.callRules(ctx, m, &api.RulesCall{Currency: currency, Floor: &floor})
	return accountIn(reply), err
}

// LowerFloor lowers m's stored floor to the given one, unless it is lower or missing. math.MinInt64 removes it.
// It needs the right to write the account's keys, so that a caller which the floor binds cannot.
func (l *Ledger) LowerFloor(ctx context.Context, m Merchant, floor int64) (Account, error) {
	reply, err := l.callRules(ctx, m, &api.RulesCall{Floor: &floor, Lowers: true})
	return accountIn(reply), err
}

// Freeze has m's account refuse new debits, holds and captures with ErrFrozen. Once it has
// returned, none applies until Unfreeze. Credits, voids, expiries and repeats go on.
func (l *Ledger) Freeze(ctx context.Context, m Merchant) (Account, error) {
	return l.turn(ctx, m, true)
}

// Unfreeze undoes Freeze.
func (l *Ledger) Unfreeze(ctx context.Context, m Merchant) (Account, error) {
	return l.turn(ctx, m, false)
}

// turn names the turn that it makes, so that a copy which is held up cannot undo a later one.
func (l *Ledger) turn(ctx context.Context, m Merchant, frozen bool) (Account, error) {
	for call := new(api.RulesCall); ; {
		reply, err := l.callRules(ctx, m, call)
		if a := accountIn(reply); err != nil || a.Frozen == frozen || call.Turn != 0 && reply.GetTurns() >= call.Turn {
			return a, err
		}
		call = &api.RulesCall{Turn: reply.Turns + 1}
	}
}

// callRules always leaves the call to a node, whose audit log records it.
func (l *Ledger) callRules(ctx context.Context, m Merchant, call *api.RulesCall) (*api.LedgerReply, error) {
	if err := m.check(); err != nil {
		return nil, err
	} else if err := l.needDates(ctx); err != nil {
		return nil, err
	}
	reply, _, err := l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Rules{Rules: call}})
	return reply, err
}

// refusedAsPlain returns the error of a post that strict books have refused.
func (l *Ledger) refusedAsPlain(ctx context.Context, m Merchant) error {
	if h, _, err := l.readHead(ctx, m); err == nil && !h.exists() {
		return fmt.Errorf("%w, and the books are strict", m.notOpen())
	}
	return fmt.Errorf("%w: the books are strict, so they take no plain post: make a transfer", ErrInvalid)
}

// rulesIn reads the result of getting m's rules.
func (m Merchant) rulesIn(found *client.OpResult) (account.Rules, error) {
	var stored account.Stored
	if len(found.Kvs) > 0 {
		stored = account.Stored{Exists: true, Value: found.Kvs[0].Value}
	}
	rules, sound := account.RulesIn(stored)
	if !sound {
		return rules, m.notNumbers(m.keys().of(account.RulesKey))
	}
	return rules, nil
}

// The rest runs in a node.

// rules makes a call that has been sent whole, and returns the account and its count of turns.
func (s Server) rules(ctx context.Context, m Merchant, call *api.RulesCall) (Account, int64, error) {
	opens := call.GetCurrency() != ""
	a, err := s.l.Account(ctx, m)
	switch {
	case opens && errors.Is(err, ErrNoAccount):
		err = m.checkOpening(call.Currency)
	case err == nil && opens && (a.Closed || a.Currency != "" && a.Currency != call.Currency):
		_, err = s.l.Open(ctx, m, call.Currency) // That says why not.
	}
	if err != nil {
		return Account{}, 0, err
	}
	// The floor comes first, so a new account is never open without it.
	rules, err := s.l.updateRules(ctx, m, call)
	if err == nil && opens {
		a, err = s.l.Open(ctx, m, call.Currency)
	} else if err == nil && account.ChangesRules(call) {
		a, err = s.l.Account(ctx, m)
	}
	return a.under(rules), rules.Turns, err
}

// under returns a with the given rules.
func (a Account) under(rules account.Rules) Account {
	if a.Frozen, a.Floor = rules.Frozen(), nil; rules.Floor != account.NoFloor {
		a.Floor = &rules.Floor
	}
	return a
}

// updateRules changes m's rules as call asks, and returns them.
func (l *Ledger) updateRules(ctx context.Context, m Merchant, call *api.RulesCall) (account.Rules, error) {
	key := m.keys().of(account.RulesKey)
	for {
		found, err := l.get(ctx, key)
		if err != nil {
			return account.Rules{}, err
		}
		was, err := m.rulesIn(found.Ops[0])
		next := was
		if call.GetTurn() == was.Turns+1 {
			next.Turns++
		}
		switch floor := call.Floor; {
		case err != nil:
			return was, err
		case floor == nil:
		case call.Lowers:
			next.Floor = min(was.Floor, *floor)
		case *floor < was.Floor:
			return was, fmt.Errorf("%w: %s has the floor %d, which opening it cannot lower", ErrInvalid, m.Name(), was.Floor)
		default:
			next.Floor = *floor
		}
		if next == was {
			return was, nil
		}
		unchanged := client.Missing(key)
		if kvs := found.Ops[0].Kvs; len(kvs) > 0 {
			unchanged = client.ModRevision(key, client.Equal, kvs[0].ModRevision)
		}
		// This overtakes nothing, and so waits for the legs that have voted under the old rules.
		result, err := l.transactor.Do(ctx, client.Batch{If: []client.Condition{unchanged}, Then: []client.Op{client.Put(key, next.Value())}})
		if err != nil || result.Succeeded {
			return next, err
		}
	}
}
