package ledger

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// The errors that an account's state causes. A call that gets one has changed nothing. Only ErrClosed is final:
// after the others, a copy of the call whose outcome is unknown may still apply.
var (
	// ErrNoAccount means that the account has never been opened or posted to.
	ErrNoAccount = errors.New("no such account")
	// ErrClosed means that the account has been closed, which is final.
	ErrClosed = errors.New("the account is closed")
	// ErrNotEmpty means that the account cannot be closed yet.
	ErrNotEmpty = errors.New("the account is not empty")
	// ErrCurrency means that an account has no currency, or not the one that the call needs.
	ErrCurrency = errors.New("wrong currency")
)

const currencyKey = account.CurrencyKey

// closedKey only tells feeds of the closing. The head cannot, since archiving goes on writing that.
const closedKey = "}/closed"

const closedMark = account.ClosedMark

func (h head) exists() bool { return h.created != 0 }
func (h head) closed() bool { return h.written == closedMark }

// Account is the state of a merchant's account at one instant.
type Account struct {
	// Currency is empty if the account was opened by a post, and Open has yet to be called.
	Currency string
	Closed   bool
	Balance  int64
	// Held is the sum of the open holds.
	Held int64
	// Entries is the number of the latest entry.
	Entries int64
	// Floor is the stored one, or nil.
	Floor  *int64
	Frozen bool
}

// Available returns the amount to which floors apply.
func (a Account) Available() int64 { return a.Balance - a.Held }

// ParseMerchant reads the name of an account, such as east/42 or east/acct_1NfZ/reserve.
func ParseMerchant(name string) (Merchant, error) {
	region, number, ok := account.SplitName(name)
	if !ok {
		return Merchant{}, fmt.Errorf("%w: %.100q is not an account: write a region and a number, such as east/42, or a name of up to %d letters, "+
			"digits and signs among _-.:@/ whose last part has a letter, such as east/acct_1NfZ/reserve", ErrInvalid, name, account.MaxNameBytes)
	}
	m := Merchant{Region: region, Number: number}
	return m, m.check()
}

// Name returns what ParseMerchant reads.
func (m Merchant) Name() string { return account.Name(m.Region, m.Number) }

// because returns err with the name of the account that caused it.
func (m Merchant) because(err error) error { return fmt.Errorf("%w: %s", err, m.Name()) }

var currencyForm = regexp.MustCompile(`^[A-Z]{3}$`)

// Open opens m's account with a currency of three capital letters, such as EUR. It also gives a
// currency to an account that a post has opened. A repeat changes nothing, and another currency gets ErrCurrency.
func (l *Ledger) Open(ctx context.Context, m Merchant, currency string) (Account, error) {
	if err := m.checkOpening(currency); err != nil {
		return Account{}, err
	} else if l.delegates() {
		return l.delegateAccount(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Open{Open: []byte(currency)}})
	}
	k := m.keys()
	a, err := l.changeAccount(ctx, m, client.Batch{
		If: []client.Condition{client.Missing(k.of(currencyKey)), k.head().field(writtenField).Is(client.Less, closedMark)},
		// The touch creates the head of a new account.
		Then: []client.Op{k.fenceIfNew(), k.touchHead(), client.Put(k.of(currencyKey), []byte(currency))},
	})
	switch {
	case err != nil:
		return Account{}, err
	case a.Closed:
		return Account{}, m.because(ErrClosed)
	case a.Currency != currency:
		return Account{}, fmt.Errorf("%w: %s is already open in %s, and an account's currency never changes", ErrCurrency, m.Name(), a.Currency)
	}
	return a, nil
}

// checkOpening refuses an account or a currency that cannot be opened.
func (m Merchant) checkOpening(currency string) error {
	if !currencyForm.MatchString(currency) {
		return fmt.Errorf("%w: a currency is three capital letters, such as EUR, not %.20q", ErrInvalid, currency)
	}
	if err := m.checkListable(); err != nil {
		return err
	}
	if m.isInvented() {
		// With a currency it could take a leg of a real transfer, which no trial balance would count.
		return fmt.Errorf("%w: the region %.100q is reserved for the workload", ErrInvalid, m.Region)
	}
	return m.check()
}

