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
