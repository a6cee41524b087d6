package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// File names a small file that is replaced whole.
type File string

// The files that a node keeps beside its log and state.
const (
	// PlanFile is the plan of a new cluster that the node has promised to follow.
	PlanFile File = "plan"
	// CacheFile is the node's last view of the system ranges.
	CacheFile File = "cache"
	// AdmissionFile is the view with which the directory is about to take an ID. See AdoptAdmission.
	AdmissionFile File = "admission"
	// ApplicantsFile lists the directories that have waited for a new ID, and whose files a recovery may need.
	ApplicantsFile File = "applicants"
	// ErasedFile has the keys that belong in other regions, and of which the directory is known to have nothing.
	ErasedFile File = "erased"
	// RevokedFile has the keys of the certificates that the node knows to be revoked.
	RevokedFile File = "revoked"

	identityFile File = "identity"
	// spareFile is a second copy of the identity. It is written first, so it is never the older.
	spareFile File = "identity.spare"
)

const (
	// format is the version of the directory's layout. Version 1 had no history and no
	// birth times in its identity, and reads as one that has yet to record them.
	format, oldestFormat = 2, 1
	// The identity files have the number of the directory's floor in place of format. A program
	// refuses a number above its own latest version, which is what shuts an earlier release out.
	latestFormat = uint32(version.Latest)
	// header is each file's first line: the format, then the CRC of the rest.
	header = "leasekeeper %d %08x\n"
)

var errOtherFormat = errors.New("run the version that wrote it")

// Write replaces the file, atomically and durably. Calls for one file must not
// overlap.
func (d *Dir) Write(file File, data []byte) error {
	return disk.WriteFile(d.fs, d.join(string(file)), withHeader(format, data))
}

func withHeader(format uint32, data []byte) []byte {
	return append(fmt.Appendf(nil, header, format, crc32.ChecksumIEEE(data)), data...)
}

// Read returns what Write saved, or an error that wraps fs.ErrNotExist.
func (d *Dir) Read(file File) ([]byte, error) { return Peek(d.fs, d.path, file) }

// Peek is Read for a directory that has not been opened.
func Peek(files vfs.FS, path string, file File) ([]byte, error) {
	content, err := disk.ReadFile(files, files.PathJoin(path, string(file)))
	if err != nil {
		return nil, err
	}
	first, data, _ := bytes.Cut(content, []byte("\n"))
	var number, sum uint32
	fields, _ := fmt.Sscanf(string(first), header, &number, &sum)
	if fields > 0 && (number < oldestFormat || number > latestFormat) {
		return nil, fmt.Errorf("its %s file has format %d, and this version reads formats %d to %d: %w", file, number, oldestFormat, latestFormat, errOtherFormat)
	}
	if fields < 2 || sum != crc32.ChecksumIEEE(data) {
		return nil, fmt.Errorf("its %s file is damaged or not a node's: start on an empty directory to join as a new node", file)
	}
	return data, nil
}
