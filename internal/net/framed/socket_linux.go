package framed

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Direct makes a TryWriter of a TCP connection, and returns any other as it is. Client and
// Server call it, so it is needed only below a wrapper.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	s := &socket{Conn: conn, raw: raw}
	s.reading.step = func(fd uintptr) bool { return s.reading.run(syscall.SYS_READ, fd) }
	s.writing.step = func(fd uintptr) bool {
		s.writing.run(syscall.SYS_WRITE, fd)
		return true
	}
	return s
}

// socket makes its system calls without telling the scheduler, which is safe because they never
// wait. Telling it wakes its monitor thread, and on a quiet process that costs more than the call.
type socket struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing call
}

// maxCallBytes keeps a call short, since garbage collection cannot interrupt it.
const maxCallBytes = 256 << 10

// call is one direction's system call. Keeping it here spares an allocation each time.
type call struct {
	mu    sync.Mutex
	step  func(fd uintptr) (done bool)
	buf   []byte
	n     int
	errno syscall.Errno
}

// run reports whether the socket was ready.
func (c *call) run(trap, fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&c.buf[0])), uintptr(len(c.buf)))
		switch errno {
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return false
		case 0:
			c.n = int(n)
		default:
			c.errno = errno
		}
		return true
	}
}

func (c *call) do(name string, through func(func(uintptr) bool) error, p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buf, c.n, c.errno = p[:min(len(p), maxCallBytes)], 0, 0
	err := through(c.step)
	c.buf = nil
	if c.errno != 0 {
		return 0, os.NewSyscallError(name, c.errno)
	}
	return c.n, err
}

func (s *socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.reading.do("read", s.raw.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (s *socket) TryWrite(p []byte) (int, error) { return s.writing.do("write", s.raw.Write, p) }
