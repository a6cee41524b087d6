package ledger

import (
	"cmp"
	"context"
	"errors"

	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A ledger that delegates sends each call whole, and a node's Server makes the requests that the call takes.

// call has the node of m's leaseholder make a call.
func (l *Ledger) call(ctx context.Context, m Merchant, call *api.LedgerCall) (*api.LedgerReply, client.Result, error) {
	found, result, err := l.do(ctx, m, &api.LedgerOp{Call: &api.LedgerOp_Whole{Whole: call}})
	if err == nil && found.Reply == nil {
		err = errUnreadable
	}
	return found.GetReply(), result, err
}

// delegateTransfer sends an order that has been checked to the first leg's holder.
func (l *Ledger) delegateTransfer(ctx context.Context, o paymentOrder) ([]Receipt, error) {
	t := o.Transfer
	call := &api.TransferCall{Id: []byte(t.ID), Data: t.Data, Terms: o.terms(), Effective: int64(t.Effective), Legs: make([]*api.LegCall, len(t.Legs))}
	for i, leg := range t.Legs {
		if err := leg.Merchant.check(); err != nil {
			return nil, err
		}
		call.Legs[i] = &api.LegCall{Account: leg.Merchant.group(), Amount: leg.Amount, Hint: l.hint(leg.Merchant)}
		if leg.Floor != nil {
			call.Legs[i].Floor = new(*leg.Floor) // The request can outlast the call.
		}
	}
	reply, _, err := l.call(ctx, t.Legs[0].Merchant, &api.LedgerCall{Call: &api.LedgerCall_Transfer{Transfer: call}})
	if err != nil {
		return nil, err
	} else if len(reply.Receipts) != len(t.Legs) || len(reply.Hints) != len(t.Legs) {
		return nil, errUnreadable
	}
	receipts := make([]Receipt, len(t.Legs))
	for i, answer := range reply.Receipts {
		receipts[i] = firstAnswerOf(answer).Receipt
		l.takeHint(t.Legs[i].Merchant, reply.Hints[i])
	}
	return receipts, nil
}

// hint returns what is remembered of m.
func (l *Ledger) hint(m Merchant) *api.AccountHint {
	return &api.AccountHint{Currency: l.currencies.get(m)}
}

func (l *Ledger) takeHint(m Merchant, hint *api.AccountHint) {
	if len(hint.GetCurrency()) == len("EUR") {
		l.currencies.set(m, hint.Currency)
	}
}

// delegateAccount makes a call that returns m's state.
func (l *Ledger) delegateAccount(ctx context.Context, m Merchant, call *api.LedgerCall) (Account, error) {
	reply, _, err := l.call(ctx, m, call)
	return accountIn(reply), err
}

func accountIn(reply *api.LedgerReply) Account {
	a := cmp.Or(reply.GetAccount(), new(api.Account))
	return Account{Currency: a.Currency, Closed: a.Closed, Balance: a.Balance, Held: a.Held, Entries: a.Entries, Floor: a.Floor, Frozen: a.Frozen}
}

func (l *Ledger) delegateLookup(ctx context.Context, m Merchant, id string) (Entry, error) {
	switch reply, _, err := l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Lookup{Lookup: []byte(id)}}); {
	case err != nil:
		return Entry{}, err
	case len(reply.Entries) != 1:
		return Entry{}, errUnreadable
	default:
		return entryOf(reply.Entries[0]).Entry, nil
	}
}

// delegateArchive is readArchive.
func (list *listing) delegateArchive(ctx context.Context) error {
	older := &api.OlderCall{Last: list.next, Limit: uint32(list.rest().MaxKeys), MaxBytes: int64(list.bytesLeft)}
	reply, result, err := list.l.call(ctx, list.m, &api.LedgerCall{Call: &api.LedgerCall_Older{Older: older}})
	if err != nil {
		return err
	} else if len(reply.Entries) == 0 {
		return errUnreadable
	}
	for _, e := range reply.Entries {
		list.add(entryOf(e).Entry)
	}
	return list.saw(result)
}

func (l *Ledger) delegatePeriod(ctx context.Context, m Merchant, from, to Date) (Period, error) {
	if err := m.check(); err != nil {
		return Period{}, err
	}
	reply, _, err := l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Period{Period: &api.PeriodCall{From: int64(from), To: int64(to)}}})
	return Period{First: reply.GetFirst(), Last: reply.GetLast(), Final: reply.GetFinal()}, err
}

