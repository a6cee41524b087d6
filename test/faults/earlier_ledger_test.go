//go:build faults

package faults

import (
	"context"
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/ledger/testdata/format1"
)

var earlierShop, earlierPost = format1.Merchant{Region: "east", Number: 1}, format1.Posting{ID: "first", Amount: 1}

// archiveInFormat1 leaves the ID of earlierPost only in the archive.
func (c estate) archiveInFormat1(t *testing.T, old *format1.Ledger) {
	c.within(t, time.Minute, func(ctx context.Context) error {
		for _, p := range []format1.Posting{earlierPost, {ID: "second", Amount: 1}} {
			if _, err := old.Post(ctx, earlierShop, p); err != nil {
				return err
			}
		}
		_, err := old.Archive(ctx, earlierShop, 1)
		return err
	})
}

func (c estate) expectShutOut(t *testing.T, old *format1.Ledger) {
	t.Helper()
	if r, err := old.Post(c.ctx, earlierShop, earlierPost); !errors.As(err, new(*format1.DamageError)) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

func TestTheEarlierLedgerPostsNothingTwiceAfterARecoveryOfItsArchive(t *testing.T) {
	t.Parallel()
	c := newPartedEstate(t)
	c.awaitCheck(t)
	machines, old := c.machinesOfArchive(t), format1.New(c.connect(t))
	lost, behind := machines[:3], machines[3:]
	ids := c.lostIDs(t, lost...)
	c.killAll(t, behind...)
	c.archiveInFormat1(t, old)
	c.killAll(t, lost...)
	c.startAll(t, behind...)
	c.within(t, 2*time.Minute, func(context.Context) error {
		_, err := c.runCLI("recover", "--confirm", "--lost", ids)
		return err
	})
	c.expectShutOut(t, old)
}

func TestTheEarlierLedgerPostsNothingTwiceAfterARestoreWithoutItsArchive(t *testing.T) {
	t.Parallel()
	c, dir := newPartedEstate(t), t.TempDir()
	c.archiveInFormat1(t, format1.New(c.connect(t)))
	c.killAll(t, c.machinesOfArchive(t)[:3]...)
	c.begin(t, "backup", "--partial", "--max-wait=8s", dir).finish(t)
	c.loseEverything(t)
	c.begin(t, "restore", "--partial", "--nodes=9", dir).finish(t)
	c.expectShutOut(t, format1.New(c.connect(t)))
}
