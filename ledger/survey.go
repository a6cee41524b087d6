package ledger

import (
	"context"
	"iter"

	"tallybrook.example/leasekeeper/client"
)

// Surveyed is what Survey has found of one account.
type Surveyed struct {
	Merchant Merchant
	// Sound means that the account has passed all the checks of Reconcile, which has returned the Statement.
	// Otherwise it is large, has an archive or is damaged, and only Reconcile can tell.
	Sound bool
	Statement
}

// Survey is Merchants, and also reconciles each account that is small. It reads many ranges at once, and
// hundreds of small accounts in each request. If after is not the zero Merchant, it starts just after that one.
func (l *Ledger) Survey(ctx context.Context, prefix string, after Merchant) iter.Seq2[Surveyed, error] {
	span := client.Prefix(prefix)
	if after != (Merchant{}) {
		span = spanAfter(prefix, after)
	}
	reconcile := func(ctx context.Context, page *merchantPage, x *excerpt) {
		for _, i := range page.whole {
			m := page.merchants[i]
			if s, err := x.open(m).Reconcile(ctx, m); err == nil {
				page.studied[i] = &s
			}
		}
	}
	return func(yield func(Surveyed, error) bool) {
		for page := range l.merchantPages(ctx, prefix, span, reconcile) {
			if page.err != nil {
				yield(Surveyed{}, page.err)
				return
			}
			for i, m := range page.merchants {
				found := Surveyed{Merchant: m}
				if s := page.studied[i]; s != nil {
					found.Sound, found.Statement = true, *s
				}
				if !yield(found, nil) {
					return
				}
			}
		}
	}
}
