package ledger

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

func postEach(t *testing.T, l *Ledger, amount int64, ids ...string) {
	t.Helper()
	for _, id := range ids {
		_, err := l.Post(t.Context(), shop, Posting{ID: id, Amount: amount})
		check(t, err)
	}
}

func TestNoRefusedPostAppliesAfterTheArchiveHasLostItsRecord(t *testing.T) {
	for name, c := range map[string]struct {
		refused Posting
		remedy  int64
	}{
		"a decline":   {payout("payout", 500), 1000},
		"an overflow": {Posting{ID: "huge", Amount: math.MaxInt64}, -6},
	} {
		t.Run(name, func(t *testing.T) {
			s := archivedShop(t)
			_, err := s.ledger().Post(t.Context(), shop, c.refused)
			wantError(t, err, ErrDeclined)
			kept := len(s.archive.writes)
			archiveAll(t, s.ledger())
			postEach(t, s.ledger(), c.remedy, "remedy")
			s.recover(&s.archive, kept)

			if r, err := s.ledger().Post(t.Context(), shop, c.refused); !isDamage(err) {
				t.Errorf("the repeat got %+v and %v", r, err)
			}
			if _, err := s.ledger().Reconcile(t.Context(), shop); !isDamage(err) {
				t.Errorf("Reconcile gave %v", err)
			}
		})
	}
}

func TestADeclineOfALostHistoryHidesNoOthersLoss(t *testing.T) {
	for _, afterTheCheck := range []bool{false, true} {
		s, p := archivedShop(t), payout("payout", 500)
		arrive := loseWithLateCopies(t, s, payout("lost", 500))
		if afterTheCheck {
			fill(t, s.ledger(), 1) // A repeat, which runs the check.
		}
		arrive()
		fill(t, s.ledger(), 1)
		_, err := s.ledger().Post(t.Context(), shop, p)
		wantError(t, err, ErrDeclined)
		kept := len(s.archive.writes)
		archiveAll(t, s.ledger())
		postEach(t, s.ledger(), 1000, "deposit")
		s.recover(&s.archive, kept)

		if r, err := s.ledger().Post(t.Context(), shop, p); !isDamage(err) {
			t.Errorf("the repeat got %+v and %v", r, err)
		}
	}
}

// Posts do not look in an archive to which, as far as the group knows, nothing has moved.
func TestALostDeclineThatIsAnsweredAfreshIsNotMissed(t *testing.T) {
	s := newTwoRanges(t)
	fill(t, s.ledger(), 3)
	loseWithLateCopies(t, s, payout("payout", 500))()
	check(t, s.ledger().check(t.Context(), shop, math.MaxInt64/2))
	postEach(t, s.ledger(), 1, "payout")
	wantStatement(t, s.ledger(), Statement{Entries: 4, Balance: 7})
}

func TestNoReadGivesTheEntriesThatASecondRecoveryUncovers(t *testing.T) {
	c := archivedShop(t)
	kept := len(c.group.writes)
	postEach(t, c.ledger(), 1000, "lost", "lost too")
	archiveAll(t, c.ledger())
	c.recover(&c.group, kept)
	l := c.ledger()
	postEach(t, l, 1, "new", "newer")
	kept = len(c.archive.writes)
	archiveAll(t, l)
	c.recover(&c.archive, kept)

	if listed, err := l.List(t.Context(), shop, 5); !isDamage(err) {
		t.Errorf("List gave %+v and %v", listed, err)
	}
	for e, err := range l.Entries(t.Context(), shop, 4, 4) {
		if !isDamage(err) {
			t.Errorf("Entries gave %+v and %v", e, err)
		}
	}
	// As if the archived IDs had a range of their own, which has lost nothing.
	check(t, l.kv.Put(t.Context(), shop.keys().id(liveIDs, "new"), append([]byte("4 7 "), new(account.DigestOf(1, nil))[:]...)))
	if e, err := l.Lookup(t.Context(), shop, "new"); !isDamage(err) {
		t.Errorf("Lookup gave %+v and %v", e, err)
	}
}

