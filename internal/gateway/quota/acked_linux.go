package quota

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func socketOf(conn net.Conn) socket {
	return func() (acked int64, full bool) {
		tcp, ok := conn.(syscall.Conn)
		if !ok {
			return 0, false
		}
		raw, err := tcp.SyscallConn()
		if err != nil {
			return 0, false
		}
		_ = raw.Control(func(fd uintptr) { // Nothing is known of a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				// A full buffer drops segments now and then, which count as unacknowledged until they are sent again.
				acked, full = int64(info.Bytes_acked), info.Notsent_bytes > 0 || info.Unacked > 0
			}
		})
		return acked, full
	}
}
