package datadir

import (
	"errors"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// runAndRestore copies a stopped node's directory, lets the node run, and then puts back what differs.
func runAndRestore(t *testing.T, root string, opts Options) Identity {
	shell(t, root, "cp -Rp node backup")
	if id := visit(t, opts, pulsing(1)); id.Copied {
		t.Fatalf("the original was taken for a copy: %+v", id)
	}
	shell(t, root, "for f in identity mark pulse; do cmp -s backup/$f node/$f || { cp backup/$f new; mv new node/$f; }; done")
	return visit(t, opts)
}

func TestACopyFromBeforeTheUpgradeIsNoticed(t *testing.T) {
	root := t.TempDir()
	opts := options(filepath.Join(root, "node"))
	visit(t, opts, assign, func(d *Dir) error {
		return d.change(func(id *Identity) (err error) {
			id.Mark, _, err = d.readMark(false)
			return err
		})
	})
	// Change times move in steps of a few milliseconds.
	shell(t, root, "echo > node/pulse; sleep 0.05")
	if id := runAndRestore(t, root, opts); !id.Copied {
		t.Errorf("got %+v", id)
	}
}

func TestACopyFromAfterAPowerCutIsNoticed(t *testing.T) {
	root := t.TempDir()
	opts := options(filepath.Join(root, "node"))
	visit(t, opts, assign)
	shell(t, root, ": > node/pulse")
	var err error
	if !runAndRestore(t, root, opts).Copied {
		err = errors.New("the older files pass for the original")
	}
	known.Failure(t, "blank-pulse", err)
}
