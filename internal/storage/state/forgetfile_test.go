package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// forgetAhead returns the files of a store that has lost its record of forgotten IDs. Clocks
// that were ahead had made it forget a bucket that is later than one that it still has.
func forgetAhead(t *testing.T) (s *shop, fs vfs.FS) {
	s = newShop(t, vfs.NewCrashableMem())
	must(t, s.noteForgotten(bucketRun{20, 22}))
	s.w.set(bucket(9).appendPrefix(nil), nil)
	must(t, errors.Join(s.w.Commit(), s.Flush()))
	_, path := s.tableOf(forgottenKey[0])
	fs = s.clone()
	must(t, fs.Remove(path))
	return s, fs
}

func TestIDsForgottenOutOfOrderStayForgottenAfterDamage(t *testing.T) {
	s, fs := forgetAhead(t)
	n := openOn(t, fs).crashed()
	s.expectLost(n)
	if got := n.forgotten.Load(); !slices.Equal(got, bucketSet{{20, 22}}) {
		t.Errorf("the store has forgotten %v, so a late retry from bucket 20 would apply again", got)
	}
}

func TestLosingBothRecordsOfForgottenIDsCallsForARefill(t *testing.T) {
	s, fs := forgetAhead(t)
	must(t, disk.WriteFile(fs, fs.PathJoin(s.dir, "FORGOTTEN"), []byte("damaged")))
	n := openOn(t, fs).crashed()
	if n.intact(extent{[]byte{dataPrefix, 0, 'a'}, []byte{dataPrefix, 0, 'b'}}) == nil {
		t.Error("the store serves keys without knowing which of their request IDs it has forgotten")
	}
}
