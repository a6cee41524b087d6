package certs

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

const host = "n1.test"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func in(days int) time.Time { return time.Now().AddDate(0, 0, days).Truncate(time.Second) }

func newAuthority(t *testing.T) *Authority {
	dir := t.TempDir()
	must(CreateAuthority(dir, in(100)))
	return must(OpenAuthority(dir))
}

func issue(t *testing.T, ca *Authority, role Role) *Keyring {
	dir := t.TempDir()
	must(ca.Issue(dir, Identity{Role: role, Hosts: []string{host}}, in(1)))
	return must(Load(dir, role, ""))
}

func write(path string, data ...[]byte) { must(0, os.WriteFile(path, bytes.Join(data, nil), 0o600)) }

// handshake returns the errors of both ends.
func handshake(dialing, serving *tls.Config) error {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", serving))
	defer listener.Close()
	served := make(chan error)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		served <- conn.(*tls.Conn).Handshake()
	}()
	dialing.ServerName = host
	conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), dialing)
	defer conn.Close()
	return errors.Join(conn.Handshake(), <-served)
}

func TestHandshakes(t *testing.T) {
	ca := newAuthority(t)
	node, admin, client, foreign := issue(t, ca, Node), issue(t, ca, Admin), issue(t, ca, Client), issue(t, newAuthority(t), Node)
	trusting := func(config *tls.Config) *tls.Config {
		config.RootCAs = node.Dialing().RootCAs
		return config
	}
	later := node.Serving(Client)
	later.Time = func() time.Time { return in(2) }
	// Another issuer's tooling may let every certificate serve.
	loose := must(Identity{Role: Node, Hosts: []string{host}}.template())
	loose.Subject.OrganizationalUnit = []string{unitOf(Client)}
	impostor := client.Serving(Client)
	impostor.Certificates[0].Certificate = [][]byte{must(ca.sign(loose, impostor.Certificates[0].Leaf.PublicKey, in(1)))}

	for name, c := range map[string]struct {
		dialing, serving *tls.Config
		want             string
	}{
		"a client calls":             {client.Dialing(), node.Serving(Client), ""},
		"a node links":               {node.Dialing(), node.Serving(Node), ""},
		"a client links":             {client.Dialing(), node.Serving(Node), "has the role client"},
		"an admin links":             {admin.Dialing(), node.Serving(Node), "has the role admin"},
		"no certificate":             {trusting(new(tls.Config)), node.Serving(Client), "didn't provide a certificate"},
		"another authority's caller": {trusting(foreign.Dialing()), node.Serving(Client), "unknown authority"},
		"another authority's node":   {client.Dialing(), foreign.Serving(Client), "unknown authority"},
		"an expired caller":          {client.Dialing(), later, "expired"},
		"a client serves":            {node.Dialing(), client.Serving(Client), "not valid for any names"},
		"a client with hosts serves": {node.Dialing(), impostor, "has the role client"},
	} {
		t.Run(name, func(t *testing.T) { expect(t, handshake(c.dialing, c.serving), c.want) })
	}
}

func TestBadFilesLeaveTheOldOnesInUse(t *testing.T) {
	ca := newAuthority(t)
	client, other := issue(t, ca, Client), issue(t, ca, Node).current.Load()
	foreign := issue(t, newAuthority(t), Node).current.Load()
	for want, spoil := range map[string]func(dir string, was files){
		"node.crt is cut short": func(dir string, was files) { write(certPath(dir, "node"), was.cert[:200]) },
		"ca.crt is cut short":   func(dir string, was files) { write(certPath(dir, "ca"), was.ca, foreign.ca[:200]) },
		"does not match":        func(dir string, _ files) { write(keyPath(dir, "node"), other.key) },
		"no such file":          func(dir string, _ files) { must(0, os.Remove(keyPath(dir, "node"))) },
		"unknown authority":     func(dir string, _ files) { write(certPath(dir, "ca"), foreign.ca) },
		"expired":               func(dir string, _ files) { must(ca.Renew(dir, nil, time.Now().Add(-time.Minute))) },
		"not " + host:           func(dir string, _ files) { must(ca.Renew(dir, []string{"n2.test"}, in(1))) },
		"has the role client": func(dir string, _ files) {
			write(certPath(dir, "node"), client.current.Load().cert)
			write(keyPath(dir, "node"), client.current.Load().key)
		},
	} {
		k := must(Load(issue(t, ca, Node).dir, Node, host))
		was := k.current.Load().files
		spoil(k.dir, was)
		_, err := k.Reload()
		expect(t, err, want)
		expect(t, handshake(client.Dialing(), k.Serving(Client)), "")
		if !k.Stale() {
			t.Errorf("after %q it is not stale", want)
		}
		write(certPath(k.dir, "ca"), was.ca)
		write(certPath(k.dir, "node"), other.cert)
		write(keyPath(k.dir, "node"), other.key)
		if !must(k.Reload()) || k.Stale() {
			t.Errorf("after %q it ignored good files", want)
		}
	}
}

func TestAnAuthorityCanBeReplacedWithNoGap(t *testing.T) {
	old, next := newAuthority(t), newAuthority(t)
	node, client := issue(t, old, Node), issue(t, old, Client)
	oldPEM, nextPEM := must(os.ReadFile(certPath(old.dir, "ca"))), must(os.ReadFile(certPath(next.dir, "ca")))
	_, err := next.Renew(node.dir, nil, in(1))
	expect(t, err, "another authority's")
	for _, step := range []func(dir string){
		func(dir string) { write(certPath(dir, "ca"), oldPEM, nextPEM) },
		func(dir string) { must(next.Renew(dir, nil, in(1000))) },
		func(dir string) { write(certPath(dir, "ca"), nextPEM) },
	} {
		for _, k := range []*Keyring{node, client} {
			step(k.dir)
			must(k.Reload())
			expect(t, handshake(client.Dialing(), node.Serving(Client)), "")
		}
	}
	if own, authority := node.Expires(); !own.Equal(authority) || !own.Equal(next.cert.NotAfter) {
		t.Errorf("it expires at %v, and its authority at %v", own, authority)
	}
	left := issue(t, old, Client).Dialing()
	left.RootCAs = client.Dialing().RootCAs
	expect(t, handshake(left, node.Serving(Client)), "unknown authority")
}

func TestIssuingLosesNothingAndRaisesNobody(t *testing.T) {
	ca := newAuthority(t)
	client := issue(t, ca, Client)
	if _, err := CreateAuthority(ca.dir, in(1)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second authority: %v", err)
	}
	if _, err := ca.Issue(client.dir, Identity{Role: Client}, in(1)); !errors.Is(err, fs.ErrExist) || must(client.Reload()) {
		t.Errorf("a second client: %v", err)
	}
	if mode := must(os.Stat(keyPath(client.dir, "client"))).Mode(); mode != 0o600 {
		t.Errorf("a key has the mode %v", mode)
	}
	for _, bad := range []string{"n1:7001", "0.0.0.0", "", "a b"} {
		_, err := ca.Issue(t.TempDir(), Identity{Role: Node, Hosts: []string{bad}}, in(1))
		expect(t, err, "not a host")
	}
	write(certPath(client.dir, "admin"), client.current.Load().cert)
	write(keyPath(client.dir, "admin"), client.current.Load().key)
	_, err := ca.Renew(client.dir, nil, in(1))
	expect(t, err, "has the role client, not admin")
	if infos := must(List(client.dir)); len(infos) != 3 || infos[1].Problem != "" || infos[2].Problem == "" {
		t.Errorf("listed %+v, want a problem with admin.crt alone", infos)
	}
}
