package ledger

import (
	"context"
	"regexp"
	"strconv"

	"tallybrook.example/leasekeeper/client"
)

// Clients of format 1 make no check after a recovery. Whoever takes a range back in time can only shut
// them out of the merchants that this may part from their archives, and those are at the range's edges.

// archiveKey matches what sorts after a merchant's key group, and before the next merchant.
var archiveKey = regexp.MustCompile(`^([^}]+?)/\{([0-9]{8})~`)

// PartedAt returns the merchant, if any, whose key group is before boundary and may have archived
// entries or IDs from there on.
func PartedAt(boundary string) (Merchant, bool) {
	match := archiveKey.FindStringSubmatch(boundary)
	if match == nil {
		return Merchant{}, false
	}
	number, _ := strconv.ParseUint(match[2], 10, 32) // Eight digits fit.
	m := Merchant{Region: match[1], Number: uint32(number)}
	return m, boundary < m.keys().ids(archiveIDs, "", "").End
}

// UpgradeIfArchived upgrades m if it is of format 1 and has an archive, and reports whether it was.
// Clients of format 1 can then post nothing to m.
func (l *Ledger) UpgradeIfArchived(ctx context.Context, m Merchant) (bool, error) {
	if err := m.check(); err != nil {
		return false, err
	}
	k := m.keys()
	mark, err := l.get(ctx, k.of(archivedKey))
	if err != nil {
		return false, err
	}
	if kvs := mark.Ops[0].Kvs; len(kvs) == 0 {
		// The key group may have gone back to before the first Archive.
		archive := client.Span{Start: k.of(archiveEntries), End: k.ids(archiveIDs, "", "").End}
		if page, err := l.kv.Scan(ctx, archive, client.ScanOptions{MaxKeys: 1}); err != nil || len(page.KeyValues) == 0 {
			return false, err
		}
	} else if string(kvs[0].Value) == fence {
		return false, nil
	}
	return true, l.upgrade(ctx, m)
}
