package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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
	c := archivedShop(t)
	c.recover(&c.group, len(c.group.writes))
	c.recover(&c.archive, len(c.archive.writes))
	c.group.store.intercept.Store(new(func(*api.Request) bool { return true }))

	_, err := c.ledger().List(t.Context(), shop, 3)
	if !errors.Is(err, client.ErrDiskFull) {
		check(t, err)
	}
	known.Failure(t, "check-on-a-full-disk", err)
}
