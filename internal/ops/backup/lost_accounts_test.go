package backup_test

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/ledger"
)

// behind are accounts that have one more post in a later backup than in an earlier one.
var behind = []ledger.Merchant{{Region: "east", Number: 7}, {Region: "east", Number: 8}}

func (c cluster) postToThoseBehind(t *testing.T, id string) {
	for _, m := range behind {
		must(ledger.New(c.dial()).Post(t.Context(), m, ledger.Posting{ID: id, Amount: 7}))(t)
	}
}

// expectNoEntryOverwritten gives those lost accounts their entries from the later backup, and an earlier head or none.
func (c cluster) expectNoEntryOverwritten(t *testing.T, earlier, later string) {
	for i, forHead := range [][]string{{"restore", earlier, "--mixed-moments"}, {"release"}} {
		m := behind[i]
		c.lost(3, "are lost", "restore", later, "--mixed-moments", "--confirm", "--from", m.String()+"/c", "--to", m.String()+"0")
		c.lost(0, "", append(forHead, "--confirm", "--prefix", strings.TrimSuffix(m.String(), "}"))...)
		if got := must(ledger.New(c.dial()).Post(t.Context(), m, ledger.Posting{ID: "new", Amount: 1}))(t); got.Seq != 3 || got.Balance != 15 {
			t.Errorf("after %q, a new post got %+v", forHead[0], got)
		}
	}
}
