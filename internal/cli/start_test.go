package cli

import "testing"

func TestByteRateFlag(t *testing.T) {
	for text, want := range map[string]byteSize{"512": 512, "1.5kB": 1500, "64MiB": 64 << 20, "10mb/s": 10e6} {
		if got := new(byteRate); got.Set(text) != nil || got.byteSize != want {
			t.Errorf("%q: got %d, want %d", text, got.byteSize, want)
		}
	}
	for _, text := range []string{"", "0", "-1MB", "MB", "10Mbit", "NaN", "1e30"} {
		if err := new(byteRate).Set(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestGCPercent(t *testing.T) {
	const live, headroom = 64 << 20, 256 << 20
	for _, c := range []struct {
		name      string
		allocated uint64
		want      int
	}{{"idle", 1 << 20, 50}, {"busy", 128 << 20, 200}, {"past the headroom", 4 << 30, 400}} {
		if got := gcPercent(c.allocated, live, headroom); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}
