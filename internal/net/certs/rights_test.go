package certs

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func FuzzRightsSurviveIssuingAndRenewing(f *testing.F) {
	for _, prefix := range []string{"", "east/{00000042}", "/a b?c#d%41:e+", "//host", "\x00\xff\n", "é,"} {
		f.Add(prefix)
	}
	f.Fuzz(func(t *testing.T, prefix string) {
		ca, dir := newAuthority(t), t.TempDir()
		grants := []auth.Grant{{Right: auth.Read, Prefix: prefix[:min(len(prefix), 4096)]}, {Right: auth.LedgerWrite, Prefix: "west/"}}
		must(ca.Issue(dir, Identity{Role: Client, Grants: grants}, in(1)))
		must(ca.Renew(dir, nil, in(2)))
		cert := must(Load(dir, Client, "")).current.Load().pair.Leaf
		if got := must(Holder(cert)).Rights.Grants(); !slices.Equal(got, grants) {
			t.Errorf("the certificate grants %q, not %q", got, grants)
		}
		if slices.Contains(cert.Subject.OrganizationalUnit, "leasekeeper-client") {
			t.Error("release 0.2 would take it for an unrestricted client's")
		}
	})
}

func TestAnotherIssuersCertificateIsUsedOnlyIfItsRightsAreClear(t *testing.T) {
	ca := newAuthority(t)
	for _, c := range []struct{ units, uri, problem string }{
		{"leasekeeper-restricted", "leasekeeper:read:east/", ""},
		{"leasekeeper-client", "spiffe://example.test/app", ""},
		{"leasekeeper-restricted", "spiffe://example.test/app", "lists no rights"},
		{"leasekeeper-client", "leasekeeper:read:east/", "OU must be leasekeeper-restricted"},
		{"leasekeeper-admin", "LeaseKeeper:read:east/", "OU must be leasekeeper-restricted"},
		{"leasekeeper-client leasekeeper-restricted", "leasekeeper:read:east/", "names 2 roles"},
		{"leasekeeper-restricted", "leasekeeper:delete:east/", "not a right"},
		{"leasekeeper-restricted", "leasekeeper:read", "not a right"},
		{"leasekeeper-restricted", "leasekeeper://read/east/", "not a right"},
		{"leasekeeper-restricted", "leasekeeper:read:east?1", "not a right"},
		{"leasekeeper-restricted", "leasekeeper:read:east?", "not a right"},
		{"leasekeeper-restricted", "leasekeeper:read:east#1", "not a right"},
		{"leasekeeper-restricted", "leasekeeper:read:east#", "not a right"},
		{"leasekeeper-restricted", "leasekeeper:read:100%", "not a right"},
	} {
		names := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: must(asn1.Marshal([]asn1.RawValue{{FullBytes: asURIName(c.uri)}}))}
		template := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: strings.Fields(c.units)}, ExtraExtensions: []pkix.Extension{names}}
		holder, err := Holder(must(x509.ParseCertificate(must(ca.sign(template, ca.cert.PublicKey, in(1))))))
		if expect(t, err, c.problem); (holder.Role == Nobody) != (c.problem != "") {
			t.Errorf("%s with %s has the role %v", c.units, c.uri, holder.Role)
		}
	}
}

func TestCertificateFilesAsPeopleSaveThem(t *testing.T) {
	ca := newAuthority(t)
	k := issue(t, ca, Client)
	paths := []string{certPath(k.dir, caName), certPath(k.dir, "client"), keyPath(k.dir, "client")}
	var whole []string
	for _, path := range paths {
		whole = append(whole, string(must(os.ReadFile(path))))
	}
	for name, save := range map[string]func(string) string{
		"with the key after it":  func(s string) string { return s + whole[2] },
		"with the key before it": func(s string) string { return whole[2] + s },
		"joined with no newline": func(s string) string { return strings.TrimSpace(s) + whole[0] },
		"between comments":       func(s string) string { return "Bag Attributes\n# ours\n" + s + "# renew in May" },
		"with CRLF and a BOM":    func(s string) string { return "\ufeff" + strings.ReplaceAll(s, "\n", "\r\n") },
		"indented, as in YAML":   func(s string) string { return "    " + strings.ReplaceAll(s, "\n", " \n    ") },
		"redirected by PowerShell": func(s string) string {
			return must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(s))
		},
	} {
		for i, path := range paths {
			write(path, []byte(save(whole[i])))
		}
		if _, err := Load(k.dir, Client, ""); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if cert, err := ParseIdentity("file", []byte(save(whole[1]))); err != nil || KeyOf(cert) != k.Key() {
			t.Errorf("%s, to be revoked: %v", name, err)
		} else if _, err := ca.Renew(k.dir, nil, in(2)); err != nil {
			t.Errorf("%s, to be renewed: %v", name, err)
		}
	}
}