// delegateEntries shows visit each entry of EntriesAfter or DatedEntriesAfter, until it returns false.
func (l *Ledger) delegateEntries(ctx context.Context, m Merchant, mark *Bookmark, last int64, dated bool, visit func(DatedEntry) bool) error {
	if err := m.check(); err != nil {
		return err
	}
	// Each page starts from the bookmark, so one that follows a recovery notices what that has lost.
	for {
		page := &api.StatementCall{After: mark.proto(), Last: last, Dated: dated}
		reply, _, err := l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Statement{Statement: page}})
		if err != nil {
			return err
		}
		end := bookmarkOf(reply.Bookmark)
		mark.LeaseSequence = end.LeaseSequence
		for _, line := range reply.Entries {
			e := entryOf(line)
			if mark.pass(e.Entry); !visit(e) {
				return nil
			}
		}
		if *mark, last = end, reply.Last; len(reply.Entries) == 0 || mark.Last >= last {
			return nil
		}
	}
}

func (b Bookmark) proto() *api.Bookmark {
	return &api.Bookmark{First: b.First, Last: b.Last, Hash: b.Hash, Seal: b.LeaseSequence}
}

func bookmarkOf(b *api.Bookmark) Bookmark {
	return Bookmark{First: b.GetFirst(), Last: b.GetLast(), Hash: b.GetHash(), LeaseSequence: b.GetSeal()}
}

func (e DatedEntry) proto() *api.EntryLine {
	line := &api.EntryLine{Seq: e.Seq, Id: []byte(e.ID), Amount: e.Amount, Balance: e.Balance, Data: e.Data, Transfer: e.Transfer, Capture: e.Capture, Date: int64(e.Date), Effective: int64(e.Effective), DataElsewhere: e.DataElsewhere}
	if !e.Time.IsZero() {
		line.UnixMilli = new(e.Time.UnixMilli())
	}
	return line
}

func entryOf(line *api.EntryLine) DatedEntry {
	e := Entry{Seq: line.Seq, ID: string(line.Id), Amount: line.Amount, Balance: line.Balance, Data: line.Data, Transfer: line.Transfer, Capture: line.Capture, Effective: Date(line.Effective), DataElsewhere: line.DataElsewhere}
	if e.Data == nil {
		e.Data = []byte{} // An entry with no data has an empty slice, wherever it comes from.
	}
	if line.UnixMilli != nil {
		e.Time = time.UnixMilli(*line.UnixMilli).UTC()
	}
	return DatedEntry{e, Date(line.Date)}
}

// errorBits has the errors that a call's failure can match, each at the position of its bit. Add only to its end.
var errorBits = [...]error{
	ErrDeclined, ErrConflict, ErrClosed, ErrHoldEnded, ErrPeriodClosed, ErrNotFound, ErrNoHold, ErrNoAccount, ErrNotEmpty, ErrCurrency, ErrRewritten, ErrInvalid,
	client.ErrInvalid, client.ErrOverflow, client.ErrOutcomeUnknown, client.ErrUnavailable, client.ErrOverloaded, client.ErrDiskFull, client.ErrKeysLost,
	client.ErrDenied, ErrFrozen, ErrColdUnavailable, ErrExceedsOriginal,
}

// finalBits are those of the errors that every copy of a call gets.
var finalBits = bitsOf(errors.Join(ErrDeclined, ErrConflict, ErrClosed, ErrHoldEnded, ErrPeriodClosed, ErrExceedsOriginal))

// damageBit is for a DamageError.
const damageBit = 1 << 31

func bitsOf(err error) (bits uint32) {
	for i, known := range errorBits {
		if errors.Is(err, known) {
			bits |= 1 << i
		}
	}
	return bits
}

// failure is the error of a call that a node has made.
type failure struct {
	bits uint32
	text string
}

func (f *failure) Error() string { return f.text }

func (f *failure) Unwrap() (matched []error) {
	for i, known := range errorBits {
		if f.bits&(1<<i) != 0 {
			matched = append(matched, known)
		}
	}
	return matched
}

// failureOf returns the error that a node's Server had, if that is what err stands for. op is the call.
func failureOf(op *api.LedgerOp, err error) error {
	e, is := errors.AsType[*client.Error](err)
	switch {
	case !is || e.Code != api.Code_CODE_LEDGER:
		return err
	case uint32(e.Op)&damageBit == 0:
		return &failure{uint32(e.Op), e.Error()}
	}
	group := op.Account
	if legs := op.GetWhole().GetTransfer().GetLegs(); e.Part < len(legs) {
		group = legs[e.Part].Account
	}
	return &DamageError{Merchant: merchantOfGroup(group), Problem: e.Error()}
}

// group returns m's key group.
func (m Merchant) group() []byte {
	return append(m.appendKeys(make([]byte, 0, len(m.Region)+len("/{}")+merchantDigits)), '}')
}

// merchantOfGroup takes a key group that has been checked.
func merchantOfGroup(group []byte) Merchant {
	digits := len(group) - merchantDigits - len("}")
	number, _ := account.ParseNumber(group[digits : len(group)-len("}")])
	return Merchant{Region: string(group[:digits-len("/{")]), Number: uint32(number)}
}
