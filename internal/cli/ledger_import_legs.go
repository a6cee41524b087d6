package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
)

// checkLegs counts a statement's legs as posted earlier, and fails unless they have been. As a plain post,
// a leg would lack its other legs, leave its hold open, and use up the ID that its transfer needs.
func (r *importRun) checkLegs(ctx context.Context) error {
	var legs []sheet.Row
	for _, account := range r.accounts {
		for row := range account.Rows() {
			if row.Kind != sheet.Post {
				legs = append(legs, row)
			}
		}
	}
	mistakes := make([]error, len(legs))
	looks, running := errgroup.WithContext(ctx)
	looks.SetLimit(accountsAtOnce)
	for i := 0; i < len(legs) && running.Err() == nil; i++ {
		looks.Go(func() error {
			leg := legs[i]
			posted, err := r.hasLeg(running, leg)
			if !posted {
				mistakes[i] = exitError{fmt.Errorf("line %d: %q is a leg of a %s that %s does not have: repeat it with 'ledger %[3]s' first", leg.Line, leg.ID, leg.Kind, leg.Merchant.Name()), exitUsage}
			}
			return err
		})
	}
	return cmp.Or(looks.Wait(), ctx.Err(), firstMistakes(slices.DeleteFunc(mistakes, func(err error) bool { return err == nil })))
}

func (r *importRun) hasLeg(ctx context.Context, leg sheet.Row) (bool, error) {
	e, err := r.books.Lookup(ctx, &api.LookupRequest{Merchant: ledgerapi.Merchant(leg.Merchant), Id: leg.ID})
	if name := ledgerErrorName(err); name == "not-found" || name == "declined" {
		return false, nil
	}
	// The kinds may differ, since a capture whose hold has expired is repeated as a transfer.
	if err != nil || e.Transfer == "" || e.Amount != leg.Amount || !bytes.Equal(e.Data, leg.Data) {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Repeated++
	return true, nil
}
