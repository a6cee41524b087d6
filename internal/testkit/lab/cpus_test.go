package lab

import "testing"

func TestNodesAreConfinedWithinTheAllowedCPUs(t *testing.T) {
	for first, want := range map[int]string{0: "8,9", 2: "12,8", 4: "9,12"} {
		if got := cpuList([]uint64{8, 9, 12}, first, 2); got != want {
			t.Errorf("two from place %d are %s, want %s", first, got, want)
		}
	}
}
