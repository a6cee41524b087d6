package datadir

import (
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// Two files show that a directory was put back from a copy. Both rest on times that
// only the kernel sets, and that a remount keeps.
//
// The mark file is written once, and the identity records which file it is. A copy
// to a new place makes another file.
//
// A copy over the old files may leave the mark alone, or write into it. So a running
// node keeps making a new pulse file, which is modified at the instant of its birth.
// A restore gives the pulse a modification time that is not its birth time.
//
// A file system that keeps no birth times is judged by change times instead. A change
// of owner or mode moves those too, so there it looks like a copy.
const (
	markName  = "mark"
	pulseName = "pulse"

	// PulseEvery is how often Pulse is due. rsync compares whole seconds.
	PulseEvery = time.Second
	// pulseSlack allows for file systems that read the clock once for each time.
	pulseSlack = 10 * time.Millisecond
)

// mark identifies a mark file, by its births if Born is set and otherwise by Changed.
// Times are in Unix nanoseconds.
type mark struct {
	Inode   uint64 `json:"inode"`
	Changed int64  `json:"changed,omitempty"`
	// DirBorn tells the directory from a tree of hard links to its files.
	Born     int64 `json:"born,omitempty"`
	DirBorn  int64 `json:"dir_born,omitempty"`
	Modified int64 `json:"modified,omitempty"`
}

// inode is what the kernel keeps about a file. It is zero for a file in memory, which
// no tool can copy.
type inode struct {
	number                  uint64
	born, changed, modified int64
}

func (d *Dir) stat(name string) (inode, error) {
	info, err := d.fs.Stat(d.join(name))
	if err != nil {
		return inode{}, err
	}
	sys, onDisk := info.Sys().(*syscall.Stat_t)
	if !onDisk {
		return inode{}, nil
	}
	born, changed := kernelTimes(d.join(name), sys)
	return inode{sys.Ino, born, changed, info.ModTime().UnixNano()}, nil
}

// readMark returns the present mark, by births if that is wanted and possible, and
// whether the pulse is one that a node made.
func (d *Dir) readMark(byBirth bool) (_ mark, pulsed bool, _ error) {
	file, fileErr := d.stat(markName)
	pulse, pulseErr := d.stat(pulseName)
	dir, dirErr := d.stat(".")
	m, made := mark{Inode: file.number, Changed: file.changed}, pulse.changed
	if byBirth && file.born != 0 {
		m, made = mark{Inode: file.number, Born: file.born, DirBorn: dir.born, Modified: file.modified}, pulse.born
	}
	return m, time.Duration(made-pulse.modified).Abs() <= pulseSlack, errors.Join(fileErr, pulseErr, dirErr)
}

// carries reports whether the directory is the one that want was taken from.
func (d *Dir) carries(want mark) (bool, error) {
	got, pulsed, err := d.readMark(want.Born != 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return got == want && pulsed, err
}

// remark makes id the identity of these very files. The caller saves it, and until
// then the files still carry any mark that they did.
func (d *Dir) remark(id *Identity) (err error) {
	if id.Copied {
		if err := disk.WriteFile(d.fs, d.join(markName), nil); err != nil {
			return err
		}
	}
	if err := errors.Join(d.renewPulse(), disk.SyncDir(d.fs, d.path)); err != nil {
		return err
	}
	id.Copied = false
	id.Mark, _, err = d.readMark(true)
	return err
}

// ProveCurrent records that peers have shown a copy to be the node's latest state.
func (d *Dir) ProveCurrent() error { return d.change(d.remark) }

// Pulse shows that the directory is newer than any copy made before now. It
// costs no sync.
func (d *Dir) Pulse() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Identity().Mark.Born != 0 {
		return d.renewPulse()
	}
	f, err := d.fs.OpenReadWrite(d.join(pulseName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte("\n"), 0)
	return errors.Join(err, f.Close())
}

// renewPulse leaves the file empty, so a loss of power has no content to tear.
func (d *Dir) renewPulse() error {
	fresh := d.join(pulseName + ".tmp")
	f, err := d.fs.Create(fresh, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := f.Close(); err != nil {
		return err
	}
	return d.fs.Rename(fresh, d.join(pulseName))
}
