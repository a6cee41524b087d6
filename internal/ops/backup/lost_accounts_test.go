package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/ops/backup"
	"tallybrook.example/leasekeeper/ledger"
)

// behind are accounts that have one more post and hold in a later backup than in an earlier one.
var behind = []ledger.Merchant{{Region: "east", Number: 7}, {Region: "east", Number: 8}, {Region: "east", Number: 9}}

func (c cluster) postToThoseBehind(t *testing.T, id string) {
	books := ledger.New(c.dial())
	for _, m := range behind {
		must(books.Open(t.Context(), m, "EUR"))(t)
		must(books.Post(t.Context(), m, ledger.Posting{ID: id, Amount: 7}))(t)
		must(books.Hold(t.Context(), m, ledger.Hold{ID: id, Amount: 2, For: time.Hour}))(t)
	}
}

// expectGroupsOfOneMoment leaves those lost accounts with some keys of the later backup, as damage would. It then
// restores the first from the earlier backup, releases the second, and restores the third after an interruption.
func (c cluster) expectGroupsOfOneMoment(t *testing.T, earlier, later string) {
	ctx, kv := t.Context(), c.dial()
	source, books := must(backup.Verify(ctx, later, checking, new(backup.Progress)))(t), ledger.New(kv)
	for i, how := range [][]string{{"restore", earlier}, {"release"}, {"restore", earlier}} {
		m, file := behind[i], filepath.Join(t.TempDir(), "survivors")
		group, survived := keys.Prefix([]byte(m.String())), keys.Span{Start: []byte(m.String() + "/c"), End: []byte(m.String() + "/i")}
		must(source.Refill(ctx, keys.NewSet(survived), c.options(), new(backup.Progress)))(t)
		survivors := must(kv.Scan(ctx, client.Span{Start: string(survived.Start), End: string(survived.End)}, client.ScanOptions{}))(t).KeyValues
		whole := slices.Concat(how, []string{"--prefix", strings.TrimSuffix(m.String(), "}")})

		c.lost(0, "Only part of the key group", whole...)
		c.lost(2, "choose all of it", append(how, "--confirm", "--survivors", file, "--prefix", m.String()+"/b")...)
		c.lost(1, "add --survivors FILE", append(whole, "--confirm")...)
		if i == 2 {
			full := errors.New("the disk is full")
			if err := backup.TakeSurvivors(ctx, keys.NewSet(group).Without(survived), func([]*api.KeyValue) error { return full }, c.options()); !errors.Is(err, full) {
				t.Fatal(err)
			}
			c.lost(1, "add --survivors FILE", append(whole, "--confirm")...)
			c.lost(1, "add --survivors FILE", "release", "--confirm", "--prefix", m.String())
			check(t, os.WriteFile(file, []byte(`{"key":"torn`), 0o600))
		}
		c.lost(0, "that had survived", append(whole, "--confirm", "--survivors", file)...)

		saved := "\n" + string(must(os.ReadFile(file))(t))
		for _, kv := range survivors {
			if !strings.Contains(saved, "\n"+`{"key":"`+string(kv.Key)+`","value":`) {
				t.Errorf("%s is not among the saved keys: %s", kv.Key, saved)
			}
		}
		want := ledger.Receipt{Seq: 2, Balance: 14}
		if how[0] == "release" {
			want = ledger.Receipt{Seq: 1, Balance: 7}
			must(books.Open(ctx, m, "EUR"))(t)
		}
		if got := must(books.Post(ctx, m, ledger.Posting{ID: "second", Amount: 7}))(t); got.Seq != want.Seq || got.Balance != want.Balance {
			t.Errorf("after %q, the repeat of the lost post got %+v", how[0], got)
		}
		must(books.Hold(ctx, m, ledger.Hold{ID: "second", Amount: 2, For: time.Hour}))(t)
		if got := must(books.Account(ctx, m))(t); got.Held != 2*want.Seq {
			t.Errorf("after %q and the repeats, the account is %+v", how[0], got)
		}
		must(books.Reconcile(ctx, m))(t)
	}
}
