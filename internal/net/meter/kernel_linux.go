package meter

import (
	"net"

	"golang.org/x/sys/unix"
)

// acknowledgements returns a count of the bytes that conn's other end acknowledges from now
// on, or nil. The count is not above zero once conn is closed.
func acknowledgements(conn net.Conn) func() int64 {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	total := func() (n int64) {
		_ = raw.Control(func(fd uintptr) { // It fails only once conn is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				n = int64(info.Bytes_acked)
			}
		})
		return n
	}
	// A kernel that keeps the count has already counted the SYN.
	before := total()
	if before == 0 {
		return nil
	}
	return func() int64 { return total() - before }
}
