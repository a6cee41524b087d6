package datadir

import (
	"tallybrook.example/leasekeeper/internal/base/version"
)

// Advance merges a stage into the directory's. Once it has returned, a program that
// does not speak the stage's floor refuses to open the directory.
func (d *Dir) Advance(to version.Stage) error {
	return d.change(func(id *Identity) error {
		id.Stage = id.Stage.Merge(to)
		return nil
	})
}
