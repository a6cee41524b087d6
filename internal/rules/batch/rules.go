package batch

import (
	"math"

	"tallybrook.example/leasekeeper/api"
)

// Rules is a version of what a batch means. A log of format 1 holds requests and
// not their effects, so every replica must decide those as the build that logged
// them did, or the replicas would diverge across an upgrade.
type Rules uint8

const (
	// Current is what batch.proto describes.
	Current Rules = iota
	// Format1 is what a request in a log of format 1 means. It tests every nested
	// condition before any write, refuses TARGET_INTEGER, pads a negative sum into
	// a key, and ignores the fields that were added since.
	Format1
)

// lastTarget returns the highest target that a condition may have.
func (r Rules) lastTarget() api.Target {
	if r == Format1 {
		return api.Target_TARGET_MOD_REVISION
	}
	return api.Target_TARGET_INTEGER
}

// conditionsFirst reports whether the conditions nested in b are tested before
// any of b's operations run.
func (r Rules) conditionsFirst(b *api.Batch) bool { return r == Format1 || b.ConditionsFirst }

// field returns the position of the integer that f names, and how many its value has.
func (r Rules) field(f fielded) (position, count int) {
	if r == Format1 {
		return 0, 1
	}
	return int(f.GetField()), max(1, int(f.GetFields()))
}

// selection returns what scan selects, or nil.
func (r Rules) selection(scan *api.Scan) *api.Selection {
	if r == Format1 {
		return nil
	}
	return scan.Selection
}

// addUp returns what scan adds up, or nil.
func (r Rules) addUp(scan *api.Scan) *api.AddUp {
	if r == Format1 {
		return nil
	}
	return scan.AddUp
}

// known returns the fingerprints of what del need not return.
func (r Rules) known(del *api.DeleteRange) []uint64 {
	if r == Format1 {
		return nil
	}
	return del.Known
}

// raiseTo returns the lowest result that add can have.
func (r Rules) raiseTo(add *api.Add) int64 {
	if r == Format1 || add.RaiseTo == nil {
		return math.MinInt64
	}
	return *add.RaiseTo
}
