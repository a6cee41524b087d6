package unfinished

import (
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// An account has four entries and an open leg at the backup's instant. In the cluster a post then takes
// number 5, before the leg applies.
func TestARestoredLegTakesTheNextNumber(t *testing.T) {
	leg := &txn.Record{Standing: txn.Prepared, Group: []byte("{a}"), Part: &api.Part{Commuting: true, Batch: &api.Batch{ThenOps: []*api.Op{
		{Op: &api.Op_Add{Add: &api.Add{Key: []byte("{a}entries"), Delta: 1}}},
		{Op: &api.Op_Put{Put: &api.Put{Key: []byte("{a}leg"), ValueSplices: []*api.Splice{{Op: 0}}}}},
	}}}}
	applyAfter := func(entries string) (state string) {
		c := Copy{Revision: 2, Read: func(visit Visitor) error {
			return visit(&api.KeyValue{Key: []byte("{a}entries"), Value: []byte(entries), CreateRevision: 2, ModRevision: 2, Version: 1})
		}}
		if err := c.Apply([]*txn.Record{leg}, func(kv *api.KeyValue) error {
			state += fmt.Sprintf("%s=%s ", kv.Key, kv.Value)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		return state
	}
	var bug error
	if had, restored := applyAfter("5"), applyAfter("4"); restored != had {
		if bug = fmt.Errorf("the cluster had %q, and the restore has %q", had, restored); restored != "{a}entries=5 {a}leg=5 " {
			t.Errorf("%v, which is not the leg once and with no gap", bug)
		}
	}
	known.Limit(t, "restore-renumbers-open-legs", bug)
}
