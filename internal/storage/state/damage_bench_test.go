package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
)

// BenchmarkScrub measures both halves of the scrub on one range of 200-byte records.
func BenchmarkScrub(b *testing.B) {
	n := open(b, Options{FS: vfs.Default, Dir: b.TempDir(), CacheBytes: 1 << 20})
	st := n.create(1, "", "")
	for i := range 300_000 {
		if n.w.Put(api.Space_SPACE_USER, fmt.Appendf(nil, "%s/entry/%08d", merchant(i/4000), i), []byte(noise(160)), 1); i%1000 == 0 {
			must(b, n.w.Commit())
		}
	}
	must(b, errors.Join(n.w.Commit(), n.Flush()))
	n.compactAll()
	size, err := n.Estimate(st.Desc)
	must(b, err)
	b.Run("blocks", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			n.scrub()
		}
	})
	b.Run("checksum", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			snap := n.Snapshot(*st, 0)
			_, err := snap.Sum()
			snap.Close()
			must(b, err)
		}
	})
}
