// Package certs makes and reads the certificates of mutual TLS.
//
// A certificate directory holds ca.crt, and ROLE.crt with ROLE.key for each
// identity in it. All are PEM, so any TLS library can use them. A role is the
// subject's organizational unit, so any authority can issue one.
package certs

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// Role says what a certificate's holder may do.
type Role = auth.Role

// These are the roles of package auth.
const (
	Nobody  = auth.Nobody
	Monitor = auth.Monitor
	Client  = auth.Client
	Admin   = auth.Admin
	Node    = auth.Node
)

// Roles lists those that a certificate can have.
var Roles = []Role{Monitor, Client, Admin, Node}

const caName = "ca"

// unitOf is prefixed, so that a company's authority does not grant a role by accident.
func unitOf(r Role) string { return "leasekeeper-" + r.String() }

// restrictedUnit is that of a client that has only the rights which its certificate lists.
// Release 0.2 knows nothing of rights, and finds no role in this unit, so it refuses the client.
const restrictedUnit = "leasekeeper-restricted"

// rightScheme is that of the URIs, among a certificate's alternative names, that list its
// rights. Each is leasekeeper:RIGHT:PREFIX, with the prefix percent-encoded.
const rightScheme = "leasekeeper"

func uriOf(g auth.Grant) *url.URL {
	return &url.URL{Scheme: rightScheme, Opaque: string(g.Right) + ":" + strings.ReplaceAll(url.PathEscape(g.Prefix), "%2F", "/")}
}

func grantsOf(cert *x509.Certificate) (grants []auth.Grant, _ error) {
	for _, uri := range cert.URIs {
		if uri.Scheme != rightScheme {
			continue
		}
		right, encoded, found := strings.Cut(uri.Opaque, ":")
		prefix, err := url.PathUnescape(encoded)
		// A bare '?' or '#' would end the prefix early, and so grant more than was meant.
		if !found || err != nil || !slices.Contains(auth.AllRights, auth.Right(right)) || uri.String() != rightScheme+":"+uri.Opaque ||
			bytes.Contains(cert.RawTBSCertificate, asURIName(uri.String()+"#")) {
			return nil, fmt.Errorf("%q is not a right: the form is %s:RIGHT:PREFIX, with one of %v and the prefix percent-encoded", uri, rightScheme, auth.AllRights)
		}
		grant, err := auth.ParseGrant(auth.Right(right), prefix)
		if err != nil {
			grant = auth.Grant{Right: auth.Right(right), Prefix: prefix} // It covers no account, but the certificate's other rights hold.
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

// asURIName returns a URI as a certificate stores it. That is the only place to find a '#'
// at its very end, which parsing drops.
func asURIName(uri string) []byte {
	const uriTag = 6                                                                                          // RFC 5280's uniformResourceIdentifier
	name, _ := asn1.Marshal(asn1.RawValue{Class: asn1.ClassContextSpecific, Tag: uriTag, Bytes: []byte(uri)}) // A raw value always encodes.
	return name
}

// KeyOf names a certificate's key, which stays the same when the certificate is renewed.
func KeyOf(cert *x509.Certificate) auth.KeyID { return sha256.Sum256(cert.RawSubjectPublicKeyInfo) }

// Holder returns who a certificate is for, and what they may do. If it cannot be used, the
// role is Nobody and the error says why.
func Holder(cert *x509.Certificate) (auth.Caller, error) {
	holder := auth.Caller{Name: cert.Subject.CommonName, Key: KeyOf(cert)}
	units := cert.Subject.OrganizationalUnit
	named := slices.DeleteFunc(slices.Clone(Roles), func(r Role) bool { return !slices.Contains(units, unitOf(r)) })
	restricted := slices.Contains(units, restrictedUnit)
	if restricted {
		named = append(named, Client)
	}
	grants, err := grantsOf(cert)
	switch {
	case err != nil:
		return holder, err
	case len(named) != 1:
		return holder, fmt.Errorf("its OU names %d roles", len(named))
	case restricted && len(grants) == 0:
		return holder, fmt.Errorf("its OU is %s, and it lists no rights", restrictedUnit)
	case restricted:
		holder.Rights = auth.NewRights(grants)
	case len(grants) > 0:
		return holder, fmt.Errorf("it lists rights, so its OU must be %s", restrictedUnit)
	}
	holder.Role = named[0]
	return holder, nil
}

// hasRole words the role of a certificate, with the reason if it has none.
func hasRole(cert *x509.Certificate) (Role, string) {
	holder, err := Holder(cert)
	if err != nil {
		return Nobody, fmt.Sprintf("has the role %v (%v)", Nobody, err)
	}
	return holder.Role, fmt.Sprintf("has the role %v", holder.Role)
}

// admit returns an error unless the other end of a verified connection has at least the given
// role, and a key that has not been revoked.
func (k *Keyring) admit(least Role, conn tls.ConnectionState) error {
	if len(conn.VerifiedChains) == 0 {
		if least == Nobody {
			return nil
		}
		return fmt.Errorf("this needs a certificate with the role %v, and none was shown", least)
	}
	cert := conn.VerifiedChains[0][0]
	if role, has := hasRole(cert); role < least {
		return fmt.Errorf("this needs a certificate with the role %v, and %q %s", least, cert.Subject.CommonName, has)
	}
	if k.Revoked(KeyOf(cert)) {
		return fmt.Errorf("the certificate of %q has been revoked", cert.Subject.CommonName)
	}
	return nil
}

func certPath(dir, name string) string { return filepath.Join(dir, name+".crt") }
func keyPath(dir, name string) string  { return filepath.Join(dir, name+".key") }
