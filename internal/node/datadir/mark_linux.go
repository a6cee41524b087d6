package datadir

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// kernelTimes returns zero for a birth time that the file system does not keep.
func kernelTimes(path string, s *syscall.Stat_t) (born, changed int64) {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &x) == nil && x.Mask&unix.STATX_BTIME != 0 {
		born = x.Btime.Sec*1e9 + int64(x.Btime.Nsec)
	}
	return born, s.Ctim.Nano()
}
