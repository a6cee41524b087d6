package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/fanout"
)

// MaxBatch is the most calls that one batch has.
const MaxBatch = 10_000

// Outcome is what one call of a batch has returned.
//
// A batch is not atomic. Its calls run side by side, and each fails by itself, with the error that it would have
// had alone. One whose range is down fails when the context ends, or after the client's timeout. The batch's own error is
// only for one that is too long, of which nothing has run.
type Outcome[Value any] struct {
	Value Value
	Err   error
}

// Opening is the arguments of Open, or with a floor those of OpenWithFloor.
type Opening struct {
	Merchant Merchant
	Currency string
	Floor    *int64
}

// MerchantPosting is the arguments of Post.
type MerchantPosting struct {
	Merchant Merchant
	Posting
}

// TransferEach is a batch of calls of Transfer. They apply in no particular order, so one that
// needs another's money belongs in a later batch.
func (l *Ledger) TransferEach(ctx context.Context, transfers []Transfer) ([]Outcome[[]Receipt], error) {
	return callEach(ctx, transfers, l.Transfer)
}

// OpenEach is a batch of calls of Open.
func (l *Ledger) OpenEach(ctx context.Context, accounts []Opening) ([]Outcome[Account], error) {
	return callEach(ctx, accounts, func(ctx context.Context, o Opening) (Account, error) {
		if o.Floor != nil {
			return l.OpenWithFloor(ctx, o.Merchant, o.Currency, *o.Floor)
		}
		return l.Open(ctx, o.Merchant, o.Currency)
	})
}

// BalanceEach is a batch of calls of Balance. Each is read at an instant of its own.
func (l *Ledger) BalanceEach(ctx context.Context, merchants []Merchant) ([]Outcome[int64], error) {
	return callEach(ctx, merchants, l.Balance)
}

func checkBatch(calls int) error {
	if calls > MaxBatch {
		return fmt.Errorf("%w: a batch has at most %d calls, not %d", ErrInvalid, MaxBatch, calls)
	}
	return nil
}

func callEach[Call, Value any](ctx context.Context, calls []Call, call func(context.Context, Call) (Value, error)) ([]Outcome[Value], error) {
	if err := checkBatch(len(calls)); err != nil {
		return nil, err
	}
	outcomes := make([]Outcome[Value], len(calls))
	fanout.Each(ctx, len(calls), func(i int) { outcomes[i].Value, outcomes[i].Err = call(ctx, calls[i]) })
	return outcomes, nil
}

// PostEach is a batch of calls of Post. The posts to one account apply in their order, and travel together.
func (l *Ledger) PostEach(ctx context.Context, posts []MerchantPosting) ([]Outcome[Receipt], error) {
	if err := checkBatch(len(posts)); err != nil {
		return nil, err
	}
	outcomes := make([]Outcome[Receipt], len(posts))
	accounts := fanout.Groups(posts, func(p MerchantPosting) (Merchant, bool) { return p.Merchant, true })
	fanout.Each(ctx, len(accounts), func(a int) { l.postInOrder(ctx, posts, accounts[a], outcomes) })
	return outcomes, nil
}

// postInOrder finds the outcomes of the posts at the given positions, which are all to one account.
func (l *Ledger) postInOrder(ctx context.Context, posts []MerchantPosting, positions []int, outcomes []Outcome[Receipt]) {
	m := posts[positions[0]].Merchant
	alone := func(i int) { outcomes[i].Value, outcomes[i].Err = l.Post(ctx, m, posts[i].Posting) }
	if len(positions) == 1 {
		alone(positions[0])
		return
	}
	open, postings := make([]int, 0, len(positions)), make([]Posting, 0, len(positions))
	for _, i := range positions {
		if outcomes[i].Err = cmp.Or(posts[i].Check(m), l.checkEffective(ctx, posts[i].Effective)); outcomes[i].Err == nil {
			open, postings = append(open, i), append(postings, posts[i].Posting)
		}
	}
	for len(open) > 0 {
		answers, mayHavePosted, err := l.postAsFarAsPossible(ctx, m, postings)
		left := 0
		for n, i := range open {
			if n < len(answers) && answers[n] != (Answer{}) {
				outcomes[i] = Outcome[Receipt]{answers[n].Receipt, answers[n].Err}
			} else {
				open[left], postings[left], left = i, postings[n], left+1
			}
		}
		switch open, postings = open[:left], postings[:left]; {
		case left == 0:
		case stopsEveryPost(err):
			for _, i := range open {
				outcomes[i].Err = afterSomePosts(mayHavePosted, err)
			}
			return
		case errors.Is(err, ErrClosed) || isDamage(err):
			// The error may not be every post's, since a repeat still gets its first answer.
			fanout.Each(ctx, left, func(n int) { alone(open[n]) })
			return
		default:
			// Finding each refusal in turn would take several round trips for every post.
			alone(open[0])
			first, refusal := postings[0], outcomes[open[0]].Err
			var alike []int
			left = 0
			for n, i := range open[1:] {
				if p := postings[n+1]; refusesToo(refusal, first, p) {
					alike = append(alike, i)
				} else {
					open[left], postings[left], left = i, p, left+1
				}
			}
			open, postings = open[:left], postings[:left]
			fanout.Each(ctx, len(alike), func(n int) { outcomes[alike[n]] = l.repeatOrRefuse(ctx, posts[alike[n]], refusal) })
		}
	}
}

// refusesToo reports whether the rule that has refused first, with err, would have refused p as a new post.
// That rule is a freeze, strict books, or one against dates that have yet to come.
func refusesToo(err error, first, p Posting) bool {
	return p.Effective == first.Effective && (errors.Is(err, ErrFrozen) && p.Amount < 0 || errors.Is(err, ErrInvalid) || errors.Is(err, ErrNoAccount))
}

// repeatOrRefuse sends p only if its ID has an answer. So p cannot apply out of order, even if the rule has just been lifted.
func (l *Ledger) repeatOrRefuse(ctx context.Context, p MerchantPosting, refusal error) (out Outcome[Receipt]) {
	switch out.Err = l.checkAnswered(ctx, p.Merchant, p.ID); {
	case out.Err == nil:
		out.Value, out.Err = l.Post(ctx, p.Merchant, p.Posting)
	case errors.Is(out.Err, ErrNotFound):
		out.Err = refusal
	}
	return out
}

// checkAnswered returns ErrNotFound unless id has a first answer. Unlike Lookup it reads no entry, which may be in a bucket.
func (l *Ledger) checkAnswered(ctx context.Context, m Merchant, id string) (err error) {
	if l.delegates() {
		_, _, err = l.call(ctx, m, &api.LedgerCall{Call: &api.LedgerCall_Answered{Answered: []byte(id)}})
	} else if err = m.checkID(id); err == nil {
		_, err = l.history(m).recordOfID(ctx, id)
	}
	return err
}

// stopsEveryPost reports whether err is about the cluster or the caller, and not about one post.
func stopsEveryPost(err error) bool {
	for _, general := range [...]error{
		client.ErrOutcomeUnknown, client.ErrUnavailable, client.ErrOverloaded, client.ErrDiskFull, client.ErrKeysLost, client.ErrDenied, client.ErrClosed,
	} {
		if errors.Is(err, general) {
			return true
		}
	}
	return false
}
