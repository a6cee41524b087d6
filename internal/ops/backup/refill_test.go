package backup

import (
	"errors"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestAPartWhoseOutcomeIsInAGapIsNotSilentlyDropped(t *testing.T) {
	s, opts := newSketch(t), patient
	opts.Addrs = []string{describer{}.serve(t)}
	v, err := verify(t.Context(), s.store.Folder(baseName(1)), patient, new(Progress))
	s.check(err)
	own, missing := []byte("balance"), []byte("z")
	add := &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: own, Delta: 5}}}}}}
	v.Missing, v.parts[0] = []Gap{{Start: missing}}, []*txn.Record{{Standing: txn.Prepared, Group: own, Groups: [][]byte{own, missing}, Part: add}}
	r, err := v.newRefiller(t.Context(), opts, newMeter(0, new(Progress)))
	s.check(err)
	defer r.conns.Close()
	var dropped error
	s.check(r.read(t.Context(), 0, keys.NewSet(keys.GroupSpan(own)), func(kv *api.KeyValue) error {
		if string(kv.Value) == "100" {
			dropped = errors.New("a leg that may have committed is left out")
		}
		return nil
	}))
	known.Failure(t, "partial-backup-drops-a-leg", dropped)
}
