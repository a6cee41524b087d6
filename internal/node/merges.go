package node

import (
	"context"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/merger"
	"tallybrook.example/leasekeeper/internal/ops/admin"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/lifecycle"
	"tallybrook.example/leasekeeper/internal/store/repair"
)

// serveMerges lets the allocator and operators merge ranges.
func (m *member) serveMerges(local *admin.Local, operators *admin.Service) {
	m.merger = merger.Merger{Store: mergersStore{m.store.Repairer, m.store.Lifecycle}, View: m.tracker.View, Locate: m.directory.Locate, Node: operators.Node}
	local.Merges = operatorsMerges{m}
}

// mergersStore is the store as the merger sees it.
type mergersStore struct {
	*repair.Service
	lifecycle *lifecycle.Service
}

func (s mergersStore) Forget(proofs ...*ranges.Descriptor) { s.lifecycle.Forget(proofs...) }

// operatorsMerges implements admin.Merges.
type operatorsMerges struct{ member *member }

func (o operatorsMerges) Merge(ctx context.Context, desc *ranges.Descriptor) (*ranges.Descriptor, error) {
	if err := o.member.version.Require(version.Merges); err != nil {
		return nil, err
	}
	return o.member.merger.Merge(ctx, desc, func(*api.ReplicaView) error { return nil })
}

func (o operatorsMerges) Absorb(contents state.Contents, done func(*ranges.Descriptor, error)) {
	o.member.store.Lifecycle.Merge(contents, done)
}
