package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// Payment is a transfer, a capture or a reversal that has been posted.
type Payment struct {
	// Transfer has no floors, and its references are in order.
	Transfer
	// Name is the Transfer of its entries.
	Name string
	// Home keeps the record, and Time is that of its entry. It is the account of the first leg.
	Home Merchant
	Time time.Time
	// Hold is nil unless the payment is a capture, and KeepOpen means that it left the rest held.
	Hold     *Link
	KeepOpen bool
	// Reverses is nil unless the payment is a reversal.
	Reverses *Link
	// Reversals are those of this payment so far, oldest first.
	Reversals []Reversal
}

// Link names a transfer or a hold by an account and an ID.
type Link struct {
	Merchant Merchant
	ID       string
}

// Reversal is what one has taken back.
type Reversal struct {
	Link
	Legs []Leg
}

// GetTransfer returns the payment that has a leg with the given ID in m's account, or ErrNotFound. If that was declined, the
// error matches ErrDeclined as well. It needs the right to read m, and the account of the first leg.
//
// A post gets ErrInvalid, and so does a transfer from before the upgrade from release 0.4 was final, which has no record.
func (l *Ledger) GetTransfer(ctx context.Context, m Merchant, id string) (Payment, error) {
	return Server{l}.GetTransfer(ctx, m, id, anyAccount)
}

// GetTransferByRef is GetTransfer for the payment that has a reference.
func (l *Ledger) GetTransferByRef(ctx context.Context, ref string) (Payment, error) {
	return Server{l}.GetTransferByRef(ctx, ref, anyAccount)
}

// anyAccount leaves it to the store to refuse a read.
func anyAccount(Merchant) error { return nil }

// GetTransfer is the ledger's, for a caller that has fewer rights. An account is read only if mayRead returns
// nil for it. A check of the result would come too late, since an error of the read can tell of the account.
func (s Server) GetTransfer(ctx context.Context, m Merchant, id string, mayRead func(Merchant) error) (Payment, error) {
	if err := m.checkID(id); err != nil {
		return Payment{}, err
	} else if err := s.l.needDates(ctx); err != nil {
		return Payment{}, err
	}
	return s.l.follow(ctx, &api.TransferLink{Account: m.group(), Id: []byte(id)}, mayRead)
}

var errForeignRef = &failure{bitsOf(client.ErrDenied), account.ForeignRef}

// GetTransferByRef is GetTransfer for the payment that has a reference. No refusal names an account.
func (s Server) GetTransferByRef(ctx context.Context, ref string, mayRead func(Merchant) error) (Payment, error) {
	if err := checkRef(ref); err != nil {
		return Payment{}, err
	} else if err := s.l.needDates(ctx); err != nil {
		return Payment{}, err
	}
	// This is always left to a node, since few callers may read the keys of references.
	op := &api.LedgerOp{Account: []byte(account.RefKey(ref)), Call: &api.LedgerOp_Whole{Whole: &api.LedgerCall{Call: &api.LedgerCall_FindRef{FindRef: new(api.FindRefCall)}}}}
	result, err := s.l.kv.Do(ctx, batchOf(ctx, op))
	found, _, err := outcomeOf(op, result, err)
	if err != nil {
		return Payment{}, err
	}
	p, err := s.l.follow(ctx, found.Reply.GetFound().GetLink(), mayRead)
	if errors.Is(err, client.ErrDenied) {
		err = errForeignRef
	}
	return p, err
}

// follow returns the payment to which a link leads. That is either at home, or one link further.
func (l *Ledger) follow(ctx context.Context, link *api.TransferLink, mayRead func(Merchant) error) (Payment, error) {
	for hops := 0; account.IsGroup(link.GetAccount()); hops++ {
		m, call, reply := merchantOfGroup(link.Account), &api.FindCall{Id: link.Id, Name: link.Name}, new(api.LedgerReply)
		err := mayRead(m)
		if err != nil {
			return Payment{}, err
		}
		if l.delegates() {
			reply, _, err = l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Find{Find: call}})
		} else {
			err = l.find(ctx, m, call, reply)
		}
		switch link = reply.GetFound().GetLink(); {
		case err != nil:
			return Payment{}, err
		case link == nil:
			return m.paymentIn(reply)
		case hops > 0:
			return Payment{}, m.damaged("another leg of transfer %q leads here, and its record is not here", call.Id)
		}
	}
	return Payment{}, errUnreadable
}

