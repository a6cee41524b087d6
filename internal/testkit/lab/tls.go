package lab

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"time"

	"tallybrook.example/leasekeeper/internal/net/certs"
)

// certsDir holds a TLS lab's authority and one identity of each role. The nodes
// share theirs, since they share a host.
const certsDir = "certs"

// ensureCerts leaves a directory that has an authority as it is.
func ensureCerts(dir string) error {
	expires := time.Now().Add(certs.CALifetime)
	if _, err := certs.CreateAuthority(dir, expires); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	ca, err := certs.OpenAuthority(dir)
	if err != nil {
		return err
	}
	for _, role := range certs.Roles {
		if _, err := ca.Issue(dir, certs.Identity{Role: role, Hosts: []string{"127.0.0.1", "localhost"}}, expires); err != nil {
			return err
		}
	}
	return nil
}

// certsKey carries a node's certificate directory to dialTLS.
type certsKey struct{}

func dialTLS(ctx context.Context, network, addr string) (net.Conn, error) {
	keyring, err := certs.LoadCaller(ctx.Value(certsKey{}).(string), certs.Admin)
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: httpTimeout}, Config: keyring.Dialing()}).DialContext(ctx, network, addr)
}
