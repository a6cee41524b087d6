package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// The cluster's list of revoked keys is one value in the placement range. Its digest is beside
// it, so that each node can ask every second whether it has changed.
var (
	listKey   = []byte(system.Placement + "{revoked}/list")
	digestKey = []byte(system.Placement + "{revoked}/digest")
)

// maxRevoked entries, with names of up to maxName bytes, fit in a value of 1 MiB.
const maxRevoked, maxName = 8000, 64

// list is in order of key, with no key twice. It never changes once made.
type list []*api.RevokedKey

// with returns the keys that are in either list. The result is the same in whatever order lists
// are merged, so nodes that have heard the same have the same digest.
func (l list) with(more []*api.RevokedKey) list {
	all := slices.DeleteFunc(slices.Concat(l, more), func(k *api.RevokedKey) bool { return len(k.GetKey()) != len(auth.KeyID{}) })
	slices.SortFunc(all, func(a, b *api.RevokedKey) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.UnixMilli, b.UnixMilli), cmp.Compare(a.Name, b.Name))
	})
	return slices.CompactFunc(all, func(a, b *api.RevokedKey) bool { return bytes.Equal(a.Key, b.Key) })
}

func (l list) has(key []byte) bool {
	return slices.ContainsFunc(l, func(k *api.RevokedKey) bool { return bytes.Equal(k.GetKey(), key) })
}

func (l list) encode() []byte {
	data, _ := (&api.RevokedKeys{Keys: l}).MarshalVT() // These fields always encode.
	return data
}

func (l list) digest() []byte {
	sum := sha256.Sum256(l.encode())
	return sum[:]
}

func decodeList(data []byte) (list, error) {
	var decoded api.RevokedKeys
	if err := decoded.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("the list of revoked certificates is damaged: %w", err)
	}
	return list(nil).with(decoded.Keys), nil
}

// Revocations is what one node knows to be revoked. It is safe for concurrent use.
//
// The list only grows, so a node may take keys from anywhere in the cluster: the placement range,
// another node, or its own file. It gives the range back any that a recovery has lost.
type Revocations struct {
	// enforce is given every revoked key, each time that there are more.
	enforce func(map[auth.KeyID]bool)
	grown   chan struct{}

	mu     sync.Mutex
	known  list
	digest []byte
	// onDisk is how many keys the node's file has, or noFile.
	onDisk int
}

const noFile = -1

// NewRevocations returns an empty list, whose keys will be passed to enforce.
func NewRevocations(enforce func(map[auth.KeyID]bool)) *Revocations {
	return &Revocations{enforce: enforce, grown: make(chan struct{}, 1), digest: list(nil).digest(), onDisk: noFile}
}

// Known returns the revoked keys. The caller must not change them.
func (r *Revocations) Known() []*api.RevokedKey {
	known, _ := r.current()
	return known
}

func (r *Revocations) current() (_ list, digest []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.known, r.digest
}

// Learn shuts the keys out of this node at once. It never waits.
func (r *Revocations) Learn(keys []*api.RevokedKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := len(r.known)
	r.known = r.known.with(keys)
	if r.digest = r.known.digest(); len(r.known) == before {
		return
	}
	set := make(map[auth.KeyID]bool, len(r.known))
	for _, k := range r.known {
		set[auth.KeyID(k.Key)] = true
	}
	r.enforce(set)
	r.askToSave()
}

func (r *Revocations) askToSave() {
	select {
	case r.grown <- struct{}{}:
	default:
	}
}

// Grown yields when the list should be saved again.
func (r *Revocations) Grown() <-chan struct{} { return r.grown }

// Save gives the list to write, which must make it durable. Calls must not overlap.
func (r *Revocations) Save(write func([]byte) error) error {
	known := list(r.Known())
	if r.saved(known) {
		return nil
	}
	err := write(known.encode())
	if err == nil {
		r.noteSaved(known)
	}
	return err
}

func (r *Revocations) noteSaved(keys list) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.onDisk = len(keys)
}

// saved reports whether the disk has a list that Known once returned. Lists only grow, so their lengths tell.
func (r *Revocations) saved(known list) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.onDisk >= len(known)
}

// Load learns what Save wrote.
func (r *Revocations) Load(data []byte) error {
	saved, err := decodeList(data)
	if err == nil {
		r.noteSaved(saved)
	}
	r.Learn(saved)
	return err
}

// readStored returns the placement range's list, or reports that it has the given digest.
func readStored(ctx context.Context, do system.Do, digest []byte) (_ list, same bool, _ error) {
	get := &api.Op{Op: &api.Op_Get{Get: &api.Get{Key: listKey}}}
	result, err := do.Batch(ctx, &api.Batch{Conditions: system.If(digestKey, api.Comparison_COMPARISON_EQUAL, digest), ElseOps: []*api.Op{get}})
	if err != nil || result.Succeeded || len(result.Results[0].Kvs) == 0 {
		return nil, result.GetSucceeded(), err
	}
	stored, err := decodeList(result.Results[0].Kvs[0].Value)
	return stored, false, err
}

// store adds keys to the placement range's list, if allow agrees given what is there, and then learns all of it.
func (r *Revocations) store(ctx context.Context, do system.Do, keys []*api.RevokedKey, allow func(stored list) error) error {
	var merged list
	err := do.Swap(ctx, func() (*api.Batch, error) {
		stored, _, err := readStored(ctx, do, nil)
		if err == nil {
			err = allow(stored)
		}
		if merged = stored.with(keys); err != nil || bytes.Equal(merged.digest(), stored.digest()) {
			return nil, err
		}
		unchanged := system.If(digestKey, api.Comparison_COMPARISON_EQUAL, stored.digest())
		if len(stored) == 0 {
			unchanged = []*api.Condition{{Key: digestKey, Target: api.Target_TARGET_VERSION}}
		}
		return &api.Batch{Conditions: unchanged, ThenOps: []*api.Op{system.Put(listKey, merged.encode()), system.Put(digestKey, merged.digest())}}, nil
	})
	if err == nil {
		r.Learn(merged)
	}
	return err
}

// refresh leaves the node and the placement range each with all that either had.
func (r *Revocations) refresh(ctx context.Context, do system.Do) error {
	known, digest := r.current()
	stored, same, err := readStored(ctx, do, digest)
	if err != nil || same || len(stored)+len(known) == 0 {
		return err
	}
	r.Learn(stored)
	if known, digest = r.current(); bytes.Equal(digest, stored.digest()) {
		return nil
	}
	return r.store(ctx, do, known, func(list) error { return nil })
}
