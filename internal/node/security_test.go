package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/rules/health"
)

func value[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func second[T any](_ T, err error) error { return err }

// issue returns a directory with one identity.
func issue(t *testing.T, ca *certs.Authority, role certs.Role) string {
	dir := t.TempDir()
	value(ca.Issue(dir, certs.Identity{Role: role, Hosts: []string{"127.0.0.1", "localhost"}}, time.Now().Add(time.Hour)))
	return dir
}

func newAuthority(t *testing.T) *certs.Authority {
	dir := t.TempDir()
	value(certs.CreateAuthority(dir, time.Now().Add(certs.CALifetime)))
	return value(certs.OpenAuthority(dir))
}

// page returns the status and body, or the error.
func page(security *tls.Config, url string) string {
	resp, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: security, DisableKeepAlives: true}}).Get(url)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp.Status + "\n" + string(body)
}

// asPeer returns a transport that claims to be node 99 of a cluster.
func asPeer(t *testing.T, security rpc.Security, cluster, to string) *transport.Transport {
	listener := value(net.Listen("tcp", "127.0.0.1:0"))
	e := value(transport.NewEndpoint(listener, transport.Options{Advertise: listener.Addr().String(), DialNodes: security, Logger: slog.New(slog.DiscardHandler)}))
	peer := transport.New(e, transport.Config{
		Cluster: cluster, Node: 99, Resolve: func(ranges.NodeID) string { return to },
		Party: func(ranges.NodeID) health.Party { return health.Party{} },
	})
	t.Cleanup(func() { _, _ = peer.Close(), e.Close() })
	return peer
}

func TestEachRoleMayDoOnlyItsOwnWork(t *testing.T) {
	t.Parallel()
	ctx, ca := t.Context(), newAuthority(t)
	nodes := []*testNode{newNode(t), newNode(t), newNode(t), newNode(t), newNode(t)}
	for _, n := range nodes {
		n.cfg.Certs, n.cfg.Advertise = issue(t, ca, certs.Node), strings.Replace(n.cfg.Addr, "127.0.0.1", "localhost", 1)
	}
	startAll(nodes)
	n, https := nodes[0], "https://"+nodes[0].cfg.HTTP
	as := map[certs.Role]rpc.Security{}
	for _, role := range certs.Roles {
		as[role] = value(certs.Load(issue(t, ca, role), role, "")).Dialing
	}
	pools := map[certs.Role]*rpc.Pool{}
	for _, role := range append([]certs.Role{certs.Nobody}, certs.Roles...) {
		pools[role] = rpc.NewPool(as[role])
		defer pools[role].Close()
	}
	operator := func(role certs.Role) api.AdminClient { return api.NewAdminClient(value(pools[role].Conn(n.cfg.Addr))) }

	eventually(t, func() error { return mentions(page(as[certs.Client](), https+"/readyz"), "init") })
	if _, err := admin.SendInit(ctx, operator(certs.Client), &api.InitRequest{Nodes: 5}); status.Code(err) != codes.PermissionDenied {
		t.Fatalf("a client's init gave %v", err)
	}
	cluster := value(admin.SendInit(ctx, operator(certs.Admin), &api.InitRequest{Nodes: 5})).ClusterId
	var kv *client.Client
	eventually(t, func() (err error) {
		kv, err = client.Dial(ctx, []string{n.cfg.Addr}, client.Options{Certs: issue(t, ca, certs.Client), Timeout: time.Minute})
		return err
	})
	defer kv.Close()
	must(t, kv.Put(ctx, "key", []byte("value")))
	_, rest, _ := strings.Cut(n.logged(), "msg=started node=")
	id := ranges.NodeID(value(strconv.Atoi(rest[:1])))

	pageIs := func(path string) func(certs.Role) error {
		return func(role certs.Role) error {
			if role == certs.Nobody {
				return mentions(page(nil, "http://"+n.cfg.HTTP+path), "200 OK")
			}
			return mentions(page(as[role](), https+path), "200 OK")
		}
	}
	answersHandshake := func(lane byte) func(certs.Role) error {
		return func(role certs.Role) error {
			raw := value(net.Dial("tcp", n.cfg.Addr))
			value(raw.Write([]byte{0, lane, 0}))
			conn, err := framed.Client(ctx, raw, as[role].Config(), n.cfg.Addr)
			if err != nil {
				return err
			}
			defer conn.Close()
			return errors.Join(conn.Send([]byte("any handshake")), second(conn.Receive(nil, 1<<10)))
		}
	}
	for name, c := range map[string]struct {
		least certs.Role
		try   func(certs.Role) error
	}{
		"the ledger": {certs.Client, func(role certs.Role) error {
			return second(api.NewLedgerClient(value(pools[role].Conn(n.cfg.Addr))).Balance(ctx, &api.BalanceRequest{Merchant: &api.Merchant{Region: "east", Number: 1}}))
		}},
		"locating users' keys": {certs.Client, func(role certs.Role) error {
			return second(api.NewKVClient(value(pools[role].Conn(n.cfg.Addr))).Locate(ctx, &api.LocateRequest{}))
		}},
		"metrics": {certs.Monitor, pageIs("/metrics")},
		"probes":  {certs.Monitor, pageIs("/livez")},
		"status":  {certs.Admin, func(role certs.Role) error { return second(operator(role).Status(ctx, &api.StatusRequest{})) }},
		"leases":  {certs.Admin, pageIs("/v1/leases")},
		"pprof":   {certs.Admin, pageIs("/debug/pprof/heap")},
		"system data": {certs.Node, func(role certs.Role) error {
			system := &api.LocateRequest{Space: api.Space_SPACE_SYSTEM}
			if second(api.NewKVClient(value(pools[role].Conn(n.cfg.Addr))).Locate(ctx, system)) == nil {
				return nil
			}
			return second(api.NewKVClient(value(asPeer(t, as[role], cluster, n.cfg.Addr).Conn(id))).Locate(ctx, system))
		}},
		"Raft's service": {certs.Node, func(role certs.Role) error {
			stream, err := peerpb.NewPeerClient(value(asPeer(t, as[role], cluster, n.cfg.Addr).Conn(id))).Snapshot(ctx)
			if err != nil {
				return err
			}
			// Only the store aborts a snapshot, which shows that this one reached it.
			_ = stream.CloseSend() // Its errors are reported by Recv.
			if _, err := stream.Recv(); status.Code(err) != codes.Aborted {
				return err
			}
			return nil
		}},
		"frames":     {certs.Node, answersHandshake(2)},
		"heartbeats": {certs.Node, answersHandshake(3)},
	} {
		for role := range pools {
			if err := c.try(role); (err == nil) != (role >= c.least) {
				t.Errorf("%s needs the role %v, and %v got %v", name, c.least, role, err)
			}
		}
	}

	foreign := value(asPeer(t, as[certs.Node], "other", n.cfg.Addr).Conn(id))
	must(t, mentions(fmt.Sprint(second(api.NewKVClient(foreign).Locate(ctx, &api.LocateRequest{}))), `and the caller at`))
	_, err := client.Dial(ctx, []string{n.cfg.Addr}, client.Options{TLS: as[certs.Client](), Cluster: "other"})
	must(t, mentions(fmt.Sprint(err), fmt.Sprintf("is in cluster %q", cluster)))
}

