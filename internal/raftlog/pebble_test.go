package raftlog

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// BenchmarkPacedPebble keeps the same logs in Pebble: a key for each entry and each
// hard state, and a range delete for every 16 entries of a group.
func BenchmarkPacedPebble(b *testing.B) {
	for _, tr := range benchTraffic {
		b.Run(tr.name, func(b *testing.B) {
			db, err := pebble.Open(b.TempDir(), &pebble.Options{Logger: quiet{pebble.DefaultLogger}})
			must(b, err)
			defer db.Close()
			// Half of each value is random, so that it compresses about as user data does.
			random, data := rand.NewChaCha8([32]byte{}), make([]byte, tr.bytes)
			var lo, hi, hard []byte
			key := func(buf []byte, group, index uint64) []byte {
				return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf[:0], group), index)
			}
			var turn uint64
			pace(b, tr, func() {
				batch := db.NewBatch()
				for range tr.entries {
					group, index := turn%benchGroups, turn/benchGroups+1
					turn++
					_, _ = random.Read(data[:len(data)/2])
					hi, lo = key(hi, group, index), key(lo, group, 0)
					hard = appendHardState(hard[:0], HardState{1, 1, index - 1})
					must(b, batch.Set(hi, data, nil))
					must(b, batch.Set(lo, hard, nil))
					if index%16 == 0 {
						must(b, batch.DeleteRange(key(lo, group, 1), hi, nil))
					}
				}
				must(b, batch.Commit(pebble.Sync))
				must(b, batch.Close())
			})
		})
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}
