package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"tallybrook.example/leasekeeper/internal/net/dial"
)

const (
	// muteAfter is several round trips between any two regions.
	muteAfter = time.Second
	// opening is HTTP/2's preface and an empty list of settings. Any server that runs answers it or hangs up.
	opening = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
)

// Presence is what a new connection finds at an address.
type Presence int

const (
	// Nobody means that the connection was refused, or never made.
	Nobody Presence = iota
	// Mute means that it was accepted and then ignored. The kernel does that for a process that is paused or starved.
	Mute
	// Awake means that something answered it or hung up, which may be a proxy or another program.
	Awake
)

// Knock tells apart the cases in which a call fails before it reaches a server.
func Knock(ctx context.Context, addr string) Presence {
	ctx, cancel := context.WithTimeout(ctx, muteAfter)
	defer cancel()
	conn, err := dial.TCP(ctx, addr)
	if err != nil {
		return Nobody
	}
	defer conn.Close()
	if err = conn.SetDeadline(time.Now().Add(muteAfter)); err == nil {
		_, err = io.WriteString(conn, opening)
	}
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return Mute
	}
	return Awake
}

// MaySpeakTLS reports whether a server at addr shows a certificate, sends an alert or takes its time. A proxy for a dead
// machine hangs up. A caller that such a server refuses may see no more than a broken connection.
func MaySpeakTLS(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, muteAfter)
	defer cancel()
	conn, err := dial.TCP(ctx, addr)
	if err != nil {
		return ctx.Err() != nil
	}
	defer conn.Close()
	// A node that cannot serve hangs up on callers that do not insist.
	if _, err := conn.Write([]byte{InsistGreeting}); err != nil {
		return false
	}
	// It trusts no authority, so the handshake ends at the server's first answer.
	err = tls.Client(conn, &tls.Config{ServerName: "localhost", RootCAs: x509.NewCertPool(), NextProtos: []string{"h2"}}).HandshakeContext(ctx)
	_, shown := errors.AsType[*tls.CertificateVerificationError](err)
	failure, failed := errors.AsType[*net.OpError](err)
	return shown || ctx.Err() != nil || failed && failure.Op == "remote error"
}
