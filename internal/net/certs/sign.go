package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/wire"
)

// signedContext begins all that Sign signs. Nothing that TLS signs with the same key begins so.
const signedContext = "leasekeeper: a node's signed statement\x00"

var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519,
}

// Sign returns a signature of the statement, followed by the certificates that are needed to verify it.
func (k *Keyring) Sign(statement []byte) ([]byte, error) {
	pair := k.current.Load().pair
	signer, ok := pair.PrivateKey.(crypto.Signer)
	if !ok {
		return nil, errors.New("the key cannot sign")
	}
	hash := crypto.SHA256
	if pair.Leaf.PublicKeyAlgorithm == x509.Ed25519 {
		hash = 0 // It signs the message itself.
	}
	signature, err := crypto.SignMessage(signer, rand.Reader, append([]byte(signedContext), statement...), hash)
	if err != nil {
		return nil, err
	}
	return wire.AppendBytes(wire.AppendBytes(nil, signature), slices.Concat(pair.Certificate...)), nil
}

// Verify reports whether signed is what Sign returned for the statement, on a node whose
// certificate this keyring would accept now.
func (k *Keyring) Verify(statement, signed []byte) bool {
	r := wire.NewReader(signed)
	signature := r.Bytes()
	chain, err := x509.ParseCertificates(r.Bytes())
	if r.Err() != nil || err != nil || len(chain) == 0 {
		return false
	}
	signer := chain[0]
	verified, err := signer.Verify(x509.VerifyOptions{Roots: k.current.Load().roots, Intermediates: poolOf(chain[1:])})
	return err == nil && k.admit(Node, tls.ConnectionState{VerifiedChains: verified}) == nil &&
		signer.CheckSignature(signatureAlgorithms[signer.PublicKeyAlgorithm], append([]byte(signedContext), statement...), signature) == nil
}
