package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// LimitReads returns a view of fs in which at most n calls of ReadAt are in the kernel
// at once, and the rest wait. Each holds a thread for as long as the disk takes, so
// without a bound a slow disk would use up all that the process may have.
func LimitReads(fs vfs.FS, n int) vfs.FS { return &limitedFS{fs, make(chan struct{}, n)} }

type limitedFS struct {
	vfs.FS
	reading chan struct{}
}

func (l *limitedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := l.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return &limitedFile{f, l.reading}, nil
}

func (l *limitedFS) Unwrap() vfs.FS { return l.FS }

type limitedFile struct {
	vfs.File
	reading chan struct{}
}

func (f *limitedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reading <- struct{}{}
	defer func() { <-f.reading }()
	return f.File.ReadAt(p, offset)
}
