package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"tallybrook.example/leasekeeper/api"
)

// rank orders the roles of docs/security.md. Each may do all that those below it may.
type rank int

const (
	nobody rank = iota
	asProbe
	asClient
	asAdmin
	asNode
)

// caller has no TLS if its configuration is nil.
type caller struct {
	name string
	rank rank
	tls  *tls.Config
}

// deed is one call to a node, and the least rank that it needs.
type deed struct {
	name  string
	needs rank
	try   func(caller) error
}

func checkRoles(p *promise, callers []caller, deeds []deed) {
	for _, c := range callers {
		for _, d := range deeds {
			if c.rank == asNode && d.needs == asNode {
				continue // Nodes do these in a protocol of their own, so only the refusals can be checked.
			}
			err := d.try(c)
			p.check((err == nil) == (c.rank >= d.needs), func() string { return fmt.Sprintf("%s, by %s, gave %v", d.name, c.name, err) })
		}
	}
}

// probeRoles brings up five nodes under TLS, as docs/operations.md does, and tries each deed as each caller.
func (r *run) probeRoles(ctx context.Context) (err error) {
	in := func(name string) string { return filepath.Join(r.lab.dir, "tls-"+name) }
	do := func(args ...string) {
		if out, code := r.lab.command(args...); code != 0 {
			err = errors.Join(err, fmt.Errorf("%s: %s", strings.Join(args, " "), out))
		}
	}
	do("cert", "create-ca", "--ca", in("ca"))
	do("cert", "create-ca", "--ca", in("other-ca"))
	do("cert", "create-node", "--ca", in("ca"), "--certs", in("node"), "127.0.0.1")
	do("cert", "create-admin", "--ca", in("ca"), "--certs", in("admin"), "--name", "admin")
	do("cert", "create-client", "--ca", in("ca"), "--certs", in("client"), "--name", "client")
	do("cert", "create-admin", "--ca", in("other-ca"), "--certs", in("other"), "--name", "other")
	if err != nil {
		return err
	}
	webAddr := r.spareAddr(spareNodes)
	addrs, stop, err := r.startSpares(in("data"), func(i int) []string {
		if i == 0 {
			return []string{"--certs", in("node"), "--http", webAddr}
		}
		return []string{"--certs", in("node")}
	})
	defer stop()
	sleep(ctx, time.Second)
	do("init", "--nodes", "5", "--addr", strings.Join(addrs, ","), "--certs", in("admin"))

	authority, readErr := os.ReadFile(filepath.Join(in("ca"), "ca.crt"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	showing := func(dir, role string) *tls.Config {
		return &tls.Config{RootCAs: roots, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(filepath.Join(in(dir), role+".crt"), filepath.Join(in(dir), role+".key"))
			return &pair, err
		}}
	}
	if err := errors.Join(err, readErr); err != nil {
		return err
	}
	checkRoles(r.roles, []caller{
		{"plain text", nobody, nil},
		{"no certificate", asProbe, &tls.Config{RootCAs: roots}},
		{"another authority's admin", nobody, showing("other", "admin")},
		{"a client", asClient, showing("client", "client")},
		{"an admin", asAdmin, showing("admin", "admin")},
		{"a node", asNode, showing("node", "node")},
	}, append(grpcDeeds(ctx, addrs[0]), webDeeds(webAddr)...))
	return nil
}

func grpcDeeds(ctx context.Context, addr string) []deed {
	type call func(context.Context, *grpc.ClientConn) error
	over := func(call call) func(caller) error {
		return func(c caller) error {
			security := insecure.NewCredentials()
			if c.tls != nil {
				security = credentials.NewTLS(c.tls)
			}
			conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(security))
			if err != nil {
				return err
			}
			defer conn.Close()
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			return call(ctx, conn)
		}
	}
	request := func(space api.Space, op *api.Op) call {
		return func(ctx context.Context, conn *grpc.ClientConn) error {
			resp, err := api.NewKVClient(conn).Do(ctx, &api.Request{Space: space, Batch: batch(op)})
			if err == nil && resp.Result == nil {
				return errors.New(resp.String())
			}
			return err
		}
	}
	return []deed{
		{"a put", asClient, over(request(api.Space_SPACE_USER, put("k", "v")))},
		{"a get", asClient, over(request(api.Space_SPACE_USER, get("k")))},
		{"a get of system data", asNode, over(request(api.Space_SPACE_SYSTEM, get("k")))},
		{"etcd's Range", asClient, over(func(ctx context.Context, conn *grpc.ClientConn) error {
			_, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("k")})
			return err
		})},
		{"Status", asAdmin, over(func(ctx context.Context, conn *grpc.ClientConn) error {
			_, err := api.NewAdminClient(conn).Status(ctx, &api.StatusRequest{})
			return err
		})},
		{"Split", asAdmin, over(func(ctx context.Context, conn *grpc.ClientConn) error {
			_, err := api.NewAdminClient(conn).Split(ctx, &api.SplitRequest{Key: []byte("m")})
			return err
		})},
		{"Pulse", asNode, over(func(ctx context.Context, conn *grpc.ClientConn) error {
			_, err := api.NewAdminLocalClient(conn).Pulse(ctx, &api.PulseRequest{})
			return err
		})},
	}
}

func webDeeds(addr string) (deeds []deed) {
	for path, needs := range map[string]rank{"/livez": asProbe, "/metrics": asClient, "/": asAdmin, "/v1/leases": asAdmin, "/debug/pprof/": asAdmin} {
		deeds = append(deeds, deed{path, needs, func(c caller) error {
			scheme := "https://"
			if c.tls == nil {
				scheme = "http://"
			}
			client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}}
			resp, err := client.Get(scheme + addr + path)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			if resp.StatusCode != http.StatusOK {
				return errors.New(resp.Status)
			}
			return nil
		}})
	}
	return deeds
}
