package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/kvframes"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// read gets a key on a new connection.
func (s *secured) read(who holder, node int) error {
	conn := value(rpc.Dial(s.nodes[node].cfg.Addr, who.Dialing))
	defer conn.Close()
	resp, err := api.NewKVClient(conn).Do(s.t.Context(), &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{getKey}}})
	if resp.GetError() != nil {
		return fmt.Errorf("%v", resp.Error)
	}
	return err
}

func TestARevocationClosesConnectionsAndReachesEveryNodeForGood(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	leaked, other := s.issue("leaked", certs.Client), s.issue("leaked", certs.Client)
	frames := kvframes.NewDialer(leaked.Dialing, nil)
	defer frames.Close()
	streams := []kvStream{value(frames.Open(ctx, s.nodes[1].cfg.Addr, "")), value(api.NewKVClient(s.conn(leaked.Dialing, 2)).Stream(ctx))}
	s.nodes[4].stop()
	must(t, s.revoke(s.admin, 0, leaked.Key()))
	revoked := time.Now()
	for _, stream := range streams {
		for second(stream.Recv()) == nil {
		}
	}
	if took := time.Since(revoked); took > 5*time.Second {
		t.Errorf("its connections stayed open for %v", took)
	}

	// The node that was away never serves it.
	s.nodes[4].start()
	eventually(t, func() error {
		if s.read(leaked, 4) == nil {
			t.Fatal("the node that was away served the revoked certificate")
		}
		return s.read(other, 4)
	})

	// Each node remembers by itself, with no other running.
	for _, n := range s.nodes {
		eventually(t, func() error { return second(os.Stat(filepath.Join(n.cfg.Dir, string(datadir.RevokedFile)))) })
	}
	var stopping sync.WaitGroup
	for _, n := range s.nodes {
		stopping.Go(n.stop)
	}
	stopping.Wait()
	s.nodes[4].start()
	metrics := "https://" + s.nodes[4].cfg.HTTP + "/metrics"
	eventually(t, func() error { return mentions(page(other.Dialing(), metrics), "has yet to hear") })
	machine := value(certs.LoadCaller(s.nodes[3].cfg.Certs, certs.Admin))
	eventually(t, func() error { return mentions(page(machine.Dialing(), metrics), "leasekeeper_replicas") })
	// The handshake fails, so no status comes back. A node that had forgotten would answer as it does to the other.
	if got := page(leaked.Dialing(), metrics); !strings.HasPrefix(got, fmt.Sprintf("Get %q", metrics)) {
		t.Errorf("a node that started alone answered the revoked certificate: %.200s", got)
	}
}

func TestRevokingNeverLocksOutTheLastAdminOrARunningNode(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	running := holder{Keyring: value(certs.Load(s.nodes[3].cfg.Certs, certs.Node, ""))}
	for want, err := range map[string]error{
		"your own certificate":  s.revoke(s.admin, 0, s.admin.Key()),
		"and not a node's":      s.revoke(running, 0, s.admin.Key()),
		"give it a new key and": s.revoke(s.admin, 0, running.Key()),
	} {
		must(t, mentions(fmt.Sprint(err), want))
	}
	for range 10 {
		rivals := []holder{s.admin, s.issue("bob", certs.Admin)}
		var racing sync.WaitGroup
		var outcomes [2]error
		for i, rival := range rivals {
			racing.Go(func() { outcomes[i] = s.revoke(rival, i, rivals[1-i].Key()) })
		}
		racing.Wait()
		if (outcomes[0] == nil) == (outcomes[1] == nil) {
			t.Fatalf("two admins revoked each other, and got %v", outcomes)
		}
		if outcomes[0] != nil {
			s.admin = rivals[1]
		}
		must(t, s.read(s.admin, 2))
	}
}

