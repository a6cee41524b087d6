package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

func TestNearlyFull(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		free, total   uint64
		wasFull, want bool
	}{
		{4*gib - 1, 1000 * gib, false, true},
		{4 * gib, 1000 * gib, false, false},
		{4 * gib, 1000 * gib, true, true},
		{5 * gib, 1000 * gib, true, false},
		{gib/2 - 1, 4 * gib, false, true},
		{gib / 2, 4 * gib, false, false},
		{249, 1000, false, true},
		{250, 1000, false, false},
	} {
		if got := nearlyFull(c.free, c.total, c.wasFull); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestADiskThatAnUpgradeFillsNeedsNoMarginAboveTheReserve(t *testing.T) {
	const reserve, settled = disk.MaxReserve, int(backfillSettles / tendEvery)
	var f fullness
	for _, step := range []struct {
		name                string
		free, backfillSteps uint64
		looks               int
		want                bool
	}{
		{"the rewriting dips below the reserve", reserve - 1, 1, 2 * settled, true},
		{"the space comes back", reserve, 1, 1, false},
		{"a last compaction dips below it", reserve - 1, 1, 1, true},
		{"that space comes back", reserve, 1, settled + 1, false},
		{"users fill the disk later", reserve - 1, 1, 1, true},
		{"the margin is back in force", reserve, 1, 1, true},
	} {
		for range step.looks {
			if f.judge(vfs.DiskUsage{AvailBytes: step.free, TotalBytes: 1000 << 30}, step.backfillSteps) != step.want {
				t.Fatalf("when %s, full is %t", step.name, !step.want)
			}
		}
	}
}
