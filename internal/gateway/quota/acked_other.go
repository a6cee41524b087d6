//go:build !linux

package quota

import "net"

// acknowledged knows nothing except on Linux.
func acknowledged(net.Conn) (bytes int64, known bool) { return 0, false }
