package framed

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tallybrook.example/leasekeeper/internal/base/driver"
)

// errMoved ends a wait for a socket that has meanwhile been lent.
var errMoved = errors.New("the socket has been lent to a driver")

// watchedFile is a descriptor that Go's runtime watches, so that a goroutine can wait for it.
type watchedFile interface {
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
	Close() error
}

// descriptor is a socket's only file descriptor, which either Go's runtime or a driver watches.
// It implements syscall.RawConn.
//
// The runtime wakes a thread for each packet on a descriptor that it watches, whether or not a
// goroutine is waiting, and it stops only when the descriptor is closed. So a socket moves from
// one to the other by being duplicated, and loses its deadlines. Whatever has to wait moves it back.
type descriptor struct {
	// mu is held for reading during a call on the descriptor, and never during a wait.
	mu sync.RWMutex
	// file and raw are nil while the socket is lent. It is then bare, and source has it.
	file   watchedFile
	raw    syscall.RawConn
	bare   int
	source *driver.Source
	closed bool
}

// lend leaves the socket as it was if it fails, as it does when the process is out of descriptors.
func (d *descriptor) lend(to *driver.Source) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return net.ErrClosed
	}
	if d.file != nil {
		var dupErr error
		err := d.raw.Control(func(fd uintptr) { d.bare, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
		if err = errors.Join(err, dupErr); err != nil {
			return err
		}
		_ = d.file.Close() // The socket lives on in the copy.
		d.file, d.raw = nil, nil
	}
	d.source = to
	return to.Watch(d.bare)
}

// reclaim has the runtime watch the socket. It needs the lock.
func (d *descriptor) reclaim() (err error) {
	switch {
	case d.closed:
		return net.ErrClosed
	case d.file == nil:
		d.source.Release()
		file := os.NewFile(uintptr(d.bare), "socket")
		d.file, d.source = file, nil
		d.raw, err = file.SyscallConn()
	}
	return err
}

// Control must be given a function that does not wait.
func (d *descriptor) Control(f func(fd uintptr)) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	switch {
	case d.closed:
		return net.ErrClosed
	case d.file != nil:
		return d.raw.Control(f)
	}
	f(uintptr(d.bare))
	return nil
}

func (d *descriptor) Read(f func(fd uintptr) bool) error  { return d.await(syscall.RawConn.Read, f) }
func (d *descriptor) Write(f func(fd uintptr) bool) error { return d.await(syscall.RawConn.Write, f) }

func (d *descriptor) await(direction func(syscall.RawConn, func(uintptr) bool) error, f func(uintptr) bool) error {
	d.mu.Lock()
	err := d.reclaim()
	raw := d.raw
	d.mu.Unlock()
	if err != nil {
		return err
	}
	if err = direction(raw, f); err == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.closed:
		return net.ErrClosed
	case d.raw != raw:
		return errMoved
	}
	return err
}

func (d *descriptor) setDeadline(set func(watchedFile, time.Time) error, t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.reclaim(); err != nil {
		return err
	}
	return set(d.file, t)
}

func (d *descriptor) close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return net.ErrClosed
	}
	if d.closed = true; d.file != nil {
		return d.file.Close()
	}
	d.source.Release()
	return syscall.Close(d.bare)
}
