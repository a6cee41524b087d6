//go:build faults

package faults

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestAPutRefusesTheAddressesOfTwoClusters(t *testing.T) {
	t.Parallel()
	ours, theirs := newClusterOf(t, 5, 3), newClusterOf(t, 5, 3)
	var guessed error
	if _, err := ours.runCLI("put", "balance", "1000", "--addr", ours.Addrs()[0]+","+theirs.Addrs()[0]); err == nil {
		guessed = errors.New("it wrote to one of them")
	}
	known.Failure(t, "mixed-addresses", guessed)
}
