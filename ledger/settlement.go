package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// settlement is one call of Transfer or Capture.
//
// It first sends the transaction on what the Ledger remembers of the accounts, with conditions that test all
// of that. Only if the store refuses does it read the accounts, to find the answer or what to send instead.
type settlement struct {
	l    *Ledger
	legs []*leg
	// short is the leg whose balance made the latest transaction fail, if one did, and why says how.
	short *leg
	why   refusal
}

// leg is a Leg on its way.
type leg struct {
	attempt
	m Merchant
	// currency is the one that the leg's condition names. It is a guess until the account has been read.
	currency string
	// head is from the latest read of the account.
	head head
	// answer is the first answer for the ID in this account, once one has been found or given.
	answer *Answer
	// capturing is the hold that pays for the leg, as of the latest read, or nil.
	capturing *storedHold
}

func (l *Ledger) newSettlement(t Transfer, holdKey string) (*settlement, error) {
	if l.transactor == nil {
		return nil, errNoTransactor
	}
	if err := t.check(); err != nil {
		return nil, err
	}
	s, now := &settlement{l: l}, l.now()
	data := Entry{Transfer: t.name(holdKey), Data: t.Data}.storedData()
	for _, given := range t.Legs {
		a, err := given.Merchant.newAttempt(Posting{ID: t.ID, Amount: given.Amount, Floor: given.Floor, Data: data}, now)
		if err != nil {
			return nil, err
		}
		a.timing = timeOfLeg
		s.legs = append(s.legs, &leg{attempt: a, m: given.Merchant})
	}
	return s, nil
}

var errNoTransactor = fmt.Errorf("%w: this call needs a ledger that was given a client.Transactor", ErrInvalid)

// run settles the transfer. mustRead says that too little is known to send it at once.
func (s *settlement) run(ctx context.Context, mustRead bool) ([]Receipt, error) {
	for range postAttempts {
		sent := len(s.unanswered())
		if err := s.findAnswers(ctx, mustRead); err != nil {
			return nil, err
		}
		if len(s.unanswered()) < sent {
			s.short = nil // Another copy may have committed between the reads, so the other legs need not be lost.
		}
		if err := s.checkAnswers(); err != nil {
			return nil, err
		}
		if err := s.advance(ctx, mustRead); err != nil {
			return nil, err
		}
		if len(s.unanswered()) == 0 {
			receipts := make([]Receipt, len(s.legs))
			for i, g := range s.legs {
				receipts[i] = g.answer.Receipt
			}
			return receipts, nil
		}
		mustRead = true
	}
	return nil, fmt.Errorf("%w: the accounts kept changing during one transfer", client.ErrOverloaded)
}

// advance makes the write that the legs' state calls for, if there is one. None has a refusal as its answer.
func (s *settlement) advance(ctx context.Context, read bool) error {
	open := s.unanswered()
	partial := len(open) < len(s.legs)
	switch {
	case len(open) == 0, partial && !read:
		return nil
	case !read:
		return s.transact(ctx, open)
	}
	switch err := s.checkAccounts(ctx, open); {
	case err != nil:
		return err
	case s.short == nil:
		// If only some legs have been posted, the others are either lost or about to be posted by the same transaction.
		// In that case the conditions on their IDs wait for it, and then fail.
		return s.transact(ctx, open)
	case partial:
		return s.short.m.damaged("it has lost its leg of transfer %q, which cannot be posted again (%v). Repeat the transfer with no floor, or once the balance allows it",
			s.short.ID, s.why.err())
	}
	return s.decline(ctx)
}

func (s *settlement) unanswered() []*leg {
	return slices.DeleteFunc(slices.Clone(s.legs), func(g *leg) bool { return g.answer != nil })
}

// guessCurrencies gives each leg the currency that is remembered for its account, or else for another leg's,
// and reports whether the legs then add up. So a payment with a fee needs no read, even between accounts never seen before.
func (s *settlement) guessCurrencies() bool {
	var usual string
	for _, g := range s.legs {
		g.currency = s.l.currencies.get(g.m)
		usual = cmp.Or(usual, g.currency)
	}
	for _, g := range s.legs {
		g.currency = cmp.Or(g.currency, usual)
	}
	return usual != "" && s.checkSums() == nil
}

