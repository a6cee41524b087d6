package node

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

func TestFinalizingThatHasReachedOneNodeFinishesByItself(t *testing.T) {
	t.Parallel()
	c := loadRecorded(t, filepath.Join("testdata", "stopped-2.zip"))
	c.start()
	reached := c.nodes[0]
	awaitVersion(t, reached, version.Oldest)
	reached.stop()
	dir, err := datadir.Open(datadir.Options{FS: vfs.Default, Path: reached.cfg.Dir, Region: reached.cfg.Region})
	must(t, err)
	must(t, errors.Join(dir.Advance(version.Stage{Floor: version.Latest}), dir.Close()))
	reached.start()
	time.Sleep(resumeEvery)
	awaitVersion(t, c.nodes[1], version.Latest)
}
