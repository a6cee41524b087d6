package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Observe returns a view of fs that calls onSync at the start of every Sync,
// SyncData and SyncTo of a file or directory.
// It runs on the caller's goroutine.
func Observe(fs vfs.FS, onSync func()) vfs.FS { return &observedFS{fs, onSync} }

type observedFS struct {
	vfs.FS
	onSync func()
}

func (o *observedFS) observe(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &observedFile{f, o.onSync}, nil
}

func (o *observedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return o.observe(o.FS.Create(name, category))
}

func (o *observedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return o.observe(o.FS.Open(name, opts...))
}

func (o *observedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return o.observe(o.FS.OpenReadWrite(name, category, opts...))
}

func (o *observedFS) OpenDir(name string) (vfs.File, error) { return o.observe(o.FS.OpenDir(name)) }

func (o *observedFS) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return o.observe(o.FS.ReuseForWrite(oldname, newname, category))
}

func (o *observedFS) Unwrap() vfs.FS { return o.FS }

type observedFile struct {
	vfs.File
	onSync func()
}

func (f *observedFile) Sync() error {
	f.onSync()
	return f.File.Sync()
}

func (f *observedFile) SyncData() error {
	f.onSync()
	return f.File.SyncData()
}

func (f *observedFile) SyncTo(length int64) (fullSync bool, err error) {
	f.onSync()
	return f.File.SyncTo(length)
}
