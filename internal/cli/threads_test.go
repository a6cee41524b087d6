package cli

import "testing"

func TestThreadsFollowTheQuota(t *testing.T) {
	for _, c := range []struct {
		cores int
		quota float64
		want  int
	}{{2, 0, 4}, {2, 0.5, 2}, {2, 1.9, 2}, {2, 2, 4}, {3, 8, 4}, {64, 0, 64}, {64, 4.5, 5}, {64, 0.1, 2}} {
		if got := threadsFor(c.cores, c.quota); got != c.want {
			t.Errorf("%d cores with a quota of %v: got %d threads, want %d", c.cores, c.quota, got, c.want)
		}
	}
}
