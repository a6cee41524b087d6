package meter

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Kernel returns what the kernel has counted for conn. That is nothing unless conn is a TCP socket, and open.
func Kernel(conn net.Conn) (counts Counts) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return counts
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return counts
	}
	_ = raw.Control(func(fd uintptr) { // It fails only once conn is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts = Counts{
				Acknowledged: int64(info.Bytes_acked), Packets: int64(info.Data_segs_out),
				Lost: int64(info.Total_retrans) - int64(info.Dsack_dups),
			}
		}
	})
	return counts
}
