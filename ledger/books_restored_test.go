package ledger

import (
	"testing"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A recovery or a release can take the record of the books back, while the other ranges keep the later settings.
func TestSettingTheBooksOverridesSettingsThatTheirRecordHasLost(t *testing.T) {
	w, _, _ := newBooks(t, whole)
	l, ctx := w.books, t.Context()
	check(t, errorOf(l.SetBooks(ctx, BooksSettings{Strict: new(true)})))
	check(t, errorOf(w.kv.Do(ctx, client.Batch{Then: []client.Op{client.Delete(account.BooksKey)}})))
	wantError(t, errorOf(l.Post(ctx, shop, Posting{ID: "p", Amount: 1})), ErrInvalid)

	check(t, errorOf(l.SetBooks(ctx, BooksSettings{Strict: new(false)})))
	check(t, errorOf(l.Post(ctx, shop, Posting{ID: "p", Amount: 1})))
}

func TestACloseKeepsSettingsThatTheirRecordHasLost(t *testing.T) {
	w, _, today := newBooks(t, whole)
	l, ctx := w.books, t.Context()
	check(t, errorOf(l.SetBooks(ctx, BooksSettings{Zone: new("Europe/Lisbon")})))
	record, err := w.server.l.readBooks(ctx)
	check(t, err)
	later := &account.Books{Revision: record.revision + 1, Closed: int64(today - 5), Zone: "Europe/London", Strict: true}
	check(t, errorOf(w.server.l.spread(ctx, later)))

	check(t, w.server.SpreadBooks(ctx))
	if books, err := l.ClosePeriod(ctx, today-9); err != nil || books != (Books{Zone: later.Zone, Strict: true, ClosedThrough: today - 5, Today: today}) {
		t.Errorf("the close gave %+v, %v", books, err)
	}
	wantError(t, errorOf(l.Post(ctx, shop, Posting{ID: "p", Amount: 1})), ErrInvalid)
}
