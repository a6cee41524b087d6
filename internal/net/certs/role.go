// Package certs makes and reads the certificates of mutual TLS.
//
// A certificate directory holds ca.crt, and ROLE.crt with ROLE.key for each
// identity in it. All are PEM, so any TLS library can use them. A role is the
// subject's organizational unit, so any authority can issue one.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
)

// Role says what a certificate's holder may do. Each may do all that the ones
// before it may.
type Role int

const (
	// Nobody is a certificate that names no role, or several.
	Nobody Role = iota
	// Monitor reads metrics.
	Monitor
	// Client also reads and writes users' keys.
	Client
	// Admin also operates and inspects the cluster.
	Admin
	// Node also serves, and talks to other nodes.
	Node
)

// Roles lists those that a certificate can have.
var Roles = []Role{Monitor, Client, Admin, Node}

const caName = "ca"

func (r Role) String() string { return [...]string{"nobody", "monitor", "client", "admin", "node"}[r] }

// unit is prefixed, so that a company's authority does not grant a role by accident.
func (r Role) unit() string { return "leasekeeper-" + r.String() }

func roleOf(cert *x509.Certificate) Role {
	named := slices.DeleteFunc(slices.Clone(Roles), func(r Role) bool { return !slices.Contains(cert.Subject.OrganizationalUnit, r.unit()) })
	if len(named) != 1 {
		return Nobody
	}
	return named[0]
}

// Admit returns an error unless the other end of a verified connection has at
// least the role r.
func (r Role) Admit(conn tls.ConnectionState) error {
	if len(conn.VerifiedChains) == 0 {
		return fmt.Errorf("this needs a certificate with the role %v, and none was shown", r)
	}
	cert := conn.VerifiedChains[0][0]
	if has := roleOf(cert); has < r {
		return fmt.Errorf("this needs a certificate with the role %v, and %q has the role %v", r, cert.Subject.CommonName, has)
	}
	return nil
}

func certPath(dir, name string) string { return filepath.Join(dir, name+".crt") }
func keyPath(dir, name string) string  { return filepath.Join(dir, name+".key") }
