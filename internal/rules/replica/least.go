package replica

import "tallybrook.example/leasekeeper/internal/base/version"

// Least returns the lowest version of a cluster whose logs may hold c.
// Kinds are numbered in the order of the releases that added them.
func (c *Command) Least() version.Cluster {
	if c.Kind > Outbid || c.Loss != nil {
		return version.V3
	}
	return version.V2
}
