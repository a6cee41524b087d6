package node

import "testing"

func TestNearlyFull(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		free, total   uint64
		wasFull, want bool
	}{
		{2*gib - 1, 1000 * gib, false, true},
		{2 * gib, 1000 * gib, false, false},
		{2 * gib, 1000 * gib, true, true},
		{5 * gib / 2, 1000 * gib, true, false},
		{gib/2 - 1, 4 * gib, false, true},
		{gib / 2, 4 * gib, false, false},
		{249, 1000, false, true},
		{250, 1000, false, false},
	} {
		if got := nearlyFull(c.free, c.total, c.wasFull); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
