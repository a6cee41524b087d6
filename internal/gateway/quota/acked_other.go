//go:build !linux

package quota

import "net"

// socketOf knows nothing except on Linux.
func socketOf(net.Conn) socket { return func() (int64, bool) { return 0, false } }
