package node

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/api"
)

// fullDisk refuses to make tables or to write the manifest. Once it has refused
// either, it refuses the log's syncs too.
type fullDisk struct {
	refuses       func(errorfs.Op) bool
	full, refused atomic.Bool
}

func (d *fullDisk) inject(op errorfs.Op) error {
	switch {
	case d.full.Load() && d.refuses(op):
		d.refused.Store(true)
	case d.refused.Load() && op.Kind == errorfs.OpFileSyncData:
	default:
		return nil
	}
	return syscall.ENOSPC
}

func TestANodeWhoseDiskRunsOutDuringAFlushEndsWithTheCause(t *testing.T) {
	t.Parallel()
	for name, refuses := range map[string]func(errorfs.Op) bool{
		"table": func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && filepath.Ext(op.Path) == ".sst" },
		"manifest": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWrite && strings.HasPrefix(filepath.Base(op.Path), "MANIFEST")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if inOwnProcess(t) {
				runOutOfDisk(t, &fullDisk{refuses: refuses})
			}
		})
	}
}

// inOwnProcess is for a test that leaves work going on, as only an exit may. Unless
// it is in that process already, it runs the test there and reports false.
func inOwnProcess(t *testing.T) bool {
	const marker = "NODE_TEST_OWN_PROCESS"
	if os.Getenv(marker) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), marker+"=1", "TMPDIR="+t.TempDir())
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

func runOutOfDisk(t *testing.T, disk *fullDisk) {
	nodes := newCluster(t)
	n := nodes[0]
	n.stop()
	failing := n.cfg
	// A short log asks for a checkpoint, and so for a flush, at nearly every write.
	failing.FS, failing.StopTime, failing.LogRetentionBytes = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(disk.inject)), 0, 1<<10
	ended := make(chan error, 1)
	go func() { ended <- Run(t.Context(), failing) }()
	n.awaitPage("/readyz", "200 OK")
	disk.full.Store(true)
	eventually(t, func() error {
		select {
		case err := <-ended:
			must(t, mentions(fmt.Sprint(err), syscall.ENOSPC.Error()))
			return nil
		case <-time.After(100 * time.Millisecond):
			// It may fail, since the node may be the holder.
			_, _ = nodes[1].do(api.Space_SPACE_USER, &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("key"), Value: make([]byte, 4<<10)}}})
			return errors.New("the node is still running")
		}
	})
}
