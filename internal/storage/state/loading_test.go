package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// loadRanges is a scale model of a restore, with a write buffer of 1 MiB that holds 28 batches.
// Ten ranges are loaded at a time, as on each node of a large cluster.
// It returns how often the engine wrote each byte, and the tables that it has.
func loadRanges(t testing.TB, fs vfs.FS, dir string, count, batches int, restoring bool) (rewrites float64, tables int64) {
	e, err := Open(Options{FS: fs, Dir: dir, CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	must(t, err)
	e.SetRestoring(restoring)
	const atOnce, batchKeys = 10, 128
	random, value, w := rand.NewChaCha8([32]byte{}), make([]byte, 256), e.NewWriter()
	order := rand.New(random).Perm(count)
	for step := range count * batches {
		// The ten take turns, and each starts at a different batch, as if it had begun earlier.
		lane, turn := step%atOnce, (step/atOnce+step%atOnce*batches/atOnce)%(count/atOnce*batches)
		number, batch := order[turn/batches*atOnce+lane], turn%batches
		for i := range batchKeys {
			_, _ = random.Read(value[:len(value)/2])
			w.Put(api.Space_SPACE_USER, fmt.Appendf(nil, "%s/e/%012d", merchant(number), batch*batchKeys+i), value, 1)
		}
		desc := &ranges.Descriptor{ID: ranges.ID(number + 1), Span: keys.Span{Start: []byte(merchant(number)), End: []byte(merchant(number + 1))}}
		w.SaveProgress(&replica.State{Desc: desc, Importing: true, Size: int64((batch + 1) * batchKeys * len(value))})
		must(t, w.Commit())
		for step%32 == 0 && e.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(100 * time.Microsecond) // Compactions that fall behind would hide their cost.
		}
	}
	must(t, e.Flush())
	m := e.db.Metrics()
	var written uint64
	for _, level := range m.Levels {
		written += level.TableBytesFlushed + level.TableBytesCompacted
	}
	must(t, e.Close())
	return float64(written) / float64(m.Total().TablesSize), m.Total().TablesCount
}

func TestARestoreIsNotRewrittenAtEachLevel(t *testing.T) {
	if rewrites, _ := loadRanges(t, vfs.NewMem(), "state", 100, 56, true); rewrites > 2.5 {
		t.Errorf("each byte was written %.1f times", rewrites)
	}
}

func BenchmarkRestoring(b *testing.B) {
	// Ranges of 64 MB on a node with a buffer of 32 MiB and 64 GB, and on one with 256 MiB and 427 GB.
	for _, size := range [][2]int{{1000, 56}, {6660, 7}} {
		count, batches := size[0], size[1]
		for _, restoring := range []bool{true, false} {
			b.Run(fmt.Sprintf("ranges=%d/bounds=%v", count, restoring), func(b *testing.B) {
				for b.Loop() {
					rewrites, tables := loadRanges(b, vfs.Default, b.TempDir(), count, batches, restoring)
					b.ReportMetric(rewrites, "writes/byte")
					b.ReportMetric(float64(tables), "tables")
				}
			})
		}
	}
}