// paymentIn takes the reply from a payment's home.
func (m Merchant) paymentIn(reply *api.LedgerReply) (Payment, error) {
	if len(reply.Entries) != 1 {
		return Payment{}, errUnreadable
	}
	e, reversals := entryOf(reply.Entries[0]), reply.Found.GetReversals()
	o, whole := orderIn(e.ID, reply.Found.GetRecord())
	if !whole || !soundReversals(reversals, len(o.Legs)) {
		return Payment{}, errUnreadable
	}
	p := Payment{Transfer: o.Transfer, Name: e.Transfer, Home: m, Time: e.Time, KeepOpen: o.keepOpen}
	if p.Data, p.Effective = e.Data, e.Effective; o.hold != "" {
		p.Hold = &Link{o.Legs[o.payer].Merchant, o.hold}
	}
	if o.reverses != nil {
		p.Reverses = new(linkOf(o.reverses))
	}
	for _, recorded := range reversals.GetReversals() {
		r := Reversal{Link: linkOf(recorded.Link)}
		for i, amount := range recorded.Amounts {
			if amount != 0 {
				r.Legs = append(r.Legs, Leg{Merchant: o.Legs[i].Merchant, Amount: amount})
			}
		}
		p.Reversals = append(p.Reversals, r)
	}
	return p, nil
}

func linkOf(link *api.TransferLink) Link { return Link{merchantOfGroup(link.Account), string(link.Id)} }

// find answers a call about m's leg of a transfer.
func (l *Ledger) find(ctx context.Context, m Merchant, call *api.FindCall, reply *api.LedgerReply) error {
	e, record, err := l.recordOfLeg(ctx, m, call)
	if err != nil {
		return err
	}
	if len(record.Home) > 0 {
		reply.Found = &api.FoundTransfer{Link: &api.TransferLink{Account: record.Home, Id: []byte(e.ID), Name: e.Transfer}}
		return nil
	}
	reply.Entries, reply.Found = []*api.EntryLine{DatedEntry{Entry: e.Entry}.proto()}, &api.FoundTransfer{Record: record}
	stored, err := l.optional(ctx, m.reversalsKey(e.Transfer))
	if err == nil {
		reply.Found.Reversals, err = m.reversalsIn(stored, len(record.Legs))
	}
	return err
}

// recordOfLeg returns m's entry of a transfer, and the record in that.
func (l *Ledger) recordOfLeg(ctx context.Context, m Merchant, call *api.FindCall) (storedEntry, *api.TransferRecord, error) {
	id, linked := string(call.GetId()), call.GetName() != ""
	if err := m.checkID(id); err != nil {
		return storedEntry{}, nil, err
	}
	e, err := l.storedByID(ctx, m, id)
	if linked && errors.Is(err, ErrNotFound) && l.transactor != nil {
		// The transfer has committed, and may have yet to be applied here. This read does not overtake it.
		if _, err = l.transactor.Do(ctx, client.Batch{Then: []client.Op{client.Get(m.keys().of(headKey))}}); err == nil {
			e, err = l.storedByID(ctx, m, id)
		}
	}
	if linked && (errors.Is(err, ErrNotFound) || err == nil && e.Transfer != call.Name) {
		err = m.damaged("it has lost its leg of transfer %q, which has the record: repeat the transfer", id)
	}
	if err != nil {
		return storedEntry{}, nil, err
	}
	record, err := m.recordIn(e)
	switch {
	case e.Transfer == "":
		err = fmt.Errorf("%w: %q is a plain post in %s, and not a transfer", ErrInvalid, id, m.Name())
	case len(e.annex) == 0:
		err = fmt.Errorf("%w: transfer %q has no record of its legs, since it was made before the upgrade to release 0.5 was final", ErrInvalid, id)
	}
	return e, record, err
}

// findRef answers a call about the key of a reference.
func (s Server) findRef(ctx context.Context, key []byte, call *api.FindRefCall) (*api.FoundTransfer, error) {
	kv, err := s.l.optional(ctx, string(key))
	if err != nil {
		return nil, err
	} else if kv == nil {
		return nil, &failure{bitsOf(ErrNotFound), "no transfer has this reference"}
	}
	link, err := linkIn(kv)
	if err == nil && call.Restricted && !slices.ContainsFunc(call.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(link.Account, prefix) }) {
		return nil, errForeignRef
	}
	return &api.FoundTransfer{Link: link}, err
}
