package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// ReloadEvery is how often Watch reads the files.
const ReloadEvery = 2 * time.Second

// Keyring is one identity and the authorities that it trusts, as last read
// whole and valid. Handshakes use memory only, so a stalled disk delays none. It
// is safe for concurrent use.
type Keyring struct {
	dir, host string
	role      Role
	current   atomic.Pointer[loaded]
	stale     atomic.Bool
	// revoked is nil until some key is.
	revoked atomic.Pointer[map[auth.KeyID]bool]

	// Refused, if set before the keyring serves, is told of each handshake that fails although a
	// trusted authority signed the caller's certificate. It must not wait.
	Refused func(from net.Addr, cert *x509.Certificate, why error)
}

// files are the contents of ca.crt, and of a certificate and its key.
type files struct{ ca, cert, key []byte }

type loaded struct {
	files
	pair        tls.Certificate
	roots       *x509.CertPool
	authorities []*x509.Certificate
	caExpires   time.Time
}

// Load reads the identity of a role from dir. If host is set, the certificate
// must name it.
func Load(dir string, role Role, host string) (*Keyring, error) {
	k := &Keyring{dir: dir, role: role, host: host}
	if _, err := k.Reload(); err != nil {
		return nil, err
	}
	return k, nil
}

// LoadCaller reads the least identity in dir that has the role need, or failing
// that the greatest, which leaves the refusal to the node.
func LoadCaller(dir string, need Role) (*Keyring, error) {
	roles := rolesIn(dir)
	if len(roles) == 0 {
		return nil, errNoIdentity(dir)
	}
	enough, _ := slices.BinarySearch(roles, need)
	return Load(dir, roles[min(enough, len(roles)-1)], "")
}

// AdminDialing returns the Dialing of dir's admin. With no dir it returns nil,
// which means plain text.
func AdminDialing(dir string) (func() *tls.Config, error) { return CallerDialing(dir, Admin) }

// CallerDialing is AdminDialing for the identity that LoadCaller chooses. It reads the files again
// for each connection, since a backup can outlast a renewal or a change of authority.
func CallerDialing(dir string, need Role) (func() *tls.Config, error) {
	if dir == "" {
		return nil, nil
	}
	k, err := LoadCaller(dir, need)
	if err != nil {
		return nil, err
	}
	return func() *tls.Config {
		_, _ = k.Reload() // If the files cannot be used, the earlier ones still may.
		return k.Dialing()
	}, nil
}

func errNoIdentity(dir string) error {
	return fmt.Errorf("cannot find client.crt, admin.crt or node.crt in %s: 'leasekeeper cert' creates them", dir)
}

// Reload reads the files again. After an error the keyring is as it was.
func (k *Keyring) Reload() (changed bool, err error) {
	defer func() { k.stale.Store(err != nil) }()
	var f files
	if f.ca, err = os.ReadFile(certPath(k.dir, caName)); err != nil {
		return false, err
	}
	if f.cert, err = os.ReadFile(certPath(k.dir, k.role.String())); err != nil {
		return false, err
	}
	if f.key, err = os.ReadFile(keyPath(k.dir, k.role.String())); err != nil {
		return false, err
	}
	if old := k.current.Load(); old != nil && bytes.Equal(old.ca, f.ca) && bytes.Equal(old.cert, f.cert) && bytes.Equal(old.key, f.key) {
		return false, nil
	}
	next, err := k.check(f)
	if err != nil {
		return false, err
	}
	k.current.Store(next)
	return true, nil
}

