package datadir

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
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

// Unconverted reports whether the directory at path is a member of a cluster and was last used
// by release 0.1, which cannot use it again after Open. If so it also returns CacheFile's content,
// or nil if that cannot be read. It takes no lock and changes nothing.
func Unconverted(fsys vfs.FS, path string) (cache []byte, unconverted bool) {
	d := &Dir{fs: fsys, path: path}
	// Open reports whatever is wrong with these files.
	content, _ := disk.ReadFile(fsys, d.join(string(identityFile)))
	id, err := d.readIdentityFrom(identityFile)
	if err != nil || id.Cluster == "" || !bytes.HasPrefix(content, fmt.Appendf(nil, "leasekeeper %d ", oldestFormat)) {
		return nil, false
	}
	cache, _ = d.Read(CacheFile)
	return cache, true
}