func TestCertificatesAreReloaded(t *testing.T) {
	t.Parallel()
	ca, n := newAuthority(t), newNode(t)
	n.cfg.Certs = issue(t, ca, certs.Node)
	n.start()
	dialing := value(certs.AdminDialing(issue(t, ca, certs.Admin)))
	awaitMetric := func(want string) {
		eventually(t, func() error {
			return mentions(page(dialing(), "https://"+n.cfg.HTTP+"/metrics"), "leasekeeper_certificate_"+want)
		})
	}
	awaitMetric("reload_failing 0")

	path := filepath.Join(n.cfg.Certs, "node.crt")
	whole := value(os.ReadFile(path))
	must(t, os.WriteFile(path, whole[:len(whole)/2], 0o600))
	n.awaitLog("the old ones stay in use")
	awaitMetric("reload_failing 1")

	must(t, os.WriteFile(path, whole, 0o600))
	expires := value(ca.Renew(n.cfg.Certs, nil, time.Now().Add(certs.Lifetime)))[0].Expires
	awaitMetric(fmt.Sprintf(`expiry_timestamp_seconds{certificate="node"} %g`, float64(expires.Unix())))
	for _, addr := range []string{n.cfg.Addr, n.cfg.HTTP} {
		security := dialing()
		if addr == n.cfg.Addr {
			security.NextProtos = []string{"h2"}
		}
		conn := value(tls.Dial("tcp", addr, security))
		if got := conn.ConnectionState().PeerCertificates[0].NotAfter; !got.Equal(expires) {
			t.Errorf("%s shows a certificate that expires at %v, not %v", addr, got, expires)
		}
		conn.Close()
	}
}

func TestANodeNeedsItsOwnCertificateToStart(t *testing.T) {
	ca := newAuthority(t)
	for want, cfg := range map[string]Config{
		"node.crt: no such file":      {Certs: issue(t, ca, certs.Admin)},
		"not elsewhere.test":          {Certs: issue(t, ca, certs.Node), Advertise: "elsewhere.test:1"},
		"--certs or --insecure, not ": {Certs: issue(t, ca, certs.Node), Insecure: true},
	} {
		cfg.Dir, cfg.Addr, cfg.Region, cfg.Log = t.TempDir(), "127.0.0.1:0", "east", io.Discard
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		must(t, mentions(fmt.Sprint(Run(ended, cfg)), want))
	}
}
