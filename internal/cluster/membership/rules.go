package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

const (
	rulesGroup      = system.Placement + "{policies}/"
	rulesVersionKey = rulesGroup + "version"
	nearnessKey     = rulesGroup + "nearness"
	measuredKey     = rulesGroup + "measured"
	restoreKey      = rulesGroup + "restore"
	policyPrefix    = rulesGroup + "prefix/"

	// onlySuffix follows the regions of a policy that confines its keys. No region has a space.
	onlySuffix = " only"
)

// ErrNoPolicy means that the prefix has no policy to remove.
var ErrNoPolicy = errors.New("no policy has exactly that prefix")

// seedRules writes r as a new cluster's.
func seedRules(r placement.Rules, seed system.Seed) error {
	nearness, err := json.Marshal(r.Nearness)
	if err != nil {
		return err
	}
	seed([]byte(nearnessKey), nearness)
	if len(r.Measured) > 0 {
		measured, err := json.Marshal(r.Measured)
		if err != nil {
			return err
		}
		seed([]byte(measuredKey), measured)
	}
	for _, p := range r.Table.Policies() {
		seed(policyRecord(p))
	}
	seed([]byte(rulesVersionKey), strconv.AppendUint(nil, r.Version, 10))
	return seedRestore(r.Restore, seed)
}

func policyRecord(p placement.Policy) (key, value []byte) {
	value = []byte(strings.Join(p.Regions, ","))
	if p.Only {
		value = append(value, onlySuffix...)
	}
	return append([]byte(policyPrefix), p.Prefix...), value
}

// areStored reports whether the placement range has exactly r, and not just its version.
func areStored(ctx context.Context, do system.Do, r placement.Rules) (bool, error) {
	kvs, err := do.Scan(ctx, keys.Prefix([]byte(rulesGroup)), 0)
	if err != nil {
		return false, fmt.Errorf("reading the placement range: %w", err)
	}
	stored, cached := map[string]string{}, map[string]string{}
	for _, kv := range kvs {
		stored[string(kv.Key)] = string(kv.Value)
	}
	err = seedRules(r, func(key, value []byte) { cached[string(key)] = string(value) })
	return maps.Equal(stored, cached), err
}

// refreshRules returns the present rules. If they are still r, that costs one small read.
func refreshRules(ctx context.Context, do system.Do, r placement.Rules) (placement.Rules, error) {
	// The version is read first: a change during the scan then leaves it behind,
	// and the next call reads everything again.
	value, err := do.Get(ctx, []byte(rulesVersionKey))
	if err != nil {
		return r, fmt.Errorf("reading the placement range: %w", err)
	}
	var next placement.Rules
	if next.Version, err = strconv.ParseUint(string(value), 10, 64); err != nil {
		return r, fmt.Errorf("the placement range's version: %w", err)
	}
	if next.Version == r.Version {
		return r, nil
	}
	kvs, err := do.Scan(ctx, keys.Prefix([]byte(rulesGroup)), 0)
	if err != nil {
		return r, fmt.Errorf("reading the placement range: %w", err)
	}
	var policies []placement.Policy
	for _, kv := range kvs {
		switch key := string(kv.Key); {
		case strings.HasPrefix(key, policyPrefix):
			regions, only := strings.CutSuffix(string(kv.Value), onlySuffix)
			policies = append(policies, placement.Policy{Prefix: []byte(key[len(policyPrefix):]), Regions: strings.Split(regions, ","), Only: only})
		case key == nearnessKey:
			err = json.Unmarshal(kv.Value, &next.Nearness)
		case key == measuredKey:
			err = json.Unmarshal(kv.Value, &next.Measured)
		case key == restoreKey:
			err = json.Unmarshal(kv.Value, &next.Restore)
		}
		if err != nil {
			return r, fmt.Errorf("the placement range's %q: %w", kv.Key, err)
		}
	}
	if next.Table, err = placement.NewTable(policies); err != nil {
		return r, err
	}
	return next, nil
}

// storePolicy stores p in place of any policy with the same prefix, or removes that
// policy if p has no regions. r may be out of date.
func storePolicy(ctx context.Context, do system.Do, r placement.Rules, p placement.Policy) error {
	return do.Swap(ctx, func() (_ *api.Batch, err error) {
		if r, err = refreshRules(ctx, do, r); err != nil {
			return nil, err
		}
		others := slices.DeleteFunc(slices.Clone(r.Table.Policies()), func(old placement.Policy) bool { return bytes.Equal(old.Prefix, p.Prefix) })
		key, value := policyRecord(p)
		change := system.Delete(key)
		if len(p.Regions) > 0 {
			if old := r.Table.At(p.Prefix); old.Only && !p.Only && bytes.Equal(old.Prefix, p.Prefix) {
				return nil, fmt.Errorf("%w: the keys under %q may be only in %s: add --only, or unset that policy first to let them leave",
					placement.ErrInvalid, p.Prefix, strings.Join(old.Regions, ","))
			}
			// Every node must be able to load what is stored.
			if _, err := placement.NewTable(append(others, p)); err != nil {
				return nil, err
			}
			change = system.Put(key, value)
		} else if len(others) == len(r.Table.Policies()) {
			return nil, fmt.Errorf("%w: %q", ErrNoPolicy, p.Prefix)
		} else if _, err := placement.NewTable(others); err != nil {
			return nil, err // A longer prefix would fall under a confinement that it breaks.
		}
		return changeRules(r, change), nil
	})
}

// changeRules returns the batch that makes a change, if r is what is stored.
func changeRules(r placement.Rules, change *api.Op) *api.Batch {
	return &api.Batch{
		Conditions: system.If([]byte(rulesVersionKey), api.Comparison_COMPARISON_EQUAL, strconv.AppendUint(nil, r.Version, 10)),
		ThenOps:    []*api.Op{change, system.Put([]byte(rulesVersionKey), strconv.AppendUint(nil, r.Version+1, 10))},
	}
}

// NoteRoundTrip stores a measurement, if it is the first of its regions or shows that the last one met a queue.
// Only ever falling, and by a third and a millisecond at least, it cannot carry replicas back and forth.
func (t *Tracker) NoteRoundTrip(ctx context.Context, trip placement.RoundTrip) error {
	r := t.View().Rules
	err := t.do.Swap(ctx, func() (_ *api.Batch, err error) {
		if r, err = refreshRules(ctx, t.do, r); err != nil {
			return nil, err
		}
		if known, _ := r.Measured.Between(trip.A, trip.B); trip.Time > known/3*2-time.Millisecond {
			return nil, nil
		}
		measured, err := json.Marshal(r.Measured.With(trip))
		return changeRules(r, system.Put([]byte(measuredKey), measured)), err
	})
	if err != nil {
		return err
	}
	return t.RefreshRules(ctx)
}

// FinishRestore records that all of the backup is in the cluster.
func FinishRestore(ctx context.Context, do system.Do, r placement.Restore) error {
	r.Unfinished = false
	finished, err := json.Marshal(r)
	if err != nil {
		return err
	}
	_, err = do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{
		system.Put([]byte(restoreKey), finished),
		{Op: &api.Op_Add{Add: &api.Add{Key: []byte(rulesVersionKey), Delta: 1}}},
	}})
	return err
}

func seedRestore(r placement.Restore, seed system.Seed) error {
	if r.Backup == "" {
		return nil
	}
	value, err := json.Marshal(r)
	seed([]byte(restoreKey), value)
	return err
}