// check makes the tests that a peer would, so that files which would cut this
// process off are never used.
func (k *Keyring) check(f files) (*loaded, error) {
	path := certPath(k.dir, k.role.String())
	authorities, err := parseCerts(certPath(k.dir, caName), f.ca)
	if err != nil {
		return nil, err
	}
	chain, err := parseCerts(path, f.cert)
	if err != nil {
		return nil, err
	}
	l := &loaded{files: f, authorities: authorities, roots: poolOf(authorities)}
	if l.pair, err = parsePair(f.cert, f.key); err != nil {
		return nil, fmt.Errorf("%s: %w", keyPath(k.dir, k.role.String()), err)
	}
	if err := checkRole(path, chain[0], k.role); err != nil {
		return nil, err
	}
	for _, usage := range usagesOf(k.role) {
		verified, err := chain[0].Verify(x509.VerifyOptions{DNSName: k.host, Roots: l.roots, Intermediates: poolOf(chain[1:]), KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		// A certificate that is its own authority has no other in its chain.
		issuers := verified[0][min(1, len(verified[0])-1):]
		l.caExpires = slices.MinFunc(issuers, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return l, nil
}

func checkRole(path string, cert *x509.Certificate, want Role) error {
	if role, has := hasRole(cert); role != want {
		return fmt.Errorf("%s %s, not %v (OU=%s)", path, has, want, unitOf(want))
	}
	return nil
}

func poolOf(certs []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range certs {
		pool.AddCert(cert)
	}
	return pool
}

// Watch reloads until ctx ends. It logs each change, and each problem once.
func (k *Keyring) Watch(ctx context.Context, log *slog.Logger) {
	tick := time.NewTicker(ReloadEvery)
	defer tick.Stop()
	for reported := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		changed, err := k.Reload()
		switch {
		case err != nil && !reported:
			log.Warn("cannot reload the certificates, so the old ones stay in use", "error", err)
		case err == nil && (changed || reported):
			log.Info("reloaded the certificates", "dir", k.dir, "expires", k.current.Load().pair.Leaf.NotAfter)
		}
		reported = err != nil
	}
}

// Serving returns the settings for one incoming connection, whose caller must
// have at least the given role. With Nobody, the caller need show no certificate.
func (k *Keyring) Serving(least Role) *tls.Config {
	l := k.current.Load()
	config := &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{l.pair}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: l.roots,
		// A resumed session would outlast a change of authorities.
		SessionTicketsDisabled: true,
	}
	if least == Nobody {
		config.ClientAuth = tls.VerifyClientCertIfGiven
	}
	config.VerifyConnection = func(conn tls.ConnectionState) error { return k.admit(least, conn) }
	// No later hook of a handshake is given the caller's address, which Refused needs.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		reporting := config.Clone()
		reporting.VerifyConnection = func(conn tls.ConnectionState) error {
			err := config.VerifyConnection(conn)
			if err != nil && k.Refused != nil && len(conn.VerifiedChains) > 0 {
				k.Refused(hello.Conn.RemoteAddr(), conn.VerifiedChains[0][0], err)
			}
			return err
		}
		return reporting, nil
	}
	return config
}

// Dialing returns the settings for one connection to a node.
func (k *Keyring) Dialing() *tls.Config {
	l := k.current.Load()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: l.roots,
		VerifyConnection: func(conn tls.ConnectionState) error { return k.admit(Node, conn) },
		// With Certificates, a node that trusts another authority would be shown
		// none, and its refusal would name the wrong cause.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &l.pair, nil },
	}
}

// Accepts reports whether a certificate that a handshake verified, with these chains, would
// still be accepted. No signature needs checking again.
func (k *Keyring) Accepts(chains [][]*x509.Certificate) bool {
	if len(chains) > 0 && k.Revoked(KeyOf(chains[0][0])) {
		return false
	}
	now, authorities := time.Now(), k.current.Load().authorities
	expired := func(cert *x509.Certificate) bool { return now.After(cert.NotAfter) }
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
		issued, root := chain[:len(chain)-1], chain[len(chain)-1]
		// An authority that was issued again with the same key still vouches for what it signed.
		return !slices.ContainsFunc(issued, expired) && slices.ContainsFunc(authorities, func(ca *x509.Certificate) bool {
			return !expired(ca) && bytes.Equal(ca.RawSubject, root.RawSubject) && bytes.Equal(ca.RawSubjectPublicKeyInfo, root.RawSubjectPublicKeyInfo)
		})
	})
}

// Expires returns when the certificate in use runs out, and when the first of the authorities above it does.
func (k *Keyring) Expires() (own, authority time.Time) {
	l := k.current.Load()
	return l.pair.Leaf.NotAfter, l.caExpires
}

// Stale reports whether the last reload failed.
func (k *Keyring) Stale() bool { return k.stale.Load() }

// SetRevoked makes the keyring refuse the certificates of these keys. It keeps the map.
func (k *Keyring) SetRevoked(keys map[auth.KeyID]bool) { k.revoked.Store(&keys) }

// Revoked reports whether key is among them.
func (k *Keyring) Revoked(key auth.KeyID) bool {
	revoked := k.revoked.Load()
	return revoked != nil && (*revoked)[key]
}

// Key names the key that is in use.
func (k *Keyring) Key() auth.KeyID { return KeyOf(k.current.Load().pair.Leaf) }