func TestTheAuditLogSaysWhoDidWhatAndOutlastsItsNode(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	reports := api.NewKVClient(s.conn(s.issue("reports", certs.Client, auth.Grant{Right: auth.Write, Prefix: "tmp/"}).Dialing, 1))
	for _, end := range []string{"tmp0", ""} {
		wipe := &api.Op{Op: &api.Op_DeleteRange{DeleteRange: &api.DeleteRange{Start: []byte("tmp/"), End: []byte(end)}}}
		value(reports.Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{wipe}}}))
	}
	alice := s.conn(s.admin.Dialing, 1)
	eventually(t, func() error { return second(api.NewAdminClient(alice).Split(ctx, &api.SplitRequest{Key: []byte("m")})) })
	if _, err := api.NewBackupClient(alice).Load(ctx, &api.Import{Kvs: []*api.KeyValue{{Key: []byte("k"), Value: []byte("secret")}}}); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("loading keys gave %v", err)
	}
	if s.read(s.issue("prometheus", certs.Monitor), 1) == nil {
		t.Fatal("a monitor read a key")
	}
	security := api.NewSecurityClient(s.conn(s.admin.Dialing, 0))

	expect := func(silent int, lines ...string) {
		t.Helper()
		eventually(t, func() error {
			page, log := value(security.Audit(ctx, &api.AuditRequest{})), ""
			for _, r := range page.Records {
				if strings.HasPrefix(r.From, "127.0.0.1:") && r.Node == s.nodes[1].cfg.Addr {
					log += fmt.Sprintf("%s %s %s %s|%s\n", r.Kind, r.Who, r.Action, r.Detail, r.Error)
				}
			}
			if len(page.Silent) != silent || strings.Contains(log, "secret") || strings.Count(log, "span-delete") != 1 {
				return fmt.Errorf("with %v silent, the log is:\n%s", page.Silent, log)
			}
			for _, line := range lines {
				if err := mentions(log, line); err != nil {
					return err
				}
			}
			return nil
		})
	}
	copied := []string{`span-delete reports delete ["tmp/", "tmp0")|`, `command alice Admin/Split key:"m"|`, "command alice Backup/Load |the cluster is not being restored"}
	own := []string{`refusal reports request |permission denied: the certificate of "reports" lacks the write right`, "refusal prometheus connect |this needs"}
	expect(0, append(own, copied...)...)
	eventually(t, func() error {
		var kept []byte
		for _, n := range s.nodes {
			if n != s.nodes[1] {
				file, _ := os.ReadFile(filepath.Join(n.cfg.Dir, auditDir, "command.jsonl")) // Only two nodes have copies.
				kept = append(kept, file...)
			}
		}
		return mentions(string(kept), "not being restored")
	})
	s.nodes[1].stop()
	expect(1, copied...)
	s.nodes[1].start()
	expect(0, append(own, copied...)...)
}

func TestNodesThatMissedARevocationDoNotVouchForEachOther(t *testing.T) {
	t.Parallel()
	s, ctx := newSecured(t), t.Context()
	former, retired := s.issue("former", certs.Admin), s.issue("retired", certs.Node)
	stopAll(s.nodes[3:])
	eventually(t, func() error {
		return errors.Join(s.revoke(s.admin, 0, former.Key()), s.revoke(s.admin, 0, retired.Key()))
	})
	stopAll(s.nodes[:3])
	for _, n := range s.nodes[3:] {
		n.start()
		s.awaitReadiness(n, "certificates are revoked")
	}

	// Each call waits for longer than the nodes take to give the placement range up and ask each other.
	conn := s.conn(former.Dialing, 4)
	var asking sync.WaitGroup
	for name, call := range map[string]func() string{
		"audit": func() string { return fmt.Sprint(api.NewSecurityClient(conn).Audit(ctx, &api.AuditRequest{})) },
		"recover": func() string {
			return fmt.Sprint(invoke(ctx, conn, api.Recovery_ListCopies_FullMethodName, &api.ListCopiesRequest{}))
		},
		"locate":  func() string { return fmt.Sprint(api.NewKVClient(conn).Locate(ctx, &api.LocateRequest{})) },
		"metrics": func() string { return page(former.Dialing(), "https://"+s.nodes[4].cfg.HTTP+"/metrics") },
		"leases":  func() string { return page(former.Dialing(), "https://"+s.nodes[4].cfg.HTTP+"/v1/leases") },
	} {
		asking.Go(func() {
			if got := call(); !strings.Contains(got, "certificates are revoked") {
				t.Errorf("%s gave the revoked admin %.200s", name, got)
			}
		})
	}
	asking.Wait()
	must(t, mentions(fmt.Sprint(s.read(former, 4)), "certificates are revoked"))

	machine := value(certs.LoadCaller(s.nodes[3].cfg.Certs, certs.Admin))
	must(t, invoke(ctx, s.conn(machine.Dialing, 4), api.Recovery_ListCopies_FullMethodName, &api.ListCopiesRequest{}))
	var served error
	if invoke(ctx, s.conn(retired.Dialing, 4), api.Recovery_ListCopies_FullMethodName, &api.ListCopiesRequest{}) == nil {
		served = errors.New("a node's revoked key was served")
	}
	known.Limit(t, "revoked-node-key", served)
}

func TestARevocationClosesAnIdleConnectionToTheHTTPPort(t *testing.T) {
	t.Parallel()
	s := newSecured(t)
	leaked := s.issue("leaked", certs.Client)
	conn := value(tls.Dial("tcp", s.nodes[1].cfg.HTTP, leaked.Dialing()))
	defer conn.Close()
	value(io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: node\r\n\r\n"))
	value(conn.Read(make([]byte, 1)))
	must(t, s.revoke(s.admin, 0, leaked.Key()))
	must(t, conn.SetReadDeadline(time.Now().Add(5*time.Second)))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open after 5 s")
	}
}