func (s *settlement) checkSums() error {
	sums := map[string]*total{}
	for _, g := range s.legs {
		if sums[g.currency] == nil {
			sums[g.currency] = new(total)
		}
		sums[g.currency].add(g.Amount)
	}
	for _, g := range s.legs {
		if sum := sums[g.currency]; sum.Sign() != 0 {
			// All the legs add up to zero, so there is another currency.
			other := s.legs[slices.IndexFunc(s.legs, func(o *leg) bool { return o.currency != g.currency })]
			return fmt.Errorf("%w: %s is in %s and %s is in %s: the legs must add up to zero in each currency, and those in %[3]s add up to %[6]v",
				ErrCurrency, g.m.Name(), g.currency, other.m.Name(), other.currency, sum)
		}
	}
	return nil
}

// findAnswers looks for the answers that are still missing, in the archives and, if asked to read them, in the accounts.
func (s *settlement) findAnswers(ctx context.Context, read bool) error {
	var looks errgroup.Group
	if s.l.serial {
		looks.SetLimit(1)
	}
	for _, g := range s.unanswered() {
		looks.Go(func() error {
			if read {
				if err := s.read(ctx, g); err != nil || g.answer != nil {
					return err
				}
			}
			record, err := s.l.prepare(ctx, g.m, &g.attempt)
			if record != nil {
				return g.found(record)
			}
			return err
		})
	}
	return looks.Wait()
}

func (s *settlement) read(ctx context.Context, g *leg) error {
	gets := []client.Op{client.Get(g.id(liveIDs, g.ID)), client.Get(g.of(currencyKey))}
	if g.capturing != nil {
		if err := s.l.releaseExpired(ctx, g.m); err != nil {
			return err
		}
		gets = append(gets, client.Get(g.id(openHolds, g.capturing.id)))
	}
	h, found, err := s.l.readHead(ctx, g.m, gets...)
	if err == nil && g.capturing != nil {
		*g.capturing, err = g.m.parseHold(g.capturing.id, found[2])
	}
	if err != nil {
		return err
	}
	g.head, g.currency = h, currencyIn(found[1])
	s.l.remember(g.m, h)
	s.l.currencies.set(g.m, g.currency)
	if record := found[0].Kvs; len(record) > 0 {
		return g.found(record[0])
	}
	return nil
}

// found takes the record of the leg's ID.
func (g *leg) found(record *client.KeyValue) error {
	receipt, err := g.m.repeat(g.ID, g.content, record)
	if isDamage(err) {
		return err
	}
	g.answer = &Answer{receipt, err}
	return nil
}

// checkAnswers returns the transfer's final refusal, if any leg has one. Every attempt
// needs the ID to be unused in every account, so one such record stops them all.
func (s *settlement) checkAnswers() error {
	posted := slices.ContainsFunc(s.legs, func(g *leg) bool { return g.answer != nil && g.answer.Err == nil })
	for _, g := range s.legs {
		switch {
		case g.answer == nil || g.answer.Err == nil:
		case posted:
			return g.m.damaged("it has lost its leg of transfer %q, and has since used that ID again", g.ID)
		case errors.Is(g.answer.Err, ErrConflict):
			return fmt.Errorf("in %s, %w", g.m.Name(), ErrConflict)
		default:
			return g.answer.Err
		}
	}
	return nil
}

// checkAccounts judges the accounts of the legs that have just been read.
func (s *settlement) checkAccounts(ctx context.Context, open []*leg) error {
	for _, g := range open {
		if err := g.m.checkUsable(g.head, g.currency); err != nil {
			return err
		}
	}
	if len(open) < len(s.legs) {
		return nil // The legs added up, and any hold was open, when they were first posted.
	}
	for _, g := range open {
		if g.capturing != nil {
			return cmp.Or(s.checkSums(), s.l.checkHold(ctx, g))
		}
	}
	return s.checkSums()
}

// checkUsable fails unless m's account is open and has a currency.
func (m Merchant) checkUsable(h head, currency string) error {
	switch {
	case !h.exists():
		return m.notOpen()
	case h.closed():
		return m.because(ErrClosed)
	case currency == "":
		return fmt.Errorf("%w: %s has no currency yet: open it with one", ErrCurrency, m.Name())
	}
	return nil
}

