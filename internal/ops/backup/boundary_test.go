package backup_test

import (
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func padded(prefix string, length int) string {
	return prefix + strings.Repeat("x", length-len(prefix))
}

// Release 0.1 wrote this backup, after splits at keys of 4,096 and 5,000 bytes.
func TestABackupWithOverlongBoundariesIsRestored(t *testing.T) {
	c := startNodes(t, "east", "")
	c.expect(0, "3 ranges, 6 keys", "restore", "--mixed-moments", "testdata/format-1-long-boundaries")
	var got []string
	for _, kv := range everything(t, c.dial()) {
		got = append(got, string(kv.Key))
	}
	if want := []string{"a", padded("k/1", 4096), "k/2", padded("k/3", 4096), "k/4", "z"}; !slices.Equal(got, want) {
		t.Errorf("the keys are %.5q, want %.5q", got, want)
	}

	for length, code := range map[int]int{batch.MaxBoundary: 0, batch.MaxBoundary + 1: 1, 5000: 1} {
		got, out := command(t.Context(), "", "range", "split", "--addr", c.addrs[0], "--key", padded("m", length))
		if got != code || strings.Contains(out, "the limit is 4084") != (code == 1) {
			t.Errorf("a split at %d bytes exited %d: %.200s", length, got, out)
		}
	}
	c.expect(0, "2 ranges, 6 keys", "backup", t.TempDir())
}
