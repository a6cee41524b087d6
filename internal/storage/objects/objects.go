// Package objects keeps named, unchanging files in a directory or in an S3-compatible bucket.
// Both have the same layout, so ordinary tools can copy a backup from one to the other.
//
// An object is never written over, and is durable once the call that stores it has returned.
// Names have slashes between their folders. Every failure of a Store is an *fs.PathError,
// which wraps fs.ErrExist or fs.ErrNotExist where those apply.
package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

// Store is a folder of objects. It is safe for concurrent use.
type Store interface {
	// Put stores an object, which appears whole or not at all.
	Put(ctx context.Context, name string, data []byte) error
	// Create begins an object of any size. Readers may see part of it before it is committed.
	// The writer uses ctx.
	Create(ctx context.Context, name string) (Writer, error)
	// Open reads length bytes from offset, or as many of them as the object has.
	// A missing object may be reported only by the first read.
	Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// List returns the objects and folders that are directly in this folder, in order of their
	// names. A folder that does not exist is empty.
	List(ctx context.Context) ([]Entry, error)
	// NamesAfter returns the names of the first objects that follow name, in order: as many as
	// one request gives. If there may be more, it says so, and returns at least one.
	NamesAfter(ctx context.Context, name string) (names []string, more bool, err error)
	// Remove deletes an object, unless it is gone already. A name that ends in a slash is an empty folder.
	Remove(ctx context.Context, name string) error
	// Folder returns the store of a folder in this one, which need not exist.
	Folder(name string) Store
	// Path returns the path or URL of an object, for messages. The empty name is the folder itself.
	Path(name string) string
}

// Writer appends to a new object. The caller ends with Commit or Abort.
type Writer interface {
	io.Writer
	// Truncate takes back what was written after the first size bytes, unless it has been
	// uploaded. It returns the size that is left.
	Truncate(size int64) (int64, error)
	Commit() error
	// Abort removes the object, even if it has been committed, or if the context has ended.
	Abort() error
}

// Entry is one name in a folder.
type Entry struct {
	Name     string
	Folder   bool
	Modified time.Time
}

// Unfinished reports whether the entry is no object, but a file that some Put is writing, or was when it was killed.
func (e Entry) Unfinished() bool { return strings.HasPrefix(e.Name, temporaryPrefix) }

// Limits say how long to wait for storage that is slow or failing.
type Limits struct {
	// Timeout is how long a request may make no progress before it is sent again.
	Timeout time.Duration
	// MaxWait is how long a step may go on failing, or hang, before it is given up.
	MaxWait time.Duration
}

// ToEnd is a length for Store.Open that no object reaches.
const ToEnd = 1 << 62

// ErrHung means that the storage did not answer within the limits.
var ErrHung = errors.New("the storage has not answered")

// IsBucket reports whether a location names a bucket, and not a directory.
func IsBucket(location string) bool { return strings.HasPrefix(location, bucketScheme) }

// At returns the store at a location, which is s3://BUCKET/PATH or a directory. It creates nothing.
func At(location string, limits Limits) (Store, error) {
	if IsBucket(location) {
		return openBucket(location, limits)
	}
	return openDirectory(location, limits)
}

// Get returns the whole of an object.
func Get(ctx context.Context, s Store, name string) ([]byte, error) {
	r, err := s.Open(ctx, name, 0, ToEnd)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// within stops waiting for a call after limit, and leaves it running. It is for calls that cannot be
// interrupted, such as one on a file, which on a dead network mount never returns.
func within[T any](ctx context.Context, limit time.Duration, call func() (T, error)) (none T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	case <-time.After(limit):
		return none, hungFor(limit)
	}
}

func hungFor(limit time.Duration) error { return fmt.Errorf("%w for %v", ErrHung, limit) }
