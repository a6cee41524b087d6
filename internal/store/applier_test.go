package store

import (
	"encoding/binary"
	"strconv"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/store/apply"
)

// A short request can store megabytes: here its result, which is kept under its ID.
// A backlog of them must not become one batch, since Pebble panics at 4 GB.
func TestBacklogOfLargeResultsIsCommittedInParts(t *testing.T) {
	const writes, valueBytes = 30, 1 << 20
	c, holder := newCluster(t, voters(3)...)
	id := func(serial uint64) *api.RequestID {
		return &api.RequestID{UnixMilli: c.now.Wall.UnixMilli(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), serial)}
	}
	large, count := []byte("{a}/large"), []byte("{a}/count")
	c.result(holder.submit(id(writes), &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: large, Value: make([]byte, valueBytes)}}}))

	// The revision is the range's saved progress, from which a crash would replay.
	stored := func() (sum, revision int64) {
		read := &api.Request{WantRevision: true, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: count}}}}}}
		resp, err := holder.loop.Engine.Read(read, holder.Replicas.Get(theRange).State.Desc)
		c.must(err)
		sum, err = strconv.ParseInt(string(resp.Result.Results[0].Kvs[0].Value), 10, 64)
		c.must(err)
		return sum, resp.Revision
	}
	answered := 0
	for serial := range uint64(writes) {
		ops := []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Key: count, Delta: 1}}}, {Op: &api.Op_Get{Get: &api.Get{Key: large}}}}
		holder.Server.Submit(&api.Request{Id: id(serial), Batch: &api.Batch{ThenOps: ops}}, func(resp *api.Response) {
			answered++
			sum, revision := stored()
			switch later := sum - resp.Result.Results[0].Number; {
			case later < 0 || later > apply.MaxCommitBytes/valueBytes:
				t.Fatalf("write %d was answered with %d writes committed", answered, sum)
			case revision != resp.Revision+later:
				t.Fatalf("the engine has the write of entry %d, and its progress is entry %d", resp.Revision+later, revision)
			}
		})
	}
	c.await("every answer", func() bool { return answered == writes })
}
