package marker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// DirVariable is the environment variable in which systemd names a service's directories in tmpfs.
const DirVariable = "RUNTIME_DIRECTORY"

// Dirs returns where this machine keeps markers, the best first.
func Dirs() []string {
	const shared = "/dev/shm"
	if first, _, _ := strings.Cut(os.Getenv(DirVariable), ":"); first != "" {
		return []string{first, shared}
	}
	return []string{shared}
}

// file is a locked marker file, mapped into memory.
type file struct {
	*os.File
	// mu keeps the mapping from being used once it is gone.
	mu     sync.Mutex
	mapped []byte
}

// openFile opens a node's marker in the first of dirs that lets it, and creates it if need be.
func openFile(dirs []string, cluster string, node ranges.NodeID) (*file, error) {
	failures := []error{errors.New("no directory can hold the marker")}
	for _, dir := range dirs {
		path := filepath.Join(dir, fmt.Sprintf("leasekeeper-%s-%d", url.PathEscape(cluster), node))
		opened, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		f := &file{File: opened}
		if err := f.claim(); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), opened.Close())
		}
		return f, nil
	}
	return nil, errors.Join(failures...)
}

// claim checks, locks and maps the file.
func (f *file) claim() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	// Anybody may create a file in /dev/shm, and a forged marker could vouch for an old disk.
	if !private(info) {
		return errors.New("it is not a plain file that only this user can write: delete it")
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another process on this machine may be running as the same node: %w", err)
	}
	// The page is allocated here, where a full tmpfs is an error. In the mapping it would be a signal.
	size := binary.Size(record{})
	if info.Size() < int64(size) {
		if err := f.write(record{}); err != nil {
			return err
		}
	}
	f.mapped, err = syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return err
}

func private(info fs.FileInfo) bool {
	stat, known := info.Sys().(*syscall.Stat_t)
	return known && info.Mode().IsRegular() && info.Mode()&0o022 == 0 && int(stat.Uid) == os.Geteuid() && stat.Nlink == 1
}

func (f *file) read() (r record) {
	_, _ = binary.Decode(f.mapped, binary.NativeEndian, &r) // The mapping has the record's size.
	return r
}

// write is one system call within one page, so the process cannot die halfway through it.
func (f *file) write(r record) error {
	data, _ := binary.Append(nil, binary.NativeEndian, r) // Its size is fixed.
	_, err := f.WriteAt(data, 0)
	return err
}

// changeWord changes eight bytes. For the same reason, change must do so with one instruction.
func (f *file) changeWord(word int, change func(*uint64)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mapped != nil {
		change((*uint64)(unsafe.Pointer(&f.mapped[8*word])))
	}
}

func (f *file) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	mapped := f.mapped
	f.mapped = nil
	// A child that is being forked shares the lock until it execs, unless it is released outright.
	return errors.Join(syscall.Munmap(mapped), syscall.Flock(int(f.Fd()), syscall.LOCK_UN), f.Close())
}