// The second recovery is from a disk that missed the first, so entries return with their old revisions.
func TestEntriesThatReturnAreArchivedOverThoseThatHadTheirNumbers(t *testing.T) {
	c := archivedShop(t)
	kept := len(c.group.writes)
	postEach(t, c.ledger(), 1000, "first", "first too")
	returning := slices.Clone(c.group.writes)
	c.recover(&c.group, kept)
	postEach(t, c.ledger(), 1, "second", "second too")
	archiveAll(t, c.ledger())
	c.group.writes = returning
	c.recover(&c.group, len(returning))

	archiveAll(t, c.ledger())
	r, err := c.ledger().Post(t.Context(), shop, Posting{ID: "first", Amount: 1000})
	if want := (Receipt{Seq: 4, Balance: 1006, Repeat: true}); err != nil || r != want {
		t.Errorf("the repeat got %+v and %v, want %+v", r, err, want)
	}
	if _, err := c.ledger().Lookup(t.Context(), shop, "second"); !errors.Is(err, ErrNotFound) {
		t.Errorf("a lost post's Lookup gave %v", err)
	}
	wantStatement(t, c.ledger(), Statement{Entries: 5, Balance: 2006})
}

func TestAnArchiveThatHasLostOnlyEntriesStopsArchivingUntilTheOperatorAcceptsThat(t *testing.T) {
	c, k := archivedShop(t), shop.keys()
	_, err := c.ledger().kv.DeleteRange(t.Context(), k.entries(archiveEntries, 2, 2))
	check(t, err)
	l := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := c.do(ctx, req)
		if encoded, _ := req.Batch.MarshalVT(); err == nil && bytes.Contains(encoded, []byte(k.of(archiveEntries))) {
			resp.LeaseSequence = 1 << 32
		}
		return resp, err
	}))
	fill(t, l, 5)
	_, err = l.Archive(t.Context(), shop, 1)
	if !isDamage(err) {
		t.Fatalf("Archive gave %v", err)
	}
	words := strings.Fields(err.Error())
	check(t, l.kv.Put(t.Context(), words[len(words)-3], []byte(words[len(words)-1])))
	archiveAll(t, l)
	if balance, err := l.Balance(t.Context(), shop); balance != 15 {
		t.Errorf("the balance is %d, with %v", balance, err)
	}
}

func TestACheckThatARecoveryInterruptsFindsNoDamage(t *testing.T) {
	first, _ := nth(1)
	for name, c := range map[string]struct {
		call func(*Ledger) error
		want error
	}{
		"Reconcile": {func(l *Ledger) error { _, err := l.Reconcile(t.Context(), shop); return err }, client.ErrUnavailable},
		"a post":    {func(l *Ledger) error { _, err := l.Post(t.Context(), shop, first); return err }, nil},
	} {
		s := archivedShop(t)
		kept := len(s.group.writes)
		fill(t, s.ledger(), 5)
		s.recover(&s.group, len(s.group.writes))
		s.before = func(req *api.Request) {
			if s.recoveries == 1 && bytes.HasPrefix(req.Batch.ThenOps[0].GetScan().GetStart(), []byte(shop.keys().of(archiveEntries))) {
				s.recover(&s.group, kept)
			}
		}
		if err := c.call(s.ledger()); !errors.Is(err, c.want) || s.recoveries != 2 {
			t.Errorf("%s got %v, across %d recoveries", name, err, s.recoveries)
		}
	}
}

// A partial backup can have a merchant's archive and not its key group.
func TestAMerchantThatHasLostItsWholeGroupStartsAfresh(t *testing.T) {
	c := newTwoRanges(t)
	postEach(t, c.ledger(), 1000, "a", "b", "c", "d")
	archiveAll(t, c.ledger())
	c.recover(&c.archive, len(c.archive.writes))
	c.recover(&c.group, 0)
	for range 2 {
		postEach(t, c.ledger(), 1000, "c", "new", "a")
		archiveAll(t, c.ledger())
		wantStatement(t, c.ledger(), Statement{Entries: 3, Balance: 3000})
	}
	postEach(t, c.ledger(), 1000, "b")
	wantStatement(t, c.ledger(), Statement{Entries: 4, Balance: 4000})
}
