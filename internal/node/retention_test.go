package node

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
)

func TestOnlyAnAdminSetsRetentionAndEveryReaderReadsThrough(t *testing.T) {
	t.Parallel()
	s, ctx, shop, cold := newSecured(t), t.Context(), ledger.Merchant{Region: "east", Number: 1}, t.TempDir()
	dial := func(who holder) *client.Client {
		kv := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{TLS: who.Dialing()}))
		t.Cleanup(func() { must(t, kv.Close()) })
		return kv
	}
	owner, admin := dial(s.issue("owner", certs.Client)), ledger.New(dial(s.admin))
	for n := range 5 {
		eventually(t, func() error { return second(admin.Post(ctx, shop, ledger.Posting{ID: fmt.Sprint(n), Amount: 1})) })
	}
	want, policy := value(admin.List(ctx, shop, 10)), ledger.RetentionPolicy{Prefix: "east/", Hot: time.Second, Cold: cold}
	for name, err := range map[string]error{
		"setting": second(ledger.New(owner).SetRetention(ctx, policy)), "the status": second(ledger.New(owner).Retention(ctx)),
		"a put of the settings": owner.Put(ctx, account.RetentionKey, nil),
		"a put among many":      second(owner.Do(ctx, client.Batch{Then: []client.Op{client.PutManyInFirstRange([]*client.Pair{{Key: []byte(account.RetentionKey)}})}})),
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s got %v", name, err)
		}
	}
	must(t, second(admin.SetRetention(ctx, policy)))
	eventually(t, func() error {
		r, err := admin.Retention(ctx)
		if err == nil && (len(r.Nodes) != len(s.nodes) || len(value(owner.Scan(ctx, client.Prefix(shop.String()+"/e/"), client.ScanOptions{})).KeyValues) != 1) {
			err = fmt.Errorf("entries have yet to leave: %+v", r)
		}
		return err
	})
	if logs := s.auditLogs(); !regexp.MustCompile(`Ledger/SetRetention.*` + regexp.QuoteMeta(cold)).Match(logs) {
		t.Errorf("the audit log has only:\n%s", logs)
	}

	readers := []*client.Client{owner, dial(s.issue("keys", certs.Client, auth.Grant{Right: auth.Read, Prefix: "east/"})), dial(s.issue("books", certs.Client, auth.Grant{Right: auth.LedgerRead, Prefix: "east/"}))}
	for _, kv := range readers {
		if got, err := ledger.New(kv).List(ctx, shop, 10); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("a list has %v, %v", got, err)
		}
	}
	service, request := api.NewLedgerClient(s.conn(s.issue("clerk", certs.Client, auth.Grant{Right: auth.LedgerRead, Prefix: "east/"}).Dialing, 1)), &api.AccountRequest{Merchant: ledgerapi.Merchant(shop)}
	must(t, second(service.Reconcile(ctx, request)))

	must(t, os.RemoveAll(cold))
	for _, kv := range readers {
		if _, err := ledger.New(kv).Lookup(ctx, shop, "0"); !errors.Is(err, ledger.ErrColdUnavailable) {
			t.Errorf("with no objects, a lookup got %v", err)
		}
	}
	if _, err := service.Reconcile(ctx, request); status.Code(err) != codes.Unavailable || mentions(err.Error(), "cold-unavailable: ") != nil {
		t.Errorf("with no objects, reconciling got %v", err)
	}

	value(admin.Post(ctx, shop, ledger.Posting{ID: "after the loss", Amount: 1}))
	eventually(t, func() error {
		resp, err := api.NewAdminClient(s.conn(s.admin.Dialing, 0)).Status(ctx, new(api.StatusRequest))
		shown := fmt.Sprint(resp.GetFindings())
		for _, n := range s.nodes {
			shown += page(s.admin.Dialing(), "https://"+n.cfg.HTTP+"/metrics")
		}
		return errors.Join(err, mentions(shown, "old entries cannot leave"), mentions(shown, "\nleasekeeper_retention_blocked 1\n"))
	})
}
