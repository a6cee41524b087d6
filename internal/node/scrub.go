package node

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/scrub"
	"tallybrook.example/leasekeeper/internal/store/repair"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// scrubFile keeps the scrub's place. It lies with the tables whose numbers it names.
const scrubFile = "SCRUB"

func (m *member) newScrubber() *scrub.Scrubber {
	return scrub.New(scrub.Config{
		Node: m.id.Node, Engine: m.engine, Replicas: m.replicas, Held: m.held, Compare: m.compare, CompareAtHolder: m.compareAtHolder,
		FS: m.cfg.FS, Path: m.cfg.FS.PathJoin(m.dir.StatePath(), scrubFile), Now: m.store.Peers.Now, Admission: m.store.Server.Admission(), Logger: m.log,
	})
}

func (m *member) replicas() (all []*ranges.Descriptor) {
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		for desc := range m.store.Replicas.Descriptors(space) {
			all = append(all, desc)
		}
	}
	return all
}

func (m *member) held() (all []*ranges.Descriptor) {
	for _, lease := range m.store.Replicas.Leases() {
		all = append(all, lease.Desc)
	}
	return all
}

func (m *member) compare(ctx context.Context, id ranges.ID) (*api.CompareRangeResponse, error) {
	var c repair.Comparison
	ended := make(chan error, 1)
	m.store.Repairer.Compare(id, func(result repair.Comparison, err error) {
		c = result
		ended <- err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-ended:
		if err != nil {
			return nil, err
		}
	}
	numbers := func(nodes []ranges.NodeID) (out []uint32) {
		for _, node := range nodes {
			out = append(out, uint32(node))
		}
		return out
	}
	return &api.CompareRangeResponse{Agreed: numbers(c.Agreed), Differing: numbers(c.Differed), Unchecked: numbers(c.Unchecked), Outvoted: c.Repairing}, nil
}

func (m *member) compareAtHolder(ctx context.Context, desc *ranges.Descriptor) (*api.CompareRangeResponse, error) {
	_, holder := m.store.Replicas.Lookup(desc.Space, desc.Span.Start, false)
	if holder == 0 || holder == m.id.Node {
		return nil, replicas.ErrNotHolder
	}
	conn, err := m.transport.Conn(holder)
	if err != nil {
		return nil, err
	}
	return api.NewScrubClient(conn).CompareRange(ctx, &api.CompareRangeRequest{RangeId: uint64(desc.ID)})
}
