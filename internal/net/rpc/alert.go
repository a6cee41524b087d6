package rpc

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// refusable is the dialling end of a TLS connection. In TLS 1.3 its handshake ends before the other end has judged its
// certificate. If that end then sends an alert and closes, a write can fail before the alert is read, and hide the cause.
type refusable struct{ net.Conn }

func (r refusable) Write(p []byte) (int, error) {
	n, err := r.Conn.Write(p)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		// The connection is dead, so this does not wait. Package tls gives an alert to every later reader too.
		_, cause := io.Copy(io.Discard, r.Conn)
		if alert, is := errors.AsType[*net.OpError](cause); is && alert.Op == "remote error" {
			return n, alert
		}
	}
	return n, err
}
