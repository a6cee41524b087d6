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
		return audible{insecure.NewCredentials()}
	}
	return audible{renewing{credentials.NewTLS(s()), s}}
}

// renewing is gRPC's TLS, made anew for each handshake.
type renewing struct {
	credentials.TransportCredentials
	security Security
}

func (r renewing) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := credentials.NewTLS(r.security()).ClientHandshake(ctx, authority, conn)
	if err != nil {
		return nil, nil, err
	}
	return refusable{secured}, info, nil
}

func (r renewing) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(r.security()).ServerHandshake(conn)
}

func (r renewing) Clone() credentials.TransportCredentials { return r }

// Vet is told of each TLS handshake that has succeeded, and may refuse its connection. A
// tls.Config's own hooks will not do, since they run before the other end has shown that it
// has its certificate's key.
type Vet func(remote net.Addr, state tls.ConnectionState) error

// Vetted is Credentials that call vet.
func (s Security) Vetted(vet Vet) credentials.TransportCredentials {
	if s == nil {
		return s.Credentials()
	}
	return vetted{s.Credentials(), vet}
}

type vetted struct {
	credentials.TransportCredentials
	vet Vet
}

func (v vetted) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return v.check(v.TransportCredentials.ClientHandshake(ctx, authority, conn))
}

func (v vetted) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return v.check(v.TransportCredentials.ServerHandshake(conn))
}

func (v vetted) check(conn net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	if err := v.vet(conn.RemoteAddr(), info.(credentials.TLSInfo).State); err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, info, nil
}

func (v vetted) Clone() credentials.TransportCredentials { return v }
