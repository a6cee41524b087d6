package sim

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	reportEvery = 400 * time.Millisecond
	auditEvery  = 700 * time.Millisecond
)

// replicaWatch checks that a range's replicas agree about each entry of its log.
type replicaWatch struct {
	*world
	// histories has the leases seen in each range, in order of index.
	histories map[ranges.ID][]leaseAt
	digests   map[entryID]digest
	// spoiled means that a script has made replicas differ, until the cluster has settled.
	spoiled bool
}

type leaseAt struct {
	index uint64
	lease lease.Lease
}

type entryID struct {
	id    ranges.ID
	index uint64
}

type digest struct {
	sum  uint32
	node ranges.NodeID
}

// follows reports whether a range can have the lease later at some time after earlier.
// A new holder's expiration is on another clock, so only one lease's are compared.
func follows(earlier, later lease.Lease) bool {
	return later.Sequence > earlier.Sequence ||
		later.Sequence == earlier.Sequence && later.Holder == earlier.Holder && later.Expires >= earlier.Expires && (later.Released || !earlier.Released)
}

func (c *replicaWatch) checkLease(p *process, r *stats.Report) {
	id, seen := r.Desc.ID, c.histories[r.Desc.ID]
	i, known := slices.BinarySearchFunc(seen, r.Applied, func(l leaseAt, index uint64) int { return cmp.Compare(l.index, index) })
	conflict := func(other leaseAt) {
		violated(id, "%v has lease %+v at entry %d, and it was %+v at entry %d", p, r.Lease, r.Applied, other.lease, other.index)
	}
	switch {
	case known && seen[i].lease != r.Lease, i < len(seen) && !follows(r.Lease, seen[i].lease):
		conflict(seen[i])
	case i > 0 && !follows(seen[i-1].lease, r.Lease):
		conflict(seen[i-1])
	case !known:
		c.histories[id] = slices.Insert(seen, i, leaseAt{r.Applied, r.Lease})
	}
}

func (c *replicaWatch) auditOne() {
	if p := pick(c.world, c.machines...).process; p != nil && !c.spoiled {
		c.audit(p)
	}
}

// audit compares all that p stores for each range, request IDs included, with what
// any other replica stored at the same index.
func (c *replicaWatch) audit(p *process) {
	c.owners.check(p, p.owned())
	states, _, err := p.engine.Load()
	must(err)
	for _, st := range states {
		sum, snap := crc32.New(castagnoli), p.engine.Snapshot(st, 0)
		_, err := snap.WriteTo(sum)
		snap.Close()
		if state.IsDamage(err) {
			continue
		}
		must(err)
		at := entryID{st.Desc.ID, st.Applied.Index}
		if other, ok := c.digests[at]; !ok {
			c.digests[at] = digest{sum.Sum32(), p.node}
		} else if other.sum != sum.Sum32() {
			violated(at.id, "%v and n%d store different data at entry %d", p, other.node, at.index)
		}
	}
}

// stored returns the group's keys as p's engine has them, with no regard for leases.
func (p *process) stored(desc *ranges.Descriptor, g group) []*api.KeyValue {
	resp, err := p.engine.Read(&api.Request{Space: g.space(), Batch: scan(g.key(entryKey), g.key(endKey))}, desc)
	must(err)
	if resp.Error != nil || len(resp.Result.Results[0].Resume) > 0 {
		violated(desc.ID, "%v cannot scan %v: %v", p, g, resp.Error)
	}
	return resp.Result.Results[0].Kvs
}

// report returns the latest that p gave of the range, or nil.
func (p *process) report(id ranges.ID) *stats.Report {
	if i := slices.IndexFunc(p.reports, func(r stats.Report) bool { return r.Desc.ID == id }); i >= 0 {
		return &p.reports[i]
	}
	return nil
}
