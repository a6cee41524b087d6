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
	id     runID
	saved  *savedPosts
}

func (c *caller) call(ctx context.Context, a *account, act action, limit int) error {
	switch act {
	case readBalance:
		return a.read(func() (int64, error) { return c.ledger.Balance(ctx, a.merchant) })
	case readList:
		return a.read(func() (int64, error) { return c.list(ctx, a.merchant, limit) })
	case postBelowFloor:
		return c.postDeclined(ctx, a)
	case postRepeat, postConflict:
		return c.postAgain(ctx, a, act)
	}
	return c.postNew(ctx, a, act)
}

// read judges the balance that fetch finds.
func (a *account) read(fetch func() (int64, error)) error {
	var r request
	a.mu.Lock()
	a.history.begin(&r)
	a.mu.Unlock()

	balance, err := fetch()

	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.history.end(&r)
	if err != nil {
		return err
	}
	return wrongIf(a.history.read(&r, balance))
}

// list returns the balance after the newest entry, having checked that the
// entries are an unbroken chain that ends there.
func (c *caller) list(ctx context.Context, m ledger.Merchant, limit int) (int64, error) {
	entries, err := c.ledger.List(ctx, m, limit)
	if err != nil || len(entries) == 0 {
		return 0, err
	}
	seq, balance := entries[0].Seq, entries[0].Balance
	if int64(len(entries)) != min(int64(limit), seq) {
		return 0, wrong("a list of the latest %d of %d entries has %d", limit, seq, len(entries))
	}
	for _, e := range entries {
		if e.Seq != seq || e.Balance != balance {
			return 0, wrong("a list has entry %d with balance %d where entry %d with balance %d belongs", e.Seq, e.Balance, seq, balance)
		}
		if !intact(m, e) {
			return 0, wrong("listed entry %d (%q) is not what was posted", e.Seq, e.ID)
		}
		seq, balance = seq-1, balance-e.Amount
	}
	if seq == 0 && balance != 0 {
		return 0, wrong("a list starts from balance %d, not 0", balance)
	}
	return entries[0].Balance, nil
}

// unusedID returns the number of a post that has not been made. a.mu is held.
func (a *account) unusedID() uint32 {
	a.issued++
	return a.issued
}

func (c *caller) postNew(ctx context.Context, a *account, act action) error {
	var r request
	a.mu.Lock()
	n := a.unusedID()
	a.history.begin(&r)
	a.history.sent++
	a.mu.Unlock()

	p := c.id.posting(a.merchant, n)
	if act == postAboveFloor {
		p.Floor = &lowFloor
	}
	receipt, err := c.ledger.Post(ctx, a.merchant, p)
	if err == nil {
		c.saved.add(a.merchant, p.ID, receipt)
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.history.end(&r)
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
	// Short of a uniform choice, so that fresh posts are repeated as well as old ones.
	if rand.Int64N(min(a.posts.count, 1000)) == 0 {
		a.sample, a.receipt = n, receipt
	}
	return wrongIf(a.history.posted(&r, p.Amount, receipt.Balance))
}

func refused(err error) bool {
	return errors.Is(err, ledger.ErrDeclined) || errors.Is(err, ledger.ErrConflict)
}

// turnedAway reports whether the store has promised that a post had no effect.
func turnedAway(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable)
}

func (c *caller) postDeclined(ctx context.Context, a *account) error {
	a.mu.Lock()
	n := a.unusedID()
	a.mu.Unlock()

	p := c.id.posting(a.merchant, n)
	p.Floor = &highFloor
	_, err := c.ledger.Post(ctx, a.merchant, p)
	if !errors.Is(err, ledger.ErrDeclined) {
		return unexpected(err, "post %q would break its floor and was not declined", p.ID)
	}
	a.mu.Lock()
	a.declined = n
	a.mu.Unlock()
	return nil
}

// postAgain sends an answered post's ID again, or a new post if there is none yet.
func (c *caller) postAgain(ctx context.Context, a *account, act action) error {
	a.mu.Lock()
	n, want, declined := cmp.Or(a.declined, a.sample), a.receipt, a.declined != 0
	a.declined = 0
	a.mu.Unlock()
	if n == 0 {
		return c.postNew(ctx, a, postNew)
	}

	p := c.id.posting(a.merchant, n)
	if act == postConflict {
		p.Data = p.Data[1:]
		if _, err := c.ledger.Post(ctx, a.merchant, p); !errors.Is(err, ledger.ErrConflict) {
			return unexpected(err, "ID %q was used again with other content, and there was no conflict", p.ID)
		}
		return nil
	}
	if declined {
		if _, err := c.ledger.Post(ctx, a.merchant, p); !errors.Is(err, ledger.ErrDeclined) {
			return unexpected(err, "post %q was declined, and its repeat was not", p.ID)
		}
		return nil
	}
	want.Repeat = true
	if got, err := c.ledger.Post(ctx, a.merchant, p); err != nil || got != want {
		return unexpected(err, "the repeat of %q got %+v, not %+v", p.ID, got, want)
	}
	return nil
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
// that the run's entries are exactly its acknowledged posts.
func (c *caller) audit(ctx context.Context, a *account, progressed func()) error {
	var stored tally
	var altered error
	err := a.read(func() (int64, error) {
		statement, err := c.ledger.Audit(ctx, a.merchant, func(e ledger.Entry) {
			progressed()
			if c.id.made(e.ID) {
				stored.add(e.ID, e.Seq, e.Balance)
			}
			if !intact(a.merchant, e) {
				altered = wrong("stored entry %d (%q) is not what was posted", e.Seq, e.ID)
			}
		})
		return statement.Balance, err
	})
	switch {
	case err != nil:
		return err
	case stored.count < a.posts.count:
		return wrong("lost: %d posts were acknowledged and %d are stored", a.posts.count, stored.count)
	case stored.count > a.posts.count:
		return wrong("doubled: %d posts were acknowledged and %d are stored", a.posts.count, stored.count)
	case stored != a.posts:
		return wrong("the %d stored posts do not match their receipts", stored.count)
	}
	return altered
}
