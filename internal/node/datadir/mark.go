package datadir

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// Three files show that a directory was put back from a copy. All rest on times that
// only the kernel sets, and that a remount keeps.
//
// The mark file is written once, and the identity records which file it is. A copy
// to a new place makes another file.
//
// A copy over the old files may leave the mark alone, or write into it. So a running
// node keeps making a new pulse file, which says which file it is, and differs from the
// last in content and size. A restore cannot pass it over, and puts its content in
// another file than the one that it names.
//
// A loss of power can empty the pulse, and a copy from then has an empty one. But each start
// makes a new identity file, which is synced, and says which file it is too.
//
// A file system that keeps no birth times is judged by change times instead. A change
// of owner or mode moves those too, so there it looks like a copy.
const markName = "mark"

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

// fileID is how a file's content names that file.
type fileID struct {
	Inode uint64 `json:"inode"`
	Born  int64  `json:"born"`
}

func (i inode) id() fileID { return fileID{i.number, i.born} }

// allows reports false if f names another file than the given one.
func (f fileID) allows(file inode) bool {
	return f == fileID{} || f.Inode == file.number && (f.Born == 0 || f.Born == file.born)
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
	// A restore that keeps times shows even if the pulse's content was lost with the power.
	m, backdated := mark{Inode: file.number, Changed: file.changed}, time.Duration(pulse.changed-pulse.modified).Abs()
	if byBirth && file.born != 0 {
		m, backdated = mark{Inode: file.number, Born: file.born, DirBorn: dir.born, Modified: file.modified}, time.Duration(pulse.born-pulse.modified)
	}
	return m, backdated <= pulseSlack && d.readPulse(pulseName).File.allows(pulse), errors.Join(fileErr, pulseErr, dirErr)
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

// outdateChangeTime follows the saving of a mark that rests on births. An identity of format 1
// names the mark's change time, and must no longer match if a restore puts it back.
func (d *Dir) outdateChangeTime() error {
	if id := d.Identity(); id.Copied || id.Mark.Born == 0 {
		return nil
	}
	err := os.Chtimes(d.join(markName), time.Now(), time.Time{})
	if errors.Is(err, fs.ErrPermission) {
		return nil // The change of owner has moved it already.
	}
	return err
}

// ProveCurrent records that peers have shown a copy to be the node's latest state.
func (d *Dir) ProveCurrent() error { return d.change(d.remark) }
