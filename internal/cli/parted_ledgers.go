package cli

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/ledger"
)

// earlyUpgradeWait is how long a recovery waits for key groups that may be down until it has ended.
const earlyUpgradeWait = 3 * time.Second

// partedLedgers are merchants that may lose part of their archive and keep their key group, or the reverse.
// 6117f8f's package would not notice, and could post twice, so those that it has written are upgraded.
type partedLedgers map[ledger.Merchant]bool

// partedBy returns the merchants at the edges of spans that go back in time.
func partedBy(spans []keys.Span) partedLedgers {
	parted := partedLedgers{}
	for _, span := range spans {
		for _, edge := range [][]byte{span.Start, span.End} {
			if m, cut := ledger.PartedAt(string(edge)); cut {
				parted[m] = true
			}
		}
	}
	return parted
}

// upgrade forgets each merchant that it has dealt with, and returns why some other is left.
func (p partedLedgers) upgrade(ctx context.Context, cmd *cobra.Command, c *cluster) (failure error) {
	if len(p) == 0 {
		return nil
	}
	kv, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer kv.Close()
	var mu sync.Mutex
	var upgrades sync.WaitGroup
	for _, m := range slices.Collect(maps.Keys(p)) {
		upgrades.Go(func() {
			upgraded, err := ledger.New(kv).UpgradeIfArchived(ctx, m)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = err
				return
			}
			if delete(p, m); upgraded {
				cmd.PrintErrf("warning: %q may not agree with its archive, and has been upgraded: only the present package ledger can post to it\n", m)
			}
		})
	}
	upgrades.Wait()
	return failure
}

// upgradeEarly deals with those whose key groups are serving, before their archives can answer again.
func (p partedLedgers) upgradeEarly(cmd *cobra.Command, c *cluster) {
	ctx, cancel := context.WithTimeout(cmd.Context(), earlyUpgradeWait)
	defer cancel()
	_ = p.upgrade(ctx, cmd, c) // The rest are left for upgradeRest.
}

// upgradeRest only warns if it fails, since the command has done its own work.
func (p partedLedgers) upgradeRest(cmd *cobra.Command, c *cluster) {
	err := p.upgrade(cmd.Context(), cmd, c)
	for m := range p {
		cmd.PrintErrf("warning: %q may not agree with its archive, and could not be read or upgraded. Repeat this command before 6117f8f's package ledger posts to it: %s\n", m, safeLines(err.Error()))
	}
}
