package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// wrongAnswer is an answer that a correct ledger cannot give. Any other error
// from a call means that there was no answer.
type wrongAnswer struct{ error }

func wrong(format string, args ...any) error { return wrongAnswer{fmt.Errorf(format, args...)} }

func wrongIf(err error) error {
	if err == nil {
		return nil
	}
	return wrongAnswer{err}
}

func isWrong(err error) bool {
	_, answer := errors.AsType[wrongAnswer](err)
	_, damage := errors.AsType[*ledger.DamageError](err)
	return answer || damage
}

// Floors that decide a post whatever the balance is, so that its outcome is known.
var lowFloor, highFloor int64 = math.MinInt64 / 2, math.MaxInt64 / 2

// caller makes calls and judges their answers.
type caller struct {
	ledger Ledger
	// starters are the same ledger, for the traffic. If waits is set, they return only with the answer.
	starters starters
	waits    bool
	id       runID
	saved    *savedPosts
	// market is nil, and the rest is unused, unless the profile has payments.
	market   *market
	cfg      Config
	accounts *accounts
}

// waitsFor reports whether call returns only when the action has ended.
func (c *caller) waitsFor(act action) bool { return c.waits || c.market != nil && act.writes() }

// call tells done of the action's end.
func (c *caller) call(ctx context.Context, a *account, act action, limit int, done func(error)) {
	switch act {
	case readBalance:
		x := c.beginRead(a)
		c.starters.pick().StartBalance(ctx, a.merchant, func(balance int64, err error) {
			done(c.endRead(a, x, point{place: unplaced, balance: balance}, err))
		})
	case readList:
		x := c.beginRead(a)
		c.starters.pick().StartList(ctx, a.merchant, limit, func(entries []ledger.Entry, err error) {
			var shown point
			if err == nil {
				shown, err = newestOf(entries, a.merchant, limit)
			}
			done(c.endRead(a, x, shown, err))
		})
	case postBelowFloor:
		c.postDeclined(ctx, a, done)
	case postRepeat, postConflict:
		c.postAgain(ctx, a, act, done)
	default:
		c.postNew(ctx, a, act, done)
	}
}

