//go:build !linux

package meter

import "net"

func acknowledgements(net.Conn) func() int64 { return nil }
