package lab

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Lab is a handle on a lab's directory. Any number of goroutines and processes may
// use one lab.
type Lab struct {
	dir    string
	formed Counts
}

// Formed returns the leases that Up waited for, which are all of them until a
// range splits. It is zero for a handle from Open.
func (l *Lab) Formed() Counts { return l.formed }

// Open returns the lab that Up made in dir.
func Open(dir string) (*Lab, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := Read(dir); err != nil {
		return nil, err
	}
	return &Lab{dir: dir}, nil
}

// Dir returns the lab's directory, as an absolute path.
func (l *Lab) Dir() string { return l.dir }

// Cluster returns the lab's present state.
func (l *Lab) Cluster() (*Cluster, error) { return Read(l.dir) }

// Binary returns the path of the lab's own copy of the program.
func (l *Lab) Binary() string { return filepath.Join(l.dir, ".bin", "leasekeeper") }

// lock waits until no other change to the lab is under way.
func (l *Lab) lock() (io.Closer, error) {
	f, err := os.OpenFile(filepath.Join(l.dir, "lab.lock"), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", f.Name(), err), f.Close())
	}
	return f, nil
}

// change runs do on the present state, with the lab locked.
func (l *Lab) change(do func(*Cluster) error) error {
	lock, err := l.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	c, err := l.Cluster()
	if err != nil {
		return err
	}
	return do(c)
}

// changeNode is change for one node.
func (l *Lab) changeNode(id NodeID, do func(*Cluster, Node) error) error {
	return l.change(func(c *Cluster) error {
		n, err := c.Node(id)
		if err != nil {
			return err
		}
		return do(c, n)
	})
}

func (l *Lab) save(c *Cluster) error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return replace(filepath.Join(l.dir, clusterFile), bytes.NewReader(append(data, '\n')), 0o644)
}

// install copies the program into the lab. "go run" deletes the original when it
// exits, and nodes must be able to start long after that.
func (l *Lab) install(binary string) error {
	src, err := os.Open(binary)
	if err != nil {
		return err
	}
	defer src.Close()
	if err := os.MkdirAll(filepath.Dir(l.Binary()), 0o755); err != nil {
		return err
	}
	// A child forked meanwhile would inherit the copy open for writing, and
	// running it would fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return replace(l.Binary(), src, 0o755)
}

// replace gives path new content, so that a reader sees all of it or none. The
// caller holds the lab's lock.
func replace(path string, content io.Reader, mode fs.FileMode) error {
	f, err := os.OpenFile(path+".new", os.O_CREATE|os.O_WRONLY|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
