package datadir

import (
	"errors"
	"path/filepath"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestACopyWithItsNodesLastPulseIsNoticed(t *testing.T) {
	root := t.TempDir()
	opts := options(filepath.Join(root, "node"))
	visit(t, opts, assign)
	shell(t, root, "echo old > node/log/x; cp -Rp node backup; echo new > node/log/x; cp -Rp backup/. node")
	var err error
	if !visit(t, opts).Copied {
		err = errors.New("the directory has lost a write, and passes for the original")
	}
	known.Failure(t, "unseen-rollback", err)
}