// transact posts the given legs. If it returns nil and they have no answers, the accounts must be read.
func (s *settlement) transact(ctx context.Context, legs []*leg) error {
	s.short = nil
	parts := make([]client.Part, len(legs))
	for i, g := range legs {
		parts[i] = g.part()
	}
	result, err := s.l.transactor.Transact(ctx, parts...)
	if failure, is := errors.AsType[*client.Error](err); is && failure.Part < len(legs) {
		return s.undone(legs[failure.Part], failure)
	} else if err != nil {
		return err
	}
	if !result.Committed {
		g := legs[result.FailedPart]
		s.l.noteFailedCondition(g.m, &g.attempt, result.Parts[result.FailedPart])
		return nil
	}
	for i, g := range legs {
		ops := result.Parts[i].Ops
		g.answer = &Answer{Receipt: Receipt{Seq: ops[addSeq].Number, Balance: ops[addBalance].Number}}
		s.l.currencies.set(g.m, g.currency)
		s.l.rounds.set(g.m, ops[readCopied].Number) // A caller that keeps up with the rounds is not turned away when one is purged.
		s.l.noteWritten(g.m, ops[addWrittenOfLeg].Number, g.size())
		if g.capturing != nil && g.capturing.amount > 0 {
			// Nothing waits for this. If it fails, the keys go when the hold would have expired.
			s.l.kv.Start(context.WithoutCancel(ctx), client.Batch{Then: g.deleteHold(*g.capturing)}, func(client.Result, error) {})
		}
	}
	return nil
}

// undone follows a transaction that failed, perhaps because of one of g's operations.
func (s *settlement) undone(g *leg, failure *client.Error) error {
	switch {
	case errors.Is(failure, client.ErrOutOfBounds) && failure.Op != boundPurged:
		s.short, s.why = g, declined
	case errors.Is(failure, client.ErrOverflow) && failure.Op != addWrittenOfLeg:
		s.short, s.why = g, overflowed
	case errors.Is(failure, client.ErrNotInteger) && g.head.exists():
		return g.m.damaged("%v", failure)
	case errors.Is(failure, client.ErrOutOfBounds), errors.Is(failure, client.ErrOverflow), errors.Is(failure, client.ErrNotInteger):
		// The account has been archived, been closed or had a hold, or it is of format 1. Reading it shows which.
	default:
		return failure
	}
	return nil
}

// decline records that the transfer is declined, in its first account. Unless it is recorded, another
// copy of the transfer could commit after the caller had been told no. If one has, the accounts must be read.
func (s *settlement) decline(ctx context.Context) error {
	refusing, short := s.legs[0].attempt, s.short
	refusing.refusal, s.short = s.why, nil
	switch _, err := s.l.post(ctx, s.legs[0].m, refusing); {
	case errors.Is(err, ErrDeclined):
		return fmt.Errorf("%w in %s", err, short.m.Name())
	case errors.Is(err, ErrClosed):
		return nil
	default:
		return err
	}
}

// The positions in a leg that follow the operations of writeEntry.
const (
	addWrittenOfLeg = 5 + iota
	boundPurged
	readCopied
)

// part returns the leg as a commuting part. A condition keeps everybody from changing what it tests, so whatever
// changes often is limited by a bound instead. Any number of transfers can then be under way in one account.
func (g *leg) part() client.Part {
	id, head := g.id(liveIDs, g.ID), g.keys.head()
	var balance, available []client.Bound
	if g.Floor != nil {
		balance = append(balance, client.AtLeast(*g.Floor))
	}
	if g.holding {
		balance, available = nil, balance
	}
	currency := client.Value(g.of(currencyKey), client.Equal, []byte(g.currency))
	b := client.Batch{
		If: g.conditions(id, head, currency),
		Then: append(g.writeEntry(id, head, balance...),
			g.written(head, g.holding).Add(g.size()),
			// This is nonePurgedSince. As a condition, it would make a purge wait for every leg, and new legs for the purge.
			head.field(purgedField).Add(0, client.AtMost(g.copied)),
			head.field(copiedField).Add(0)),
	}
	var freed int64
	if held := g.capturing; held != nil && held.amount > 0 {
		freed, b.If = held.amount, append(b.If, g.stillOpen(*held), g.unexpired(*held, g.now))
		b.Then = append(b.Then, client.Put(g.id(openHolds, held.id), fmt.Appendf(nil, "0 %d", held.expires)), client.Put(g.due(held.expires, held.id), []byte("0")))
		b.Then = append(b.Then, g.release(*held, HoldCaptured)...)
	}
	if g.holding {
		b.Then = append(b.Then, g.funds(availableField).Add(g.Amount+freed, available...))
	}
	return client.Part{Batch: b, Commuting: true}
}
