package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"testing"
	"time"
)

func TestAnIntermediateThatExpiresFirstIsReported(t *testing.T) {
	authority := func(name string, expires time.Time, parent *Authority) *Authority {
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		cert := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotBefore: in(-1), NotAfter: expires,
			KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true,
		}
		if parent == nil {
			parent = &Authority{cert: cert, key: key}
		}
		return &Authority{cert: must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, cert, parent.cert, key.Public(), parent.key)))), key: key}
	}
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	root := authority("root", in(100), nil)
	middle := authority("middle", in(3), root)

	dir, key := t.TempDir(), must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	leaf := must(Identity{Role: Node, Hosts: []string{host}}.template())
	leaf.NotBefore, leaf.NotAfter = in(-1), in(50)
	write(certPath(dir, caName), encode("CERTIFICATE", root.cert.Raw))
	write(certPath(dir, Node.String()), encode("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, leaf, middle.cert, key.Public(), middle.key))), encode("CERTIFICATE", middle.cert.Raw))
	write(keyPath(dir, Node.String()), encode("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key))))
	if _, expires := must(Load(dir, Node, host)).Expires(); !expires.Equal(middle.cert.NotAfter) {
		t.Errorf("the authority is said to expire at %v, and the intermediate does at %v", expires, middle.cert.NotAfter)
	}
}
