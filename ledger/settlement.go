package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// settlement is one call of Transfer, Capture or Reverse.
//
// It first sends the transaction on what the Ledger remembers of the accounts, with conditions that test all
// of that. Only if the store refuses does it read the accounts, to find the answer or what to send instead.
type settlement struct {
	l     *Ledger
	order paymentOrder
	legs  []*leg
	// home is the leg that has the record. It is nil while the lost legs of a transfer with no record are posted.
	home *leg
	// claims are made with the legs, and claimed means that this call has done so.
	claims  []*claim
	claimed bool
	// typed means that the holders evaluate the legs, and mending that some have been posted before.
	typed, mending bool
	// short is the leg whose balance made the latest transaction fail, if one did, and why says how.
	short *leg
	why   refusal
	// effective is the date that the legs ask for, or 0.
	effective Date
	// barred is set once a leg has been refused for that date, or for a freeze. It is the answer unless the ID has one.
	barred error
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
	// foundBy is the writer of the record in which that answer was found, or 0.
	foundBy uint64
	// capturing is the hold that pays for the leg, as of the latest read, or nil.
	capturing *storedHold
	// trace is what the account has of that hold.
	trace api.HoldTrace
	// blocked is set once a leg that has been lost has broken its floor, or overflowed.
	blocked error
}

func (l *Ledger) newSettlement(ctx context.Context, o paymentOrder, by caller) (*settlement, error) {
	if l.transactor == nil {
		return nil, errNoTransactor
	}
	t, name := o.Transfer, o.name()
	s := &settlement{l: l, order: o, typed: l.typed(), effective: t.Effective}
	data := Entry{Transfer: name, Data: t.Data}.storedData()
	counts := t.legCounts()
	for i, given := range t.Legs {
		a, err := given.Merchant.newAttempt(Posting{ID: t.ID, Amount: given.Amount, Floor: given.Floor, Data: data}, by.now)
		if err != nil {
			return nil, err
		}
		a.timing, a.ofCapture, a.count, a.tentative, a.writer = timeOfLeg, o.hold != "", counts[i], true, by.writer
		s.legs = append(s.legs, &leg{attempt: a, m: given.Merchant})
	}
	var err error
	s.home = s.legs[0]
	s.claims, err = l.claimsOf(ctx, o, name)
	return s, err
}

var errNoTransactor = fmt.Errorf("%w: this call needs a ledger that was given a client.Transactor", ErrInvalid)

// run settles the transfer. mustRead says that too little is known to send it at once.
//
// After a recovery, the store can end a transaction and be unable to say how. The accounts can, so the call is then
// repeated, as its caller would. Only a final answer replaces the doubt, since any other error says that nothing was posted.
func (s *settlement) run(ctx context.Context, mustRead bool) ([]Receipt, error) {
	receipts, first := s.settle(ctx, mustRead)
	if e, _ := errors.AsType[*client.Error](first); e == nil || e.Code != api.Code_CODE_ID_TOO_OLD {
		return receipts, first
	}
	receipts, err := s.settle(ctx, true)
	// With no writer, the call cannot tell its own entries from another's, and so whether it is a repeat.
	unsure := s.legs[0].writer == 0 && slices.ContainsFunc(receipts, func(r Receipt) bool { return r.Repeat })
	if err == nil && !unsure || bitsOf(err)&finalBits != 0 {
		return receipts, err
	}
	return nil, first
}

// settle goes on until it has an answer, or a request fails.
func (s *settlement) settle(ctx context.Context, mustRead bool) ([]Receipt, error) {
	// A transaction finds only one blocked leg, so each of those earns attempts of its own.
	for tries := 0; tries < postAttempts*(1+s.countBlocked()); tries++ {
		sent := len(s.unanswered())
		if err := s.findAnswers(ctx, mustRead); err != nil {
			return nil, err
		}
		if len(s.unanswered()) < sent {
			s.short = nil // Another copy may have committed between the reads, so the other legs need not be lost.
			if !mustRead {
				// The archives alone do not decide the answer, so every account is read.
				for _, g := range s.legs {
					g.answer = nil
				}
				mustRead = true
				continue
			}
		}
		if err := s.advance(ctx, mustRead); err != nil {
			return nil, err
		}
		if s.whole() && len(s.claims) > 0 && !s.claimed {
			if err := s.mendClaims(ctx); err != nil {
				return nil, err
			}
		}
		if s.whole() {
			return s.receipts(), nil
		}
		mustRead = true
	}
	return nil, fmt.Errorf("%w: the accounts kept changing during one transfer", client.ErrOverloaded)
}

