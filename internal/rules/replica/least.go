package replica

import "tallybrook.example/leasekeeper/internal/base/version"

// Least returns the lowest version of a cluster whose logs may hold a command of kind k.
// Kinds are numbered in the order of the releases that added them.
func (k Kind) Least() version.Cluster {
	if k > Outbid {
		return version.V3
	}
	return version.V2
}
