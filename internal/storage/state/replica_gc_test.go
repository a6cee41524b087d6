package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An older count shows where a newer one is lost, and must not pass for a state that went back.
func TestDamageNeverLowersTheCountOfReplicaGCs(t *testing.T) {
	s := newShop(t, vfs.NewCrashableMem())
	for count := range uint64(2) {
		s.w.SaveGCCount(count + 1)
		must(t, errors.Join(s.w.Commit(), s.Flush()))
	}
	for _, bad := range []string{"", "r", "s", "rs"} {
		fs := s.clone()
		for _, prefix := range []byte(bad) {
			_, path := s.tableOf(prefix)
			flip(t, fs, path, 20, 0x11)
		}
		count, known, err := openOn(t, fs).GCCount()
		if must(t, err); known != (len(bad) < 2) || known && count != 2 {
			t.Errorf("without %q the count is %d, and known is %t", bad, count, known)
		}
	}
}