// receipts returns those of a whole transfer. A record that has been restored from a backup has no
// writer, so if an earlier copy of this call has posted any leg, it is taken to have posted those too.
func (s *settlement) receipts() []Receipt {
	own := slices.ContainsFunc(s.legs, func(g *leg) bool { return g.foundBy != 0 && g.foundBy == g.writer })
	receipts := make([]Receipt, len(s.legs))
	for i, g := range s.legs {
		if receipts[i] = g.answer.Receipt; own && g.foundBy == 0 {
			receipts[i].Repeat = false
		}
	}
	return receipts
}

func (s *settlement) countBlocked() (blocked int) {
	for _, g := range s.legs {
		if g.blocked != nil {
			blocked++
		}
	}
	return blocked
}

// advance makes the write that the legs' state calls for, if there is one.
func (s *settlement) advance(ctx context.Context, read bool) error {
	switch {
	case s.whole():
		return nil
	case !read:
		if claims, refused := partsOf(s.claims); refused == nil {
			return s.transact(ctx, s.legs, claims...)
		}
		return nil
	case s.answeredWith(nil) != nil:
		return s.mend(ctx)
	}
	if err := s.checkAnswers(ctx); err != nil {
		return err
	}
	return s.decide(ctx)
}

// whole reports whether every leg has its receipt.
func (s *settlement) whole() bool {
	return !slices.ContainsFunc(s.legs, func(g *leg) bool { return g.answer == nil || g.answer.Err != nil })
}

// decide posts or refuses a transfer whose accounts have just been read, and have no record of its ID.
func (s *settlement) decide(ctx context.Context) error {
	if s.barred != nil {
		return cmp.Or(s.checkNotStopped(ctx), s.barred)
	}
	// A refusal cannot be recorded in an account that is not open yet, so that comes first.
	closed := false
	for _, g := range s.legs {
		if g.head.closed() {
			closed = true
		} else if err := g.m.checkUsable(g.head, g.currency); err != nil {
			return err
		}
	}
	if closed {
		return s.stop(ctx, accountClosed)
	}
	if err := s.checkSums(); err != nil {
		return err
	}
	for _, g := range s.legs {
		switch held := g.capturing; {
		case held == nil:
		case held.amount == 0:
			state, err := s.l.fateOfHold(ctx, g.m, held.id)
			if err != nil {
				return err
			}
			return s.stop(ctx, obstacle(state))
		case g.Amount < -held.amount:
			return fmt.Errorf("%w: the leg of %s is %d, and its hold %q has only %d", ErrInvalid, g.m.Name(), g.Amount, held.id, held.amount)
		}
	}
	if err := s.l.readClaims(ctx, s.claims); err != nil {
		return err
	}
	switch claims, refused := partsOf(s.claims); {
	case refused != nil:
		return s.refuseClaim(ctx, refused)
	case s.short != nil:
		return s.decline(ctx)
	default:
		return s.transact(ctx, s.legs, claims...)
	}
}

func (s *settlement) unanswered() []*leg {
	return slices.DeleteFunc(slices.Clone(s.legs), func(g *leg) bool { return g.answer != nil })
}

