package certs

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// Default lifetimes.
const (
	CALifetime = 10 * Lifetime
	Lifetime   = 365 * 24 * time.Hour
)

// backdate lets a machine whose clock is behind accept a new certificate.
const backdate = time.Hour

// These keep a certificate within what TLS libraries take in a handshake.
const maxRightsBytes, maxHostsBytes = 16 << 10, 32 << 10

var hostName = regexp.MustCompile(`^(\*\.)?[\w-]{1,63}(\.[\w-]{1,63})*$`)

// Authority signs certificates.
type Authority struct {
	dir  string
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// Identity is who a new certificate is for.
type Identity struct {
	Role Role
	// Name appears in refusals and listings. It defaults to the first host, or the role.
	Name string
	// Hosts are the names and IP addresses at which a node is dialled.
	Hosts []string
	// Grants, if there are any, are all that a client may do.
	Grants []auth.Grant
}

// CreateAuthority writes ca.crt and ca.key in dir. It replaces nothing.
func CreateAuthority(dir string, expires time.Time) (Info, error) {
	return create(dir, caName, func(key *ecdsa.PrivateKey) ([]byte, error) {
		self := &x509.Certificate{
			// The names differ, so that a bundle of two authorities is unambiguous.
			Subject:   pkix.Name{CommonName: "leasekeeper CA " + rand.Text()[:8]},
			NotBefore: time.Now().Add(-backdate), NotAfter: expires,
			KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
		}
		return x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	})
}

// OpenAuthority reads ca.crt and ca.key from dir.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := readPair(dir, caName)
	if err != nil {
		return nil, fmt.Errorf("the authority in %s: %w", dir, err)
	}
	if !pair.Leaf.IsCA || time.Now().After(pair.Leaf.NotAfter) {
		return nil, fmt.Errorf("%s has expired, or is not an authority's certificate", certPath(dir, caName))
	}
	return &Authority{dir: dir, cert: pair.Leaf, key: pair.PrivateKey}, nil
}

// Issue writes a new key and certificate in dir, and ca.crt if it is missing. It
// replaces nothing. No certificate outlasts its authority.
func (a *Authority) Issue(dir string, id Identity, expires time.Time) (Info, error) {
	template, err := id.template()
	if err != nil {
		return Info{}, err
	}
	if err := a.introduce(dir); err != nil {
		return Info{}, err
	}
	return create(dir, id.Role.String(), func(key *ecdsa.PrivateKey) ([]byte, error) { return a.sign(template, key.Public(), expires) })
}

// Renew signs each identity in dir again. It keeps their keys, so that one file
// changes for each, and no crash or reload can find a pair that does not match.
// hosts, if there are any, replace the node's.
func (a *Authority) Renew(dir string, hosts []string, expires time.Time) (renewed []Info, err error) {
	roles := rolesIn(dir)
	switch {
	case len(roles) == 0:
		return nil, errNoIdentity(dir)
	case len(hosts) > 0 && !slices.Contains(roles, Node):
		return nil, fmt.Errorf("only a node's certificate has hosts, and %s has none", dir)
	}
	if err := a.introduce(dir); err != nil {
		return nil, err
	}
	// The node's is first, so that a bad host changes nothing.
	for _, role := range slices.Backward(roles) {
		info, err := a.renew(dir, role, hosts, expires)
		if err != nil {
			return renewed, err
		}
		renewed = append(renewed, info)
	}
	return renewed, nil
}

func (a *Authority) renew(dir string, role Role, hosts []string, expires time.Time) (Info, error) {
	path := certPath(dir, role.String())
	pair, err := readPair(dir, role.String())
	if err != nil {
		return Info{}, fmt.Errorf("%s: %w", path, err)
	}
	// A file's name must not be enough to raise its role.
	if err := checkRole(path, pair.Leaf, role); err != nil {
		return Info{}, err
	}
	old := describe(path, pair.Leaf)
	if role != Node || len(hosts) == 0 {
		hosts = old.Hosts
	}
	template, err := Identity{Role: role, Name: old.Name, Hosts: hosts, Grants: old.Rights}.template()
	if err != nil {
		return Info{}, err
	}
	der, err := a.sign(template, pair.Leaf.PublicKey, expires)
	if err != nil {
		return Info{}, err
	}
	return writeCert(path, der, os.Rename)
}