// Close closes m's account for good, or fails with ErrNotEmpty unless it has no balance and no hold.
// From then on new posts get ErrClosed. It can still be read, and repeats still get their first answers.
func (l *Ledger) Close(ctx context.Context, m Merchant) (Account, error) {
	if err := m.check(); err != nil {
		return Account{}, err
	}
	if l.delegates() {
		return l.delegateAccount(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Close{Close: &api.NoArguments{}}})
	}
	head := m.keys().head()
	closing := client.Batch{
		If:   []client.Condition{client.Exists(string(head)), head.field(balanceField).Is(client.Equal, 0), m.keys().funds(heldField).Is(client.Equal, 0)},
		Then: []client.Op{head.field(writtenField).Raise(closedMark)},
	}
	if l.typed() {
		mark := client.Batch{If: []client.Condition{head.field(writtenField).Is(client.Less, closedMark)}, Then: []client.Op{client.Put(m.keys().of(closedKey), nil)}}
		closing.Then = append([]client.Op{client.Nested(mark)}, closing.Then...)
	}
	a, err := l.changeAccount(ctx, m, closing)
	if err == nil && a.Held > 0 && a.Balance == 0 {
		a, err = l.changeAccount(ctx, m, closing) // See releaseExpired.
	}
	if err == nil && !a.Closed {
		return Account{}, fmt.Errorf("%w: %s has a balance of %d, and %d is held", ErrNotEmpty, m.Name(), a.Balance, a.Held)
	}
	return a, err
}

// Account returns the state of m's account, or ErrNoAccount. It first records the end of any holds that have expired, if it can.
func (l *Ledger) Account(ctx context.Context, m Merchant) (Account, error) {
	if err := m.check(); err != nil {
		return Account{}, err
	}
	if l.delegates() {
		return l.delegateAccount(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_State{State: &api.NoArguments{}}})
	}
	return l.accountAfterExpiry(ctx, m)
}

// getTerms returns the reads that accountOf needs beside the head.
func (k keys) getTerms() []client.Op {
	return []client.Op{client.Get(k.of(currencyKey)), client.Get(k.of(account.RulesKey))}
}

// accountOf takes results that start with those of getTerms.
func (m Merchant) accountOf(h head, terms []*client.OpResult) (Account, error) {
	if !h.exists() {
		return Account{}, m.notOpen()
	}
	rules, err := m.rulesIn(terms[1])
	if err != nil {
		return Account{}, err
	}
	return Account{Currency: currencyIn(terms[0]), Closed: h.closed(), Balance: h.balance, Held: h.held, Entries: h.seq}.under(rules), nil
}

func (m Merchant) notOpen() error { return fmt.Errorf("%w: %s is not open", ErrNoAccount, m.Name()) }

// currencyIn reads the result of getting an account's currency.
func currencyIn(found *client.OpResult) string {
	if len(found.Kvs) == 0 {
		return ""
	}
	return string(found.Kvs[0].Value)
}

// changeAccount runs change, and returns the state just after it, whether or not its conditions held.
func (l *Ledger) changeAccount(ctx context.Context, m Merchant, change client.Batch) (Account, error) {
	if _, err := l.releaseUncontested(ctx, m); err != nil {
		return Account{}, err
	}
	k := m.keys()
	results, err := l.runOnHead(ctx, m, append([]client.Op{client.Nested(change), client.Get(k.of(headKey)), client.Get(k.of(fundsKey))}, k.getTerms()...)...)
	if err != nil {
		return Account{}, err
	}
	h, _, err := m.parseHead(results[1])
	if err == nil {
		err = m.addFunds(&h, results[2])
	}
	if err != nil {
		return Account{}, err
	}
	return m.accountOf(h, results[3:])
}

// runOnHead runs ops that use the fields of m's head, and upgrades m first if it is of format 1.
func (l *Ledger) runOnHead(ctx context.Context, m Merchant, ops ...client.Op) ([]*client.OpResult, error) {
	result, err := l.kv.Do(ctx, client.Batch{Then: ops})
	if errors.Is(err, client.ErrNotInteger) {
		if err = l.upgrade(ctx, m); err == nil {
			result, err = l.kv.Do(ctx, client.Batch{Then: ops})
		}
	}
	if errors.Is(err, client.ErrNotInteger) {
		return nil, m.damaged("%v", err)
	}
	return result.Ops, err
}
