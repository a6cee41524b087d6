package store

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// A client caches the range that a refusal names, and the split may yet be lost.
func TestARefusalAfterAFailedReadNamesNoProposedSplit(t *testing.T) {
	for name, op := range map[string]*api.Op{
		"a read":  {Op: &api.Op_Get{Get: &api.Get{Key: []byte("a")}}},
		"a write": {Op: &api.Op_Add{Add: &api.Add{Key: []byte("a"), Delta: 1}}},
	} {
		c, holder := newCluster(t, voters(3)...)
		r := holder.Replicas.Get(theRange)
		applied := r.State.Desc
		holder.muted = true
		holder.Replicas.Split(theRange, []byte("m"), theRange+1, func(error) {})
		c.await("the split to be proposed", func() bool {
			g := r.Shared.Grant.Load()
			return g.Valid(c.now) && g.Desc.Generation > applied.Generation
		})
		c.must(holder.loop.Engine.NoteLost(applied.Space, applied.Span))
		answer := holder.submit(&api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: make([]byte, 16)}, op)
		c.await("an answer", func() bool { return *answer != nil })
		// The damaged holder resigns, and sends the write on to the replica that is first in line.
		want := map[string]api.Code{"a read": api.Code_CODE_UNAVAILABLE, "a write": api.Code_CODE_NOT_HOLDER}[name]
		if got := (*answer).Error; got.GetCode() != want || got.Range != nil && !proto.Equal(got.Range, applied.Proto()) {
			t.Errorf("%s got %v, and the range is %v", name, got, applied.Proto())
		}
	}
}
