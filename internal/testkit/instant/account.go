package instant

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	accounts     = 6
	postsPerStep = 8
	// repeatsAtOnce bounds each account's posts in flight during a check.
	repeatsAtOnce = 64
)

// account makes a few posts to one merchant in each step, and meanwhile archives all but
// the newest entry into a range of its own. Post n has the ID n and the amount n.
type account struct{ ledger.Merchant }

func newAccounts(places []string) (all []activity) {
	for i := range accounts {
		all = append(all, account{ledger.Merchant{Region: places[i%len(places)] + "ledger", Number: uint32(i)}})
	}
	return all
}

func (a account) String() string { return "the ledger of " + a.Merchant.String() }

// splits has the merchant's key group, and the archive's keys just after it.
func (a account) splits() []string {
	group := a.Merchant.String()
	return []string{group, strings.TrimSuffix(group, "}") + "~"}
}

func (a account) step(ctx context.Context, clients clients, n int64) error {
	var both errgroup.Group
	both.Go(func() error { return a.post(ctx, ledger.New(clients[0]), (n-1)*postsPerStep+1, n*postsPerStep) })
	both.Go(func() error {
		_, err := ledger.New(clients[1]).Archive(ctx, a.Merchant, 1)
		return err
	})
	return both.Wait()
}

func (a account) post(ctx context.Context, books *ledger.Ledger, first, last int64) error {
	var posts errgroup.Group
	posts.SetLimit(repeatsAtOnce)
	for n := first; n <= last; n++ {
		posts.Go(func() error {
			_, err := books.Post(ctx, a.Merchant, ledger.Posting{ID: fmt.Sprint(n), Amount: n})
			return err
		})
	}
	return posts.Wait()
}

// check repeats every post that was ever sent, as callers who are unsure of the backup's
// age would. The merchant must then have each of them once.
func (a account) check(ctx context.Context, kv *client.Client, begun int64) (steps int64, problem string, err error) {
	books, posts := ledger.New(kv), begun*postsPerStep
	var after ledger.Statement
	restored, err := books.Reconcile(ctx, a.Merchant)
	if err == nil {
		err = a.post(ctx, books, 1, posts)
	}
	if err == nil {
		after, err = books.Reconcile(ctx, a.Merchant)
	}
	if damage, ok := errors.AsType[*ledger.DamageError](err); ok {
		return 0, damage.Problem, nil
	}
	if want := (ledger.Statement{Entries: posts, Balance: posts * (posts + 1) / 2}); err == nil && after != want {
		problem = fmt.Sprintf("after %d posts were repeated it has %d entries, and a balance of %d in place of %d", posts, after.Entries, after.Balance, want.Balance)
	}
	return restored.Entries / postsPerStep, problem, err
}
