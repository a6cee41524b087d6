package rpc

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// Security returns the TLS settings of the next connection, so that renewed
// certificates apply without a restart. Nil means plain text.
type Security func() *tls.Config

// Config returns nil for plain text.
func (s Security) Config() *tls.Config {
	if s == nil {
		return nil
	}
	return s()
}

// Credentials are for either end of a connection.
func (s Security) Credentials() credentials.TransportCredentials {
	if s == nil {
		return insecure.NewCredentials()
	}
	return renewing{credentials.NewTLS(s()), s}
}

// renewing is gRPC's TLS, made anew for each handshake.
type renewing struct {
	credentials.TransportCredentials
	security Security
}

func (r renewing) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(r.security()).ClientHandshake(ctx, authority, conn)
}

func (r renewing) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(r.security()).ServerHandshake(conn)
}

func (r renewing) Clone() credentials.TransportCredentials { return r }
