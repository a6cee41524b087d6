package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// File names a small file that is replaced whole.
type File string

// The files that a node keeps beside its log and state.
const (
	// PlanFile is the plan of a new cluster that the node has promised to follow.
	PlanFile File = "plan"
	// CacheFile is the node's last view of the system ranges.
	CacheFile File = "cache"

	identityFile File = "identity"
)

const (
	// format is the version of the directory's layout.
	format = 1
	// header is each file's first line: the format, then the CRC of the rest.
	header = "leasekeeper %d %08x\n"
)

func (f File) draft() string { return string(f) + ".new" }

// Write replaces the file, atomically and durably. Calls for one file must not
// overlap.
func (d *Dir) Write(file File, data []byte) error {
	draft := d.join(file.draft())
	if err := d.writeSynced(draft, append(fmt.Appendf(nil, header, format, crc32.ChecksumIEEE(data)), data...)); err != nil {
		return err
	}
	if err := d.fs.Rename(draft, d.join(string(file))); err != nil {
		return err
	}
	return d.syncDir(d.path)
}

// Read returns what Write saved, or an error that wraps fs.ErrNotExist.
func (d *Dir) Read(file File) ([]byte, error) {
	f, err := d.fs.Open(d.join(string(file)))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content, err := io.ReadAll(f)
	if err != nil {
		return nil, err
	}
	first, data, _ := bytes.Cut(content, []byte("\n"))
	var version, sum uint32
	fields, _ := fmt.Sscanf(string(first), header, &version, &sum)
	if fields > 0 && version != format {
		return nil, fmt.Errorf("its %s file has format %d, and this version reads format %d: run the version that wrote it", file, version, format)
	}
	if fields < 2 || sum != crc32.ChecksumIEEE(data) {
		return nil, fmt.Errorf("its %s file is damaged or not a node's: start on an empty directory to join as a new node", file)
	}
	return data, nil
}

func (d *Dir) writeSynced(path string, data []byte) error {
	f, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

func (d *Dir) syncDir(path string) error {
	f, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
