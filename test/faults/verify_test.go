//go:build faults

package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/verify"
)

// Each run tries other faults. "leasekeeper verify --seed" repeats one that fails.
//
//lanes:wide
func TestVerify(t *testing.T) {
	result := must(verify.Run(suite, verify.Options{
		Duration: 90 * time.Second, Seed: uint64(rand.Uint32()), Nodes: nodes, Ranges: 300, RTT: rtt, Rate: min(*rate, 2000),
		Port: *port, Binary: binary, Story: t.Output(),
	}))(t)
	result.WriteText(t.Output())
	check(t, result.Err())
}
