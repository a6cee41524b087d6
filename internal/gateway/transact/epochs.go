package transact

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// LearnEpoch tells the driver that some keys have reached a recovery epoch. That only saves time:
// a driver that does not know finds out from its first transaction there, which is aborted.
func (d *Driver) LearnEpoch(news ranges.EpochSpan) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.epochs.Raise(news)
}

// expectedEpochs returns the recovery epoch that is known for each group, or nil if they are all zero.
func (d *Driver) expectedEpochs(groups [][]byte) (epochs []uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, group := range groups {
		if epoch := d.epochs.At(api.Space_SPACE_USER, group, false).Epoch; epoch != 0 {
			if epochs == nil {
				epochs = make([]uint64, len(groups))
			}
			epochs[i] = uint64(epoch)
		}
	}
	return epochs
}

func (r *run) expectedEpoch(part int) uint64 {
	if part >= len(r.epochs) {
		return 0
	}
	return r.epochs[part]
}
