package hooks

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// WrapFS returns a disk that faults can stall, slow, fill or cut the power to.
func (h *Hooks) WrapFS(inner vfs.FS) vfs.FS {
	return disk{errorfs.Wrap(cachedFS{inner, &h.cache}, errorfs.InjectorFunc(h.beforeDisk)), h}
}

type disk struct {
	*errorfs.FS
	hooks *Hooks
}

func (d disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if now := d.hooks.present.Load(); now.DiskFull || now.DiskLow {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.capped(d.FS.Create(name, category))
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.capped(d.FS.OpenReadWrite(name, category, opts...))
}

func (d disk) capped(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return cappedFile{f, d.hooks}, nil
}

// cappedFile shares the disk's rate with the node's other files.
type cappedFile struct {
	vfs.File
	hooks *Hooks
}

func (f cappedFile) Write(p []byte) (int, error) {
	f.hooks.awaitWritten(len(p))
	return f.File.Write(p)
}

func (f cappedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.hooks.awaitWritten(len(p))
	return f.File.WriteAt(p, offset)
}

// awaitWritten takes as long as the disk needs for so many bytes.
func (h *Hooks) awaitWritten(bytes int) {
	for w := h.present.Load(); w.written != nil && bytes > 0; w = h.present.Load() {
		part := min(bytes, w.written.Burst())
		if wait := w.written.ReserveN(time.Now(), part).Delay(); wait > 0 {
			w.outlasts(wait)
		}
		bytes -= part
	}
}

// Remove fails for a missing file, as a real disk does and errorfs does not.
func (d disk) Remove(name string) error {
	d.hooks.awaitDisk()
	return d.Unwrap().Remove(name)
}

// awaitDisk blocks while the disk is stalled.
func (h *Hooks) awaitDisk() *weather {
	for {
		w := h.present.Load()
		if !w.DiskStalled {
			return w
		}
		<-w.over
	}
}

// beforeDisk runs before each operation, which its error replaces.
func (h *Hooks) beforeDisk(op errorfs.Op) error {
	w := h.awaitDisk()
	switch op.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		// SyncTo is not among them: it starts a write-back, and waits for nothing.
		for began := time.Now(); w.SyncDelay > 0 && !w.outlasts(w.SyncDelay-time.Since(began)); {
			w = h.awaitDisk()
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if w.DiskFull {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}

// outlasts waits for d, and reports false if the weather changes before that.
func (w *weather) outlasts(d time.Duration) bool {
	select {
	case <-w.over:
		return false
	case <-time.After(d):
		return true
	}
}