// beginRead notes that a read is about to be sent.
func (c *caller) beginRead(a *account) *exchange {
	x := new(exchange)
	if c.market != nil {
		a.begin(x)
		return x
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.history.begin(&x.request)
	return x
}

// endRead judges the balance that a read has shown. Its place is the number of the latest entry, or unplaced.
func (c *caller) endRead(a *account, x *exchange, shown point, err error) error {
	if c.market != nil {
		if err != nil {
			return errors.Join(a.end(x, nil), err)
		}
		return a.end(x, new(shown))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.history.end(&x.request)
	if err != nil {
		return err
	}
	return wrongIf(a.history.read(&x.request, shown.balance))
}

// newestOf returns the balance after a list's newest entry, having checked that the
// entries are an unbroken chain that ends there.
func newestOf(entries []ledger.Entry, m ledger.Merchant, limit int) (point, error) {
	if len(entries) == 0 {
		return point{}, nil
	}
	seq, balance := entries[0].Seq, entries[0].Balance
	if int64(len(entries)) != min(int64(limit), seq) {
		return point{}, wrong("a list of the latest %d of %d entries has %d", limit, seq, len(entries))
	}
	for _, e := range entries {
		if e.Seq != seq || e.Balance != balance {
			return point{}, wrong("a list has entry %d with balance %d where entry %d with balance %d belongs", e.Seq, e.Balance, seq, balance)
		}
		if !intact(m, e) {
			return point{}, wrong("listed entry %d (%q) is not what was posted", e.Seq, e.ID)
		}
		seq, balance = seq-1, balance-e.Amount
	}
	if seq == 0 && balance != 0 {
		return point{}, wrong("a list starts from balance %d, not 0", balance)
	}
	return point{place: entries[0].Seq, balance: entries[0].Balance}, nil
}

// unusedID returns the number of a post that has not been made. a.mu is held.
func (a *account) unusedID() uint32 {
	a.issued++
	return a.issued
}

func (c *caller) postNew(ctx context.Context, a *account, act action, done func(error)) {
	var floor *int64
	if act == postAboveFloor {
		floor = &lowFloor
	}
	if c.market != nil {
		done(c.payNew(ctx, a, floor))
		return
	}
	r := new(request)
	a.mu.Lock()
	n := a.unusedID()
	a.history.begin(r)
	a.history.sent++
	a.mu.Unlock()

	p := c.id.posting(a.merchant, n)
	p.Floor = floor
	c.starters.pick().StartPost(ctx, a.merchant, p, func(receipt ledger.Receipt, err error) { done(c.endPost(a, r, n, p, receipt, err)) })
}

// endPost judges the answer to p, which is the account's nth post and is new.
func (c *caller) endPost(a *account, r *request, n uint32, p ledger.Posting, receipt ledger.Receipt, err error) error {
	if err == nil {
		c.saved.add(a.merchant, p.ID, receipt)
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.history.end(r)
	switch {
	case refused(err):
		return wrong("new post %q was refused: %w", p.ID, err)
	case turnedAway(err):
		// It is not sent again, so if it did happen the history or the audit shows it.
		a.history.sent--
		return err
	case err != nil:
		a.unknown = append(a.unknown, n)
		return err
	}
	a.posts.add(p.ID, receipt.Seq, receipt.Balance)
	a.offerSample(n, receipt)
	return wrongIf(a.history.posted(r, p.Amount, receipt.Balance))
}

// offerSample may keep a post that has just been counted, to be repeated. a.mu is held.
func (a *account) offerSample(n uint32, receipt ledger.Receipt) {
	// Short of a uniform choice, so that fresh posts are repeated as well as old ones.
	if rand.Int64N(min(a.posts.count, 1000)) == 0 {
		a.sample, a.receipt = n, receipt
	}
}

// send sends m's nth post or payment, with other content if altered, where no new entry is expected.
func (c *caller) send(ctx context.Context, m ledger.Merchant, n uint32, floor *int64, altered bool, done func(id string, _ ledger.Receipt, _ error)) {
	if c.market != nil {
		receipt, err := c.payAgain(ctx, m, n, floor, altered)
		done(c.id.nth(n, m.Number), receipt, err)
		return
	}
	p := c.id.posting(m, n)
	if p.Floor = floor; altered {
		p.Data = p.Data[1:]
	}
	c.starters.pick().StartPost(ctx, m, p, func(receipt ledger.Receipt, err error) { done(p.ID, receipt, err) })
}

func refused(err error) bool {
	return errors.Is(err, ledger.ErrDeclined) || errors.Is(err, ledger.ErrConflict) ||
		errors.Is(err, ledger.ErrNoHold) || errors.Is(err, ledger.ErrHoldEnded) || errors.Is(err, ledger.ErrNoAccount)
}

// turnedAway reports whether the store has promised that a post had no effect.
func turnedAway(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable)
}

func (c *caller) postDeclined(ctx context.Context, a *account, done func(error)) {
	a.mu.Lock()
	n := a.unusedID()
	a.mu.Unlock()

	c.send(ctx, a.merchant, n, &highFloor, false, func(id string, _ ledger.Receipt, err error) {
		if !errors.Is(err, ledger.ErrDeclined) {
			done(unexpected(err, "post %q would break its floor and was not declined", id))
			return
		}
		a.mu.Lock()
		a.declined = n
		a.mu.Unlock()
		done(nil)
	})
}

// postAgain sends an answered post's ID again, or a new post if there is none yet.
func (c *caller) postAgain(ctx context.Context, a *account, act action, done func(error)) {
	a.mu.Lock()
	n, want, declined := cmp.Or(a.declined, a.sample), a.receipt, a.declined != 0
	a.declined = 0
	a.mu.Unlock()
	if n == 0 {
		c.postNew(ctx, a, postNew, done)
		return
	}

	want.Repeat = true
	c.send(ctx, a.merchant, n, nil, act == postConflict, func(id string, got ledger.Receipt, err error) {
		var verdict error
		switch {
		case act == postConflict:
			if !errors.Is(err, ledger.ErrConflict) {
				verdict = unexpected(err, "ID %q was used again with other content, and there was no conflict", id)
			}
		case declined:
			if !errors.Is(err, ledger.ErrDeclined) {
				verdict = unexpected(err, "post %q was declined, and its repeat was not", id)
			}
		case err != nil || got != want:
			verdict = unexpected(err, "the repeat of %q got %+v, not %+v", id, got, want)
		}
		done(verdict)
	})
}

// unexpected returns err if a post got no answer, and otherwise calls the answer wrong.
func unexpected(err error, format string, args ...any) error {
	if err != nil && !refused(err) {
		return err
	}
	return wrongIf(errors.Join(fmt.Errorf(format, args...), err))
}

// resolve settles a post of unknown outcome as a real caller would, by posting
// it again. Whichever attempt made the entry, audit then expects exactly one.
func (c *caller) resolve(ctx context.Context, a *account, n uint32) error {
	p := c.id.posting(a.merchant, n)
	receipt, err := c.ledger.Post(ctx, a.merchant, p)
	if err != nil {
		return unexpected(err, "post %q was refused when sent again", p.ID)
	}
	c.saved.add(a.merchant, p.ID, receipt)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.posts.add(p.ID, receipt.Seq, receipt.Balance)
	a.history.acked++
	return nil
}

// audit checks, once every post is settled, that the merchant reconciles and
// that the run's entries are exactly its acknowledged posts. It returns those entries' money.
func (c *caller) audit(ctx context.Context, a *account, progressed func()) (money Money, _ error) {
	var stored tally
	var altered error
	x := c.beginRead(a)
	statement, err := c.ledger.Audit(ctx, a.merchant, func(e ledger.Entry) {
		progressed()
		if c.id.made(e.ID) {
			stored.add(e.ID, e.Seq, e.Balance)
			money.add(Money{Legs: 1, Sum: e.Amount})
		}
		if !intact(a.merchant, e) {
			altered = wrong("stored entry %d (%q) is not what was posted", e.Seq, e.ID)
		}
	})
	err = c.endRead(a, x, point{place: statement.Entries, balance: statement.Balance}, err)
	switch {
	case err != nil:
	case stored.count < a.posts.count:
		err = wrong("lost: %d posts were acknowledged and %d are stored", a.posts.count, stored.count)
	case stored.count > a.posts.count:
		err = wrong("doubled: %d posts were acknowledged and %d are stored", a.posts.count, stored.count)
	case stored != a.posts:
		err = wrong("the %d stored posts do not match their receipts", stored.count)
	case altered == nil && c.market != nil:
		err = c.checkHolds(ctx, a.merchant)
	}
	return money, cmp.Or(err, altered)
}
