// Package merger takes a range through its merge into the one before it: it seals the range, and
// carries its contents to the other's holder.
//
// A seal is final, and the range's keys are not served from then until the merge. So Merge first makes sure
// that the other range is served and could take them. Any replica that is sealed can finish the merge, any number
// of times, and the store checks each step again. A wrong decision here costs time, never a right answer.
package merger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

const (
	// stepTimeout bounds the wait for a node that has stopped. It covers the largest contents on a slow link.
	stepTimeout = 2 * time.Second
	// Finish tries every retryEvery, for finishTimeout.
	retryEvery, finishTimeout = 50 * time.Millisecond, 4 * time.Second
)

// Store is what this package needs of the node's store.
type Store interface {
	Seal(id ranges.ID, generation uint64, done func(error))
	Contents(id ranges.ID, done func(state.Contents, error))
	Forget(proofs ...*ranges.Descriptor)
}

// Merger connects merges to their node. It keeps no state.
type Merger struct {
	Store  Store
	View   func() *membership.View
	Locate func(context.Context, *api.LocateRequest) (*api.LocateResponse, error)
	// Node returns the service of a node, which may be this one.
	Node func(ranges.NodeID) (api.AdminLocalServer, error)
}

// Merge joins a range that is served here to the one before it, if accept has nothing against that one.
// It returns the range that results. After replicas.ErrOutcomeUnknown the merge may yet finish.
func (m *Merger) Merge(ctx context.Context, desc *ranges.Descriptor, accept func(left *api.ReplicaView) error) (*ranges.Descriptor, error) {
	sealed, err := desc.Seal()
	if err != nil {
		return nil, err
	}
	left, err := m.holderBefore(ctx, desc)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(m.allows(ranges.FromProto(left.GetRange()), sealed), accept(left)); err != nil {
		return nil, err
	}
	_, err = await(ctx, func(done func(struct{}, error)) {
		m.Store.Seal(desc.ID, desc.Generation, func(err error) { done(struct{}{}, err) })
	})
	if err != nil {
		return nil, err
	}
	merged, err := m.finish(context.WithoutCancel(ctx), sealed, left)
	if err != nil {
		return nil, fmt.Errorf("%w: range %d is sealed, and its nodes will go on trying to merge it: %s", replicas.ErrOutcomeUnknown, desc.ID, err.Error())
	}
	return merged, nil
}

func (m *Merger) allows(left, sealed *ranges.Descriptor) error {
	merged, err := left.Merge(sealed)
	switch rules := m.View().Rules; {
	case left.RecoveryEpoch() != sealed.RecoveryEpoch():
		// Each caller and feed would be told that some of the keys may have lost writes.
		return fmt.Errorf("ranges %d and %d are in different recovery epochs, so they cannot be merged", left.ID, sealed.ID)
	case err != nil:
		return fmt.Errorf("%w: %w", replicas.ErrBusy, err)
	case rules.Restore.Unfinished:
		return errors.New("the cluster is being restored")
	case rules.Table.Boundary(merged.Span) != nil:
		return fmt.Errorf("a placement policy needs ranges %d and %d apart: 'leasekeeper placement list' shows the policies", left.ID, sealed.ID)
	case slices.ContainsFunc(left.Replicas, func(r ranges.Replica) bool { return !rules.Table.Confinement(merged).Admits(r.Region) }):
		return fmt.Errorf("%w: range %d has yet to leave a region where these keys may not be", replicas.ErrBusy, left.ID)
	}
	return nil
}

// Finish merges a range whose replica here is sealed. If that has been done, it has the replica deleted.
func (m *Merger) Finish(ctx context.Context, sealed *ranges.Descriptor) error {
	_, err := m.finish(ctx, sealed, nil)
	return err
}

// finish starts with the given holder, unless that is nil.
func (m *Merger) finish(ctx context.Context, sealed *ranges.Descriptor, left *api.ReplicaView) (*ranges.Descriptor, error) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	contents, unread := await(ctx, func(done func(state.Contents, error)) { m.Store.Contents(sealed.ID, done) })
	for ; ; left = nil {
		proof, err := (*ranges.Descriptor)(nil), unread
		if unread == nil {
			proof, err = m.handOver(ctx, sealed, contents, left)
		}
		if err != nil {
			// Another replica may have been first.
			if now, _ := m.locate(ctx, sealed.Span.Start, false); now != nil && now.Absorbs(sealed) {
				proof, err = now, nil
			}
		}
		if err == nil {
			m.Store.Forget(proof)
			return proof, nil
		}
		if !system.Pause(ctx, retryEvery) {
			return nil, err
		}
	}
}

func (m *Merger) handOver(ctx context.Context, sealed *ranges.Descriptor, contents state.Contents, left *api.ReplicaView) (_ *ranges.Descriptor, err error) {
	if left == nil {
		if left, err = m.holderBefore(ctx, sealed); err != nil {
			return nil, err
		}
	}
	if now := ranges.FromProto(left.GetRange()); now.Absorbs(sealed) {
		return now, nil
	}
	holder, err := m.Node(ranges.NodeID(left.GetNodeId()))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	merged, err := holder.Absorb(ctx, &api.AbsorbRequest{Contents: contents})
	if err != nil {
		return nil, err
	}
	return ranges.FromProto(merged), nil
}

func (m *Merger) locate(ctx context.Context, key []byte, before bool) (*ranges.Descriptor, error) {
	resp, err := m.Locate(ctx, &api.LocateRequest{Key: key, Before: before, Limit: 1})
	if err != nil {
		return nil, err
	} else if len(resp.GetRanges()) == 0 {
		return nil, fmt.Errorf("the directory has no range for key %q", key)
	}
	return ranges.FromProto(resp.Ranges[0].GetRange()), nil
}

// holderBefore returns the view of the replica that serves the keys just before desc's.
func (m *Merger) holderBefore(ctx context.Context, desc *ranges.Descriptor) (*api.ReplicaView, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	listed, err := m.locate(ctx, desc.Span.Start, true)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", replicas.ErrBusy, err)
	}
	answers := make(chan *api.ReplicaView, len(listed.Replicas))
	for _, member := range listed.Replicas {
		go func() { answers <- m.ask(ctx, member.Node, listed.Span.Start) }()
	}
	for range listed.Replicas {
		view := <-answers
		if span := (keys.Span{Start: view.GetRange().GetStart(), End: view.GetRange().GetEnd()}); view.GetServing() && span.ContainsBefore(desc.Span.Start) {
			return view, nil
		}
	}
	return nil, fmt.Errorf("%w: the range before range %d has no holder that answers", replicas.ErrBusy, desc.ID)
}

// ask returns the node's view of the range that has key, or nil.
func (m *Merger) ask(ctx context.Context, id ranges.NodeID, key []byte) *api.ReplicaView {
	node, err := m.Node(id)
	if err != nil {
		return nil
	}
	resp, _ := node.Replicas(ctx, &api.ReplicasRequest{One: &api.RangeRef{Key: key}})
	if len(resp.GetReplicas()) == 0 {
		return nil
	}
	return resp.Replicas[0]
}

// await returns what start hands to its callback, unless ctx ends first.
func await[T any](ctx context.Context, start func(done func(T, error))) (value T, _ error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	start(func(value T, err error) { results <- result{value, err} })
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return value, fmt.Errorf("%w: %w", replicas.ErrOutcomeUnknown, ctx.Err())
	}
}
