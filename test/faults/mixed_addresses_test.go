//go:build faults

package faults

import (
	"strings"
	"testing"
)

func TestAPutRefusesTheAddressesOfTwoClusters(t *testing.T) {
	t.Parallel()
	ours, theirs := newClusterOf(t, 5, 3), newClusterOf(t, 5, 3)
	_, err := ours.runCLI("put", "balance", "1000", "--addr", ours.Addrs()[0]+","+theirs.Addrs()[0])
	if err == nil || !strings.Contains(err.Error(), "correct --addr") {
		t.Errorf("got %v, want a refusal of the addresses", err)
	}
}
