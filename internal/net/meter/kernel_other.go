//go:build !linux

package meter

import "net"

// Kernel returns nothing, since only Linux's counts are read.
func Kernel(net.Conn) Counts { return Counts{} }
