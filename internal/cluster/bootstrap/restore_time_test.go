package bootstrap

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestARestoreRefusesIDsUpToTheBackupsLatest(t *testing.T) {
	const now = clock.Wall(1000 * time.Hour)
	for name, c := range map[string]struct{ ids, want clock.Wall }{
		"all have passed":       {now.Add(-time.Second), now},
		"one is still ahead":    {now.Add(9 * time.Minute), now.Add(9 * time.Minute)},
		"the clocks were wrong": {now.Add(24 * time.Hour), now},
	} {
		if got := RestoreTime(&api.RestoreSource{IdsBeforeUnixNanos: int64(c.ids)}, now); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
