package etcdkv

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// meteredCluster adds up how much larger the results of writes are than their requests,
// which is what draws on a holder's allowance.
type meteredCluster struct {
	*fakeCluster
	kept atomic.Int64
}

func (c *meteredCluster) Do(ctx context.Context, req *api.Request) (*api.Response, error) {
	resp, err := c.fakeCluster.Do(ctx, req)
	if req.Batch.ThenOps[0].GetDeleteRange() != nil {
		c.kept.Add(int64(max(resp.SizeVT()-req.SizeVT()-64, 0)))
	}
	return resp, err
}

func TestADrainHasOnlyRewrittenValuesKeptForARetry(t *testing.T) {
	for name, test := range map[string]struct{ keys, valueBytes int }{
		"large values": {50, batch.MaxValueBytes},
		"many keys":    {25_000, 200},
	} {
		queue := numbered("m%05d", test.keys)
		fake, s := newFake(make([]byte, test.valueBytes), queue...)
		c := &meteredCluster{fakeCluster: fake}
		s.backend, c.edges = c, []string{queue[test.keys-3]}
		taken, rewritten := queue[test.keys/2], queue[test.keys/2+1]
		want := maps.Clone(c.records)
		c.before = func(int) api.Code {
			if !c.records[queue[0]].Exists() && c.records[taken].Exists() {
				delete(c.records, taken)
				delete(want, taken)
				c.put(rewritten, []byte("new"))
				want[rewritten] = c.records[rewritten]
				c.put("z", make([]byte, batch.MaxValueBytes))
			}
			return 0
		}
		resp, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: first, RangeEnd: noEnd, PrevKv: true})
		if err != nil || len(want) != test.keys-1 || len(resp.PrevKvs) != len(want) || int(resp.Deleted) != len(want) || len(c.records) != 1 {
			t.Fatalf("%s: %d keys were returned and %d counted, of %d, and %d are left: %v", name, len(resp.GetPrevKvs()), resp.GetDeleted(), len(want), len(c.records), err)
		}
		for i, key := range slices.Sorted(maps.Keys(want)) {
			kv, r := resp.PrevKvs[i], want[key]
			if string(kv.Key) != key || !slices.Equal(kv.Value, r.Value) || kv.CreateRevision != r.CreateRevision || kv.ModRevision != r.ModRevision || kv.Version != r.Version {
				t.Fatalf("%s: in place of %s at revision %d came %s at %d", name, key, r.ModRevision, kv.Key, kv.ModRevision)
			}
		}
		if kept := c.kept.Load(); kept > 100 {
			t.Errorf("%s: the steps drew %d bytes from the allowance", name, kept)
		}
	}
}

func TestADrainThatHasBegunOutlastsRefusals(t *testing.T) {
	for _, code := range []api.Code{api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED, api.Code_CODE_DISK_FULL} {
		synctest.Test(t, func(t *testing.T) {
			c, s := newFake([]byte("job"), "a", "b", "c")
			c.edges = []string{"c"}
			back := time.Now().Add(time.Minute)
			c.before = func(int) api.Code {
				if c.records["a"].Exists() || time.Now().After(back) {
					return 0
				}
				return code
			}
			if resp, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: first, RangeEnd: noEnd, PrevKv: true}); len(resp.GetPrevKvs()) != 3 {
				t.Errorf("after a minute of %v, it gave %v and %v", code, resp, err)
			}
		})
	}
}
