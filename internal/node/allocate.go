package node

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/allocator"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/store"
)

// sampledStore is the store as requests reach it, in view of the allocator.
type sampledStore struct {
	*store.Store
	sampler *allocator.Sampler
}

func (s sampledStore) Submit(req *api.Request, done func(*api.Response)) {
	s.sampler.Observe(req)
	s.Store.Submit(req, done)
}

func (m *member) sampled() sampledStore { return sampledStore{m.store, &m.sampler} }

func (m *member) allocate(ctx context.Context) {
	allocator.Run(ctx, allocator.Config{
		Node: m.id.Node, Limits: m.cfg.Limits, Store: m.store, Engine: m.engine, Sampler: &m.sampler,
		View: m.tracker.View, NextRangeID: membership.NewRangeIDs(m.router.Do).Next, Locate: m.directory.Locate,
		ReadLiveness: func(ctx context.Context) (membership.Liveness, error) {
			return membership.ReadLiveness(ctx, m.router.Do)
		},
		Clock: m.cfg.Clock, Logger: m.log,
	})
}
