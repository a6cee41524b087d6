package bootstrap

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// The backup is from time 100, and the restore from time 200.
func TestNoOneClockDecidesWhichIDsARestoreRefuses(t *testing.T) {
	for name, c := range map[string]struct {
		taken, began int64
		node, want   clock.Wall
	}{
		"all are right":                {100, 200, 200, 200},
		"the node is behind":           {100, 200, 1, 100},
		"the node is ahead":            {100, 200, 999, 200},
		"the command is behind":        {100, 1, 200, 100},
		"the command is ahead":         {100, 999, 200, 200},
		"the backup's clock was ahead": {999, 200, 200, 200},
		"the backup has no instant":    {0, 200, 1, 200},
		"the caller gives no time":     {0, 0, 200, 200},
	} {
		if got := RestoreTime(&api.RestoreSource{TakenUnixNanos: c.taken, BeganUnixNanos: c.began}, c.node); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
