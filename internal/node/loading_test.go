package node

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// With one node down and one stuck, the one that restarts completes the only majority.
func TestAStartDoesNotWaitForAPeerWhoseLoadIsStuck(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t)
	stopAll(nodes[2:])
	stuck, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	report := sync.OnceFunc(func() { close(stuck) })
	nodes[3].cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; reads && filepath.Ext(op.Path) == ".seg" {
			report()
			<-release
		}
		return nil
	}))
	nodes[3].start()
	<-stuck
	nodes[2].start()
	nodes[2].awaitPage("/readyz", "200 OK")
	nodes[2].awaitValue()
}
