package state

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

func TestWarningsLastAsLongAsReadsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latency time.Duration
		slow := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			time.Sleep(latency)
			return nil
		}))
		must(t, disk.WriteFile(slow, "/1.sst", []byte{0}))
		warnings := 0
		fs := warningFS{slow, func() { warnings++ }, new(atomic.Int32)}
		for _, step := range []struct {
			name        string
			latency     time.Duration
			opts        []vfs.OpenOption
			least, most int
		}{
			{name: "from the page cache"},
			{name: "by a compaction", latency: time.Millisecond, opts: []vfs.OpenOption{vfs.SequentialReadsOption}},
			{name: "from the disk", latency: time.Millisecond, least: 95, most: 100},
			{name: "just after those", least: 1, most: 100},
			{name: "long after those"},
		} {
			f, err := fs.Open("/1.sst", step.opts...)
			must(t, err)
			latency, warnings = step.latency, 0
			for range 100 {
				_, err := f.ReadAt(make([]byte, 1), 0)
				must(t, err)
			}
			if must(t, f.Close()); warnings < step.least || warnings > step.most {
				t.Errorf("100 reads %s gave %d warnings", step.name, warnings)
			}
		}
	})
}
