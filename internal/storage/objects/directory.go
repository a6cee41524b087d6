package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/base/disk"
)

// temporaryPrefix starts the name of a file that Put has yet to finish.
const temporaryPrefix = ".unfinished-"

// directory is a Store of files.
type directory struct {
	path   string
	limits Limits
}

func openDirectory(path string, limits Limits) (Store, error) {
	if path == "" {
		return nil, errors.New("the name of the directory is empty")
	}
	// A link such as "latest" may come to name another directory while this one is in use.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	return directory{path, limits}, nil
}

func (d directory) Path(name string) string  { return filepath.Join(d.path, name) }
func (d directory) Folder(name string) Store { return directory{d.Path(name), d.limits} }

// do runs a step on the named file, and gives it up if it hangs.
func (d directory) do(ctx context.Context, op, name string, step func() error) error {
	_, err := within(ctx, max(d.limits.Timeout, d.limits.MaxWait), func() (struct{}, error) { return struct{}{}, step() })
	if _, named := errors.AsType[*fs.PathError](err); err != nil && !named {
		return &fs.PathError{Op: op, Path: d.Path(name), Err: err}
	}
	return err
}

// Put and Create wait even if ctx ends, since the caller must know whether there is a file to remove.
func (d directory) Put(ctx context.Context, name string, data []byte) error {
	return d.do(context.WithoutCancel(ctx), "write", name, func() error { return putFile(d.Path(name), data) })
}

func putFile(path string, data []byte) error {
	dir := filepath.Dir(path)
	if err := disk.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, temporaryPrefix+"*")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = cmp.Or(err, f.Sync(), f.Close()); err == nil {
		err = publish(f.Name(), path)
	}
	_ = os.Remove(f.Name()) // It may have been renamed.
	if err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, dir)
}

// publish gives a finished file its name, unless that is taken.
func publish(temporary, path string) error {
	err := os.Link(temporary, path)
	if err == nil {
		return nil
	}
	// Some file systems have no links. On those, two writers of one name can both succeed.
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(temporary, path)
}

func (d directory) Create(ctx context.Context, name string) (Writer, error) {
	w := &fileWriter{ctx: ctx, dir: d, name: name}
	err := d.do(context.WithoutCancel(ctx), "create", name, func() (err error) {
		if err = disk.MakeDir(vfs.Default, filepath.Dir(d.Path(name))); err == nil {
			w.file, err = os.OpenFile(d.Path(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o600)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (d directory) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	r := &fileReader{ctx: ctx, dir: d, name: name}
	err := d.do(ctx, "open", name, func() (err error) {
		r.file, err = os.Open(d.Path(name))
		return err
	})
	if err != nil {
		return nil, err
	}
	r.section = io.NewSectionReader(r.file, offset, length)
	return r, nil
}

func (d directory) List(ctx context.Context) ([]Entry, error) {
	var entries []Entry
	err := d.do(ctx, "list", "", func() error {
		found, err := os.ReadDir(d.path)
		for _, e := range found {
			switch info, err := e.Info(); {
			case err == nil:
				entries = append(entries, Entry{Name: e.Name(), Folder: e.IsDir(), Modified: info.ModTime()})
			case !errors.Is(err, fs.ErrNotExist):
				return err
			}
		}
		return unlessMissing(err)
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

func (d directory) NamesAfter(ctx context.Context, name string) (_ []string, more bool, _ error) {
	var names []string
	err := d.do(ctx, "list", "", func() error {
		found, err := os.ReadDir(d.path)
		for _, e := range found {
			if !e.IsDir() && e.Name() > name {
				names = append(names, e.Name())
			}
		}
		return unlessMissing(err)
	})
	if err != nil {
		return nil, false, err
	}
	return names, false, nil
}

func (d directory) Remove(ctx context.Context, name string) error {
	return d.do(ctx, "remove", name, func() error { return unlessMissing(os.Remove(d.Path(name))) })
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

type fileReader struct {
	ctx     context.Context
	dir     directory
	name    string
	file    *os.File
	section io.Reader
	// failure is for good, since a read that was given up goes on using section and buf.
	failure error
	buf     []byte
}

func (r *fileReader) Read(p []byte) (int, error) {
	if r.failure != nil || len(p) == 0 {
		return 0, r.failure
	}
	r.failure = r.dir.do(r.ctx, "read", r.name, func() error {
		r.buf = slices.Grow(r.buf[:0], len(p))
		n, err := r.section.Read(r.buf[:len(p)])
		if r.buf = r.buf[:n]; errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if r.failure != nil || len(r.buf) == 0 {
		return 0, cmp.Or(r.failure, io.EOF)
	}
	return copy(p, r.buf), nil
}

func (r *fileReader) Close() error { return r.dir.do(r.ctx, "close", r.name, r.file.Close) }

type fileWriter struct {
	ctx  context.Context
	dir  directory
	name string
	file *os.File
}

func (w *fileWriter) Write(p []byte) (int, error) {
	kept := bytes.Clone(p) // A write that is given up goes on using its bytes.
	err := w.dir.do(w.ctx, "write", w.name, func() error {
		_, err := w.file.Write(kept)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *fileWriter) Truncate(size int64) (int64, error) {
	return size, w.dir.do(w.ctx, "truncate", w.name, func() error { return w.file.Truncate(size) })
}

func (w *fileWriter) Commit() error {
	return w.dir.do(w.ctx, "sync", w.name, func() error {
		return cmp.Or(w.file.Sync(), w.file.Close(), disk.SyncDir(vfs.Default, filepath.Dir(w.file.Name())))
	})
}

func (w *fileWriter) Abort() error {
	brief := directory{w.dir.path, Limits{Timeout: w.dir.limits.Timeout}}
	return brief.do(context.WithoutCancel(w.ctx), "remove", w.name, func() error {
		_ = w.file.Close() // Commit may have closed it.
		return unlessMissing(os.Remove(w.file.Name()))
	})
}
