package datadir

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

func reachAtStart(t *testing.T, opts Options) (reached ranges.LogPosition) {
	t.Helper()
	visit(t, opts, func(d *Dir) error {
		reached = d.Reached()
		return nil
	})
	return reached
}

// savedReach leaves the file that earlier releases synced.
func savedReach(d *Dir) error {
	return disk.WriteFile(d.fs, d.join(reachName), pulse{Reached: d.Reached()}.encode())
}

func TestASuccessorInheritsNoSavedReach(t *testing.T) {
	opts := options(t.TempDir())
	visit(t, opts, assign, pulsing(40), savedReach, func(d *Dir) error { return d.Retire("heir") }, assign)
	if got := reachAtStart(t, opts); got != 0 {
		t.Errorf("the new node's log has reached %d", got)
	}
}

// The directory is still the old node, whose log must go on looking too short.
func TestARetirementThatFailsKeepsTheLogsReach(t *testing.T) {
	mem, failing := vfs.NewMem(), false
	opts := Options{Path: "/d", Region: "east", FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && strings.Contains(op.Path, string(identityFile)) {
			return errorfs.ErrInjected
		}
		return nil
	}))}
	visit(t, opts, assign, pulsing(40), func(d *Dir) error {
		failing = true
		if err := d.Retire("heir"); !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("retiring gave %v", err)
		}
		return nil
	})
	if failing = false; reachAtStart(t, opts) != 40 {
		t.Errorf("the log has reached %d, want 40", reachAtStart(t, opts))
	}
}
