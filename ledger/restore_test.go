package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestARoundFromBeforeARestoreLetsNoPostApplyTwice(t *testing.T) {
	for _, lostRounds := range []int64{1, 3} {
		t.Run(fmt.Sprint(lostRounds, " rounds are lost"), func(t *testing.T) {
			lost, restored := newOneRange(t), newOneRange(t)
			poster := hasty(lost.kv)
			for n := range lostRounds {
				fill(t, poster, n+2)
				_, err := poster.Archive(t.Context(), shop, 1)
				check(t, err)
			}
			// The restored range has the first two posts and no round. Like any that is
			// restored or rebuilt, its revisions go on from above the lost ones.
			archiver := hasty(restored.kv)
			fill(t, archiver, 2)
			restored.mu.Lock()
			restored.state.Revision += 1 << 32
			restored.mu.Unlock()
			poster.kv = restored.kv

			// A whole round comes between the repeat's look in the archive and its batch.
			p, first := nth(1)
			var raced atomic.Bool
			restored.intercept.Store(new(func(req *api.Request) bool {
				if encoded, _ := req.MarshalVT(); bytes.Contains(encoded, p.Data) && raced.CompareAndSwap(false, true) {
					if _, err := archiver.Archive(t.Context(), shop, 1); err != nil {
						t.Error(err)
					}
				}
				return false
			}))
			got, err := poster.Post(t.Context(), shop, p)
			check(t, err)
			if want := (Receipt{Seq: 1, Balance: first.Balance, Repeat: true}); got != want || !raced.Load() {
				t.Errorf("the repeat got %+v, not %+v, and raced is %v", got, want, raced.Load())
			}
		})
	}
}

func TestAnArchiveCanBeReadOnFullDisksAfterARestore(t *testing.T) {
	c, ctx := archivedShop(t), t.Context()
	loseWithLateCopies(t, c, Posting{ID: "lost", Amount: 1}, Posting{ID: "lost too", Amount: 1}, payout("lost decline", 1<<40))()
	postEach(t, c.ledger(), 1, "new", "newer")
	wantError(t, errorOf(c.ledger().Post(ctx, shop, payout("declined", 1<<40))), ErrDeclined)
	archiveAll(t, c.ledger())
	c.recover(&c.group, len(c.group.writes))
	c.recover(&c.archive, len(c.archive.writes))
	c.group.store.intercept.Store(new(func(*api.Request) bool { return true }))

	l := c.ledger()
	listed, err := l.List(ctx, shop, MaxList)
	if err != nil || len(listed) != len(datesOf(t, l, shop)) || listed[1].ID != "new" {
		t.Fatalf("got %v, %v", listed, err)
	}
	if e, err := l.Lookup(ctx, shop, "new"); err != nil || e.Seq != listed[1].Seq {
		t.Errorf("got %v, %v", e, err)
	}
	// A repeat would put this decline back in force, so only a write can answer for it.
	wantError(t, errorOf(l.Lookup(ctx, shop, "lost decline")), client.ErrDiskFull)
	for _, id := range []string{"lost", "unknown", "declined"} {
		if _, err := l.Lookup(ctx, shop, id); !errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeclined) != (id == "declined") {
			t.Errorf("%q got %v", id, err)
		}
	}
	c.group.store.intercept.Store(nil)
	wantError(t, errorOf(l.Lookup(ctx, shop, "lost decline")), ErrDeclined)
}

// An archiver's copies are lost, and its delete arrives in a moment when the disks have room.
func TestAListBetweenFullDisksGivesNoEntryOfALostHistory(t *testing.T) {
	c := archivedShop(t)
	loseWithLateCopies(t, c, Posting{ID: "lost", Amount: 1}, Posting{ID: "lost too", Amount: 1})()
	postEach(t, c.ledger(), 1, "new", "newer")
	var kept int
	var purge *api.Request
	_, err := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		ops := req.Batch.ThenOps
		if len(ops) == 2 && ops[1].GetBatch() != nil {
			if ops[1].GetBatch().ThenOps[0].GetDeleteRange() != nil {
				purge = req
				return nil, client.ErrOutcomeUnknown
			}
			kept = len(c.archive.writes) // The IDs have been copied, and the entries have not.
		}
		return c.do(ctx, req)
	})).Archive(t.Context(), shop, 1)
	wantError(t, err, client.ErrOutcomeUnknown)
	c.recover(&c.archive, kept)

	l := c.ledger()
	for range 2 {
		c.group.store.intercept.Store(new(func(*api.Request) bool { return true }))
		if listed, err := l.List(t.Context(), shop, 5); err == nil && listed[1].ID != "new" {
			t.Errorf("entry 4 is %q", listed[1].ID)
		}
		c.group.store.intercept.Store(nil)
		_, err = c.do(t.Context(), purge)
		check(t, err)
	}
}
