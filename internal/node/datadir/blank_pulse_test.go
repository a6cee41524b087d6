package datadir

import (
	"path/filepath"
	"testing"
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
	if !runAndRestore(t, root, opts).Copied {
		t.Error("the older files pass for the original")
	}
}

func TestSuchACopyIsNoticedWhenItIsWrittenInPlace(t *testing.T) {
	for name, restore := range map[string]string{
		"whole":                 "cp backup/pulse backup/identity* node",
		"with the spare in use": "cp backup/pulse backup/identity.spare node; rm node/identity",
	} {
		root := t.TempDir()
		opts := options(filepath.Join(root, "node"))
		if visit(t, opts, assign).Mark.Born == 0 {
			t.Skip("this file system keeps no birth times")
		}
		shell(t, root, ": > node/pulse; cp -Rp node backup")
		visit(t, opts)
		if shell(t, root, restore); !visit(t, opts).Copied {
			t.Errorf("%s: the older files pass for the original", name)
		}
	}
}
