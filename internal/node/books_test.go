package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/ledger"
)

func TestALedgerCertificateClosesPeriodsAndLoosensNoRule(t *testing.T) {
	t.Parallel()
	s, ctx, shop := newSecured(t), t.Context(), ledger.Merchant{Region: "east", Number: 1}
	ledgerOf := func(name string, grants ...auth.Grant) *ledger.Ledger {
		kv := value(client.Dial(ctx, []string{s.nodes[0].cfg.Addr}, client.Options{TLS: s.issue(name, certs.Client, grants...).Dialing()}))
		t.Cleanup(func() { must(t, kv.Close()) })
		return ledger.New(kv)
	}
	east, all, owner := ledgerOf("checkout", auth.Grant{Right: auth.LedgerWrite, Prefix: "east/"}), ledgerOf("clerk", auth.Grant{Right: auth.LedgerWrite}), ledgerOf("owner")
	eventually(t, func() error { return second(east.OpenWithFloor(ctx, shop, "EUR", 0)) })
	for name, err := range map[string]error{
		"closing": second(east.ClosePeriod(ctx, 100)), "a setting": second(all.SetBooks(ctx, ledger.BooksSettings{Strict: new(false)})), "lowering": second(all.LowerFloor(ctx, shop, -1)),
	} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s got %v", name, err)
		}
	}
	must(t, errors.Join(
		second(all.ClosePeriod(ctx, 100)), second(east.Freeze(ctx, shop)), second(east.Unfreeze(ctx, shop)), second(east.Books(ctx)), second(east.BalanceAt(ctx, shop, 100)),
		second(owner.LowerFloor(ctx, shop, -1)), second(owner.SetBooks(ctx, ledger.BooksSettings{Strict: new(true)})),
		second(api.NewLedgerClient(s.conn(s.admin.Dialing, 0)).ClosePeriod(ctx, &api.ClosePeriodRequest{Date: "2020-01-31"})),
	))
	eventually(t, func() error {
		logs := s.auditLogs()
		for _, want := range []string{`"clerk".*Ledger/ClosePeriod.*1970-04-11`, `"checkout".*Ledger/FreezeAccount.*east/\{00000001\}`, "Ledger/UnfreezeAccount", `"owner".*Ledger/LowerFloor.*floor:-1`, `Ledger/SetBooks.*strict:\s*true`, "ClosePeriod.*2020-01-31"} {
			if !regexp.MustCompile(want).Match(logs) {
				return fmt.Errorf("no record matches %s:\n%s", want, logs)
			}
		}
		return nil
	})
}

// auditLogs returns all that the nodes' audit logs have.
func (s *secured) auditLogs() (all []byte) {
	for _, n := range s.nodes {
		for _, path := range value(filepath.Glob(filepath.Join(n.cfg.Dir, "audit", "*"))) {
			text, _ := os.ReadFile(path) // It may be a folder.
			all = append(all, text...)
		}
	}
	return all
}
