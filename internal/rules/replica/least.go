package replica

import (
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/lease"
)

// Least returns the lowest version of a cluster whose logs may hold c.
// Kinds are numbered in the order of the releases that added them.
func (c *Command) Least() version.Cluster {
	if c.Kind > Outbid || c.Loss != nil || c.Succession != (lease.Succession{}) {
		return version.V3
	}
	return version.V2
}
