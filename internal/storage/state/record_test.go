package state

import (
	"bytes"
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// That includes the bytes which tell it from a record of format 1, which has no checksum.
func TestNoChangeToOneByteOfARecordGoesUnnoticed(t *testing.T) {
	key := []byte("{a}/balance")
	good := appendRecord(nil, key, batch.Record{Value: []byte("100"), CreateRevision: 2, ModRevision: 300, Version: 7})
	for at := range good {
		for change := 1; change < 256; change++ {
			bad := bytes.Clone(good)
			bad[at] ^= byte(change)
			if r, err := decodeRecord(key, bad); !IsDamage(err) {
				t.Fatalf("with byte %d changed to %#x, it reads as %q, with error %v", at, bad[at], r.Value, err)
			}
		}
	}
}

func TestRecordsOfFormat1AreNotTakenForFormat2(t *testing.T) {
	for _, version := range []int64{1, 127, 128, 1 << 14} {
		for _, created := range []int64{1, 128, 1 << 14} {
			want := batch.Record{Value: make([]byte, 8), CreateRevision: created, ModRevision: created, Version: version}
			if got, err := decodeRecord([]byte("k"), appendRecordFields(nil, want)); err != nil || got.Version != version || !bytes.Equal(got.Value, want.Value) {
				t.Errorf("%+v reads as %+v, with error %v", want, got, err)
			}
		}
	}
}
