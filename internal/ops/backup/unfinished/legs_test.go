package unfinished

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// The legs voted on the two sides of midnight, and the backup has the first still open.
func TestAnOpenLegOfABackupIsPostedOnTheDayOfItsTransfer(t *testing.T) {
	const day = 20_000
	groups := [][]byte{[]byte("e/{00000001}"), []byte("w/{00000002}")}
	recordOf := func(i int, standing api.Standing) *txn.Record {
		r := &txn.Record{Standing: standing, Group: groups[i], Groups: groups, Day: day + int64(i)}
		if r.Open() {
			leg := &api.LegOp{Post: &api.Post{Id: []byte("t"), Amount: 5, Data: fmt.Appendf(nil, "%032d ", 0)}, Terms: &api.LegTerms{Day: r.Day}}
			r.Part = &api.Part{Commuting: true, Batch: batch.Calling(&api.LedgerOp{Account: r.Group, Call: &api.LedgerOp_Leg{Leg: leg}})}
		}
		r, err := Decode(r.Encode())
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	for _, other := range []api.Standing{txn.Prepared, txn.Committed} {
		c := Copy{Revision: 2, Instant: time.Now(), Read: func(visit Visitor) error {
			return visit(&api.KeyValue{Key: []byte("e/{00000001}/balance"), Value: []byte("0 0 0 0 0 0"), CreateRevision: 2, ModRevision: 2, Version: 1})
		}}
		var entry string
		err := c.Apply(Committed([]*txn.Record{recordOf(0, txn.Prepared), recordOf(1, other)})[:1], func(kv *api.KeyValue) error {
			if strings.Contains(string(kv.Key), account.Entries) {
				entry = string(kv.Value)
			}
			return nil
		})
		if want := fmt.Sprint(account.EntryTag, 5, " ", account.DatedFrom+day+1, " "); err != nil || !strings.HasPrefix(entry, want) {
			t.Errorf("beside a leg that is %v, the entry is %q and should start with %q (%v)", other, entry, want, err)
		}
	}
}
