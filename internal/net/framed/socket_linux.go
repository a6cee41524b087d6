package framed

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/driver"
)

// Direct makes a TryWriter and a Lender of a TCP connection, and returns any other as it is. Client
// and Server call it, so it is needed only below a wrapper, or by whoever keeps the connection
// in order to close it: once the result has been lent, conn itself no longer has the socket.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), descriptor: descriptor{file: tcp, raw: raw}}
	// These calls go straight to the socket, whereas read and write first pass the checks for a file.
	s.reading.prepare("read", unix.SYS_RECVFROM)
	s.writing.prepare("write", unix.SYS_SENDTO)
	return s
}

// socket makes its system calls without telling the scheduler, which is safe because they never
// wait. Telling it wakes its monitor thread, and on a quiet process that costs more than the call.
type socket struct {
	local, remote    net.Addr
	descriptor       descriptor
	reading, writing call
	// lent means that Read must not wait, and readable that it may then find something.
	lent, readable atomic.Bool
}

// maxCallBytes keeps a call short, since garbage collection cannot interrupt it.
const maxCallBytes = 256 << 10

// call is one direction's system call. Keeping it here spares an allocation each time.
type call struct {
	name string
	trap uintptr
	// step and once are the method run, in the forms that a syscall.RawConn takes.
	step func(fd uintptr) (done bool)
	once func(fd uintptr)

	mu    sync.Mutex
	buf   []byte
	n     int
	errno syscall.Errno
}

func (c *call) prepare(name string, trap uintptr) {
	c.name, c.trap, c.step, c.once = name, trap, c.run, func(fd uintptr) { c.run(fd) }
}

// run reports whether the socket was ready.
func (c *call) run(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall6(c.trap, fd, uintptr(unsafe.Pointer(&c.buf[0])), uintptr(len(c.buf)), 0, 0, 0)
		if errno != syscall.EINTR {
			c.n, c.errno = int(n), errno
			return errno != syscall.EAGAIN
		}
	}
}

// do makes the call once the socket is ready. Unless waits is set, it returns ErrDry if that is not now.
func (c *call) do(on *descriptor, p []byte, waits bool) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buf = p[:min(len(p), maxCallBytes)]
	var err error
	switch {
	case !waits:
		err = on.Control(c.once)
	case c.trap == unix.SYS_RECVFROM:
		err = on.Read(c.step)
	default:
		err = on.Write(c.step)
	}
	switch c.buf = nil; {
	case err != nil:
		return 0, err
	case c.errno == syscall.EAGAIN:
		return 0, ErrDry
	case c.errno != 0:
		return 0, os.NewSyscallError(c.name, c.errno)
	}
	return c.n, nil
}

func (s *socket) Read(p []byte) (int, error) {
	for {
		lent := s.lent.Load()
		if lent && !s.readable.Swap(false) {
			return 0, ErrDry
		}
		n, err := s.reading.do(&s.descriptor, p, !lent)
		switch {
		case errors.Is(err, errMoved):
			continue
		case n == min(len(p), maxCallBytes):
			s.readable.Store(true) // After a shorter read, another would find nothing.
		case n == 0 && err == nil:
			return 0, io.EOF
		}
		return n, err
	}
}

func (s *socket) TryWrite(p []byte) (int, error) {
	n, err := s.writing.do(&s.descriptor, p, false)
	if errors.Is(err, ErrDry) {
		return 0, nil
	}
	return n, err
}

// Write takes the socket back from a driver only if it has to wait for room.
func (s *socket) Write(p []byte) (written int, err error) {
	for waits := false; written < len(p); {
		n, err := s.writing.do(&s.descriptor, p[written:], waits)
		if waits = errors.Is(err, ErrDry) || errors.Is(err, errMoved); err != nil && !waits {
			return written, err
		}
		written += n
	}
	return written, nil
}

func (s *socket) Lend(to *driver.Source) error {
	s.lent.Store(true)
	return s.descriptor.lend(to)
}

func (s *socket) Reclaim() { s.lent.Store(false) }

func (s *socket) Poll(now clock.Mono, arrived bool) clock.Mono {
	if arrived {
		s.readable.Store(true)
	}
	if s.readable.Load() {
		return now
	}
	return clock.Never
}

func (s *socket) LocalAddr() net.Addr                   { return s.local }
func (s *socket) RemoteAddr() net.Addr                  { return s.remote }
func (s *socket) SyscallConn() (syscall.RawConn, error) { return &s.descriptor, nil }
func (s *socket) Close() error                          { return s.descriptor.close() }

func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *socket) SetReadDeadline(t time.Time) error {
	return s.descriptor.setDeadline(watchedFile.SetReadDeadline, t)
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	return s.descriptor.setDeadline(watchedFile.SetWriteDeadline, t)
}