// introduce makes sure that dir trusts the authority.
func (a *Authority) introduce(dir string) error {
	path := certPath(dir, caName)
	trusted, err := readCerts(path)
	if errors.Is(err, fs.ErrNotExist) {
		data, err := os.ReadFile(certPath(a.dir, caName))
		if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
		return writeFile(path, data, 0o644, os.Link)
	}
	if err == nil && !slices.ContainsFunc(trusted, a.cert.Equal) {
		return fmt.Errorf("%s is another authority's: use a new directory, or append %s to it", path, certPath(a.dir, caName))
	}
	return err
}

func (a *Authority) sign(template *x509.Certificate, key crypto.PublicKey, expires time.Time) ([]byte, error) {
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), expires
	if expires.After(a.cert.NotAfter) {
		template.NotAfter = a.cert.NotAfter
	}
	return x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
}

func (id Identity) template() (*x509.Certificate, error) {
	cert := &x509.Certificate{
		Subject:  pkix.Name{CommonName: cmp.Or(id.Name, id.Role.String()), OrganizationalUnit: []string{unitOf(id.Role)}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usagesOf(id.Role), BasicConstraintsValid: true,
	}
	for _, grant := range id.Grants {
		if id.Role != Client {
			return nil, errors.New("only a client's certificate can list rights")
		}
		cert.Subject.OrganizationalUnit, cert.URIs = []string{restrictedUnit}, append(cert.URIs, uriOf(grant))
	}
	if size := len(fmt.Sprint(cert.URIs)); size > maxRightsBytes {
		return nil, fmt.Errorf("the rights take %d bytes, and the limit is %d: use fewer and shorter prefixes", size, maxRightsBytes)
	}
	if id.Role != Node {
		return cert, nil
	}
	if len(id.Hosts) == 0 {
		return nil, errors.New("a node's certificate needs the names or addresses at which it is dialled")
	}
	if size := len(strings.Join(id.Hosts, "  ")); size > maxHostsBytes {
		return nil, fmt.Errorf("the %d hosts take %d bytes, and the limit is %d: give each node a certificate of its own, with its own names", len(id.Hosts), size, maxHostsBytes)
	}
	cert.Subject.CommonName = cmp.Or(id.Name, id.Hosts[0])
	for _, host := range id.Hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil && !ip.IsUnspecified():
			cert.IPAddresses = append(cert.IPAddresses, ip)
		case ip == nil && hostName.MatchString(host):
			cert.DNSNames = append(cert.DNSNames, host)
		default:
			return nil, fmt.Errorf("%q is not a host that can be dialled: give a DNS name or an IP address, with no port", host)
		}
	}
	return cert, nil
}

// usagesOf lets only a node be a server, which stops other roles from posing as
// one even to a client that knows nothing of roles.
func usagesOf(r Role) []x509.ExtKeyUsage {
	if r == Node {
		return []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	}
	return []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
}

// create writes a new key, and then the certificate that sign makes for it.
func create(dir, name string, sign func(*ecdsa.PrivateKey) ([]byte, error)) (Info, error) {
	for _, path := range []string{certPath(dir, name), keyPath(dir, name)} {
		if exists(path) {
			return Info{}, fmt.Errorf("%s: %w, and is never replaced: use another directory", path, fs.ErrExist)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Info{}, err
	}
	certDER, signErr := sign(key)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err = errors.Join(signErr, err, os.MkdirAll(dir, 0o700)); err != nil {
		return Info{}, err
	}
	if err := writeFile(keyPath(dir, name), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600, os.Link); err != nil {
		return Info{}, err
	}
	return writeCert(certPath(dir, name), certDER, os.Link)
}

func writeCert(path string, der []byte, publish func(from, to string) error) (Info, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return Info{}, err
	}
	return describe(path, cert), writeFile(path, pem.EncodeToMemory(&pem.Block{Type: certBlock, Bytes: der}), 0o644, publish)
}