// guessCurrencies gives each leg the currency that is remembered for its account, or else for another leg's, or else
// for all accounts, and reports whether the legs then add up. So a payment seldom needs a read.
func (s *settlement) guessCurrencies() bool {
	var usual string
	for _, g := range s.legs {
		g.currency = s.l.currencies.get(g.m)
		usual = cmp.Or(usual, g.currency)
	}
	usual = cmp.Or(usual, s.l.currencies.sole())
	for _, g := range s.legs {
		g.currency = cmp.Or(g.currency, usual)
	}
	return usual != "" && s.checkSums() == nil
}

func (s *settlement) checkSums() error {
	if !slices.ContainsFunc(s.legs, func(g *leg) bool { return g.currency != s.legs[0].currency }) {
		return nil // Transfer.Check has added them up.
	}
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

// each calls look for all of legs at once.
func (s *settlement) each(legs []*leg, look func(int, *leg) error) error {
	if len(legs) == 1 {
		return look(0, legs[0])
	}
	looks := s.l.together()
	for i, g := range legs {
		looks.Go(func() error { return look(i, g) })
	}
	return looks.Wait()
}

// findAnswers looks for the answers that are still missing, in the archives and, if asked to read them, in the accounts.
func (s *settlement) findAnswers(ctx context.Context, read bool) error {
	brokeAFloor := slices.ContainsFunc(s.legs, func(g *leg) bool { return !g.tentative })
	legs := s.unanswered()
	if !read && s.typed {
		// This is the first attempt, which needs nothing from an account that has no archive.
		legs = slices.DeleteFunc(legs, func(g *leg) bool { return s.l.rounds.get(g.m) == 0 })
	}
	return s.each(legs, func(_ int, g *leg) error {
		if read {
			if err := s.read(ctx, g); err != nil || g.answer != nil {
				return err
			}
		}
		record, err := s.l.prepare(ctx, g.m, &g.attempt)
		if record != nil {
			return s.found(ctx, g, record)
		}
		if err == nil && brokeAFloor && (g.Floor != nil || g.Amount < 0) && !g.mayDecline() {
			// A transaction names only one leg that is short, so finding each in turn would use up the attempts.
			// Any debit may have a stored floor.
			_, err = s.l.releaseUncontested(ctx, g.m)
		}
		return err
	})
}

func (s *settlement) read(ctx context.Context, g *leg) error {
	gets := []client.Op{client.Get(g.id(liveIDs, g.ID)), client.Get(g.of(currencyKey))}
	if g.capturing != nil {
		if _, err := s.l.unexpiredHold(ctx, g.m, g.capturing.id); err != nil {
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
		return s.found(ctx, g, record[0])
	}
	return nil
}

// found takes the record of a leg's ID.
func (s *settlement) found(ctx context.Context, g *leg, record *client.KeyValue) error {
	receipt, err := s.l.repeat(ctx, g.m, &g.attempt, record)
	if !isAnswer(err) {
		return err
	}
	g.answer, g.foundBy = &Answer{receipt, err}, record.Writer
	return nil
}

// answeredWith returns the first leg whose answer matches err, which is nil for a receipt.
func (s *settlement) answeredWith(err error) *leg {
	for _, g := range s.legs {
		if g.answer != nil && errors.Is(g.answer.Err, err) {
			return g
		}
	}
	return nil
}

// checkAnswers returns the transfer's final refusal, if any leg has one. Every attempt
// needs the ID to be unused in every account, so one such record stops them all.
func (s *settlement) checkAnswers(ctx context.Context) error {
	// Release 0.3 recorded a decline in one account only, so a conflict in another came later.
	if declined := s.answeredWith(ErrDeclined); declined != nil {
		return declined.answer.Err
	}
	if taken := s.answeredWith(ErrConflict); taken != nil {
		return cmp.Or(s.checkNotStopped(ctx), fmt.Errorf("in %s, %w", taken.m.Name(), ErrConflict))
	}
	return nil
}

// checkUsable fails unless m's account has been opened with a currency.
func (m Merchant) checkUsable(h head, currency string) error {
	switch {
	case !h.exists():
		return m.notOpen()
	case currency == "":
		return fmt.Errorf("%w: %s has no currency yet: open it with one", ErrCurrency, m.Name())
	}
	return nil
}
