package placement

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/keys"
	"tallybrook.example/leasekeeper/internal/system"
)

const (
	group        = system.Placement + "{policies}/"
	versionKey   = group + "version"
	nearnessKey  = group + "nearness"
	policyPrefix = group + "prefix/"
)

// ErrNoPolicy means that the prefix has no policy to remove.
var ErrNoPolicy = errors.New("no policy has exactly that prefix")

// Rules is what the placement range holds.
type Rules struct {
	// Version rises with each change, from 1.
	Version  uint64
	Table    *Table
	Nearness Nearness
	Restore  Restore `json:",omitzero"`
}

// Seed writes r as a new cluster's.
func (r Rules) Seed(seed system.Seed) error {
	nearness, err := json.Marshal(r.Nearness)
	if err != nil {
		return err
	}
	seed([]byte(nearnessKey), nearness)
	for _, p := range r.Table.Policies() {
		seed(p.record())
	}
	seed([]byte(versionKey), strconv.AppendUint(nil, r.Version, 10))
	return r.Restore.seed(seed)
}

func (p Policy) record() (key, value []byte) {
	return append([]byte(policyPrefix), p.Prefix...), []byte(strings.Join(p.Regions, ","))
}

// Refresh returns the present rules. If they are still r, that costs one small read.
func (r Rules) Refresh(ctx context.Context, do system.Do) (Rules, error) {
	// The version is read first: a change during the scan then leaves it behind,
	// and the next Refresh reads everything again.
	value, err := do.Get(ctx, []byte(versionKey))
	if err != nil {
		return r, fmt.Errorf("reading the placement range: %w", err)
	}
	var next Rules
	if next.Version, err = strconv.ParseUint(string(value), 10, 64); err != nil {
		return r, fmt.Errorf("the placement range's version: %w", err)
	}
	if next.Version == r.Version {
		return r, nil
	}
	kvs, err := do.Scan(ctx, keys.Prefix([]byte(group)), 0)
	if err != nil {
		return r, fmt.Errorf("reading the placement range: %w", err)
	}
	var policies []Policy
	for _, kv := range kvs {
		if prefix, ok := bytes.CutPrefix(kv.Key, []byte(policyPrefix)); ok {
			policies = append(policies, Policy{slices.Clone(prefix), strings.Split(string(kv.Value), ",")})
		} else if string(kv.Key) == nearnessKey {
			if err := json.Unmarshal(kv.Value, &next.Nearness); err != nil {
				return r, fmt.Errorf("the placement range's round trips: %w", err)
			}
		} else if string(kv.Key) == restoreKey {
			if err := json.Unmarshal(kv.Value, &next.Restore); err != nil {
				return r, fmt.Errorf("the placement range's record of a restore: %w", err)
			}
		}
	}
	if next.Table, err = NewTable(policies); err != nil {
		return r, err
	}
	return next, nil
}

// Set stores p in place of any policy with the same prefix, or removes that
// policy if p has no regions. r may be out of date.
func (r Rules) Set(ctx context.Context, do system.Do, p Policy) error {
	return do.Swap(ctx, func() (_ *api.Batch, err error) {
		if r, err = r.Refresh(ctx, do); err != nil {
			return nil, err
		}
		others := slices.DeleteFunc(slices.Clone(r.Table.Policies()), func(old Policy) bool { return bytes.Equal(old.Prefix, p.Prefix) })
		key, value := p.record()
		change := system.Delete(key)
		if len(p.Regions) > 0 {
			// Every node must be able to load what is stored.
			if _, err := NewTable(append(others, p)); err != nil {
				return nil, err
			}
			change = system.Put(key, value)
		} else if len(others) == len(r.Table.Policies()) {
			return nil, fmt.Errorf("%w: %q", ErrNoPolicy, p.Prefix)
		}
		return &api.Batch{
			Conditions: system.If([]byte(versionKey), api.Comparison_COMPARISON_EQUAL, strconv.AppendUint(nil, r.Version, 10)),
			ThenOps:    []*api.Op{change, system.Put([]byte(versionKey), strconv.AppendUint(nil, r.Version+1, 10))},
		}, nil
	})
}

// MarshalJSON encodes the table as its policies.
func (t *Table) MarshalJSON() ([]byte, error) { return json.Marshal(t.Policies()) }

// UnmarshalJSON is the inverse of MarshalJSON, for a table not yet in use.
func (t *Table) UnmarshalJSON(data []byte) error {
	var policies []Policy
	if err := json.Unmarshal(data, &policies); err != nil {
		return err
	}
	decoded, err := NewTable(policies)
	if err == nil {
		*t = *decoded
	}
	return err
}
