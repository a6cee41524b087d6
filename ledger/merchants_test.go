package ledger

import "testing"

func TestNoAccountIsOpenedWhereAListingWouldMissIt(t *testing.T) {
	l, ctx := newMarket(t).ledger(nil), t.Context()
	for _, region := range []string{"west/{00000009~e/a", "west/{00000009~id", "a/{00000001~b/{00000009~declined/"} {
		m := Merchant{region, 2}
		wantError(t, errorOf(l.Open(ctx, m, "EUR")), ErrInvalid)
		wantError(t, errorOf(l.Post(ctx, m, Posting{ID: "a"})), ErrInvalid)
		wantError(t, errorOf(l.PostAll(ctx, m, []Posting{{ID: "a"}})), ErrInvalid)
	}
	check(t, errorOf(l.Open(ctx, Merchant{"west/{00000009~bank", 2}, "EUR")))
}
