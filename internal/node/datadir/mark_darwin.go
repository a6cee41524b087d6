package datadir

import "syscall"

// kernelTimes gives no birth time, since here a program can set it.
func kernelTimes(_ string, s *syscall.Stat_t) (born, changed int64) { return 0, s.Ctimespec.Nano() }
