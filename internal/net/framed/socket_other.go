//go:build !linux

package framed

import "net"

// Direct returns conn. Only on Linux does it do more.
func Direct(conn net.Conn) net.Conn { return conn }
