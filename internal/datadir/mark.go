package datadir

import (
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/disk"
)

// Two files show that a directory was put back from a copy. Both rest on the
// change time, which only the kernel sets, and which a remount keeps.
//
// The mark file is written once, and the identity records its inode and change
// time. Any tool that writes or replaces it changes one or the other.
//
// A tool such as rsync leaves alone the files that look unchanged, the mark among
// them. So a running node keeps writing the pulse file, and it never looks
// unchanged. A write sets the modification and change times together. A restore
// sets the first back, and cannot set the second.
const (
	markName  = "mark"
	pulseName = "pulse"

	// PulseEvery is how often Pulse is due. rsync compares whole seconds.
	PulseEvery = time.Second
	// pulseSlack allows for file systems that read the clock once for each time.
	pulseSlack = 10 * time.Millisecond
)

type mark struct {
	Inode   uint64 `json:"inode"`
	Changed int64  `json:"changed"`
}

// stat returns a file's mark, and how long after its modification it changed.
func (d *Dir) stat(name string) (mark, time.Duration, error) {
	info, err := d.fs.Stat(d.join(name))
	if err != nil {
		return mark{}, 0, err
	}
	sys, onDisk := info.Sys().(*syscall.Stat_t)
	if !onDisk {
		// No tool can copy a file system that is in memory.
		return mark{}, 0, nil
	}
	changed := changeTime(sys)
	return mark{Inode: sys.Ino, Changed: changed.UnixNano()}, changed.Sub(info.ModTime()), nil
}

// carries reports whether the directory is the one that want was taken from.
func (d *Dir) carries(want mark) (bool, error) {
	got, _, markErr := d.stat(markName)
	_, backdated, pulseErr := d.stat(pulseName)
	if err := errors.Join(markErr, pulseErr); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		return false, err
	}
	return got == want && backdated <= pulseSlack, nil
}

// remark makes id the identity of these very files. The caller saves it.
func (d *Dir) remark(id *Identity) (err error) {
	if err := errors.Join(d.pulse(vfs.File.Sync), disk.WriteFile(d.fs, d.join(markName), nil)); err != nil {
		return err
	}
	id.Copied = false
	id.Mark, _, err = d.stat(markName)
	return err
}

// ProveCurrent records that peers have shown a copy to be the node's latest state.
func (d *Dir) ProveCurrent() error { return d.change(d.remark) }

// Pulse shows that the directory is newer than any copy made before now. It
// costs no sync.
func (d *Dir) Pulse() error { return d.pulse(func(vfs.File) error { return nil }) }

func (d *Dir) pulse(then func(vfs.File) error) error {
	f, err := d.fs.OpenReadWrite(d.join(pulseName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte("\n"), 0)
	return errors.Join(err, then(f), f.Close())
}