func TestABundleThatIsCutAnywhereNeverLosesPartOfAnAuthoritySilently(t *testing.T) {
	first, second := must(os.ReadFile(certPath(newAuthority(t).dir, caName))), must(os.ReadFile(certPath(newAuthority(t).dir, caName)))
	for n := 1; n < len(bytes.TrimSpace(second)); n++ {
		if _, err := parseCerts("ca.crt", slices.Concat(first, second[:n])); err == nil {
			t.Fatalf("a bundle that ends in %q was taken", second[:n])
		}
	}
}

func TestARevokedKeyIsRefusedWithEveryCertificateThatHasIt(t *testing.T) {
	ca := newAuthority(t)
	node, app := issue(t, ca, Node), issue(t, ca, Client)
	node.SetRevoked(map[auth.KeyID]bool{app.Key(): true})
	must(ca.Renew(app.dir, nil, in(2)))
	must(app.Reload())
	expect(t, handshake(app.Dialing(), node.Serving(Client)), "has been revoked")
	expect(t, handshake(app.Dialing(), node.Serving(Nobody)), "has been revoked")
	expect(t, handshake(issue(t, ca, Client).Dialing(), node.Serving(Client)), "")
}

func TestOnlyATrustedNodesSignatureVerifies(t *testing.T) {
	ca, statement := newAuthority(t), []byte("statement")
	node, peer := issue(t, ca, Node), issue(t, ca, Node)
	signed := must(peer.Sign(statement))
	if !node.Verify(statement, signed) || node.Verify([]byte("another"), signed) {
		t.Error("a peer's signature must verify for its own statement, and only for that")
	}
	node.SetRevoked(map[auth.KeyID]bool{peer.Key(): true})
	for name, signer := range map[string]*Keyring{
		"an admin": issue(t, ca, Admin), "a client": issue(t, ca, Client), "another authority's node": issue(t, newAuthority(t), Node), "a revoked node": peer,
	} {
		if node.Verify(statement, must(signer.Sign(statement))) {
			t.Errorf("the signature of %s verifies", name)
		}
	}
}

func FuzzForeignBytesAreNeitherASignatureNorAnEmptyListOfCertificates(f *testing.F) {
	dir := f.TempDir()
	must(CreateAuthority(dir, in(2)))
	must(must(OpenAuthority(dir)).Issue(dir, Identity{Role: Node, Hosts: []string{host}}, in(1)))
	node := must(Load(dir, Node, ""))
	f.Add(must(node.Sign([]byte("another"))))
	f.Add(must(os.ReadFile(certPath(dir, caName))))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if certs, err := parseCerts("file", data); err == nil && len(certs) == 0 || node.Verify([]byte("statement"), data) {
			t.Error("they were taken")
		}
	})
}

func TestAClientsCertificateThatIsMarkedAsAnAuthoritysCanBeRevoked(t *testing.T) {
	ca := newAuthority(t)
	template := must(Identity{Role: Client}.template())
	template.IsCA = true
	file := pem.EncodeToMemory(&pem.Block{Type: certBlock, Bytes: must(ca.sign(template, ca.cert.PublicKey, in(1)))})
	_, err := ParseIdentity("client.crt", file)
	expect(t, err, "")
}

func TestOnlyNodesRefuseANodesRevokedKey(t *testing.T) {
	ca := newAuthority(t)
	node, leaked, app := issue(t, ca, Node), issue(t, ca, Node), issue(t, ca, Client)
	node.SetRevoked(map[auth.KeyID]bool{leaked.Key(): true})
	expect(t, handshake(app.Dialing(), node.Serving(Client)), "")
	if handshake(node.Dialing(), leaked.Serving(Node)) == nil {
		t.Error("a node that knows of the revocation accepts that server")
	}
	var bug error
	if handshake(app.Dialing(), leaked.Serving(Client)) == nil {
		bug = errors.New("the client accepts a server whose key has been revoked")
	}
	known.Limit(t, "clients-know-no-revocations", bug)
}
