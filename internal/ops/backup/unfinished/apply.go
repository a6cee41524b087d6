package unfinished

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Visitor is shown keys in order, each of which lasts until it returns.
type Visitor = func(*api.KeyValue) error

// Copy is a backup's copy of one range.
type Copy struct {
	// Read is as state.ReadExport.
	Read     func(Visitor) error
	Revision int64
	Instant  time.Time
}

// Apply shows visit the copy's keys as they are once the given parts of its groups have committed, in
// that order. It keeps one of those groups in memory at a time.
func (c Copy) Apply(parts []*txn.Record, visit Visitor) error {
	parts = slices.SortedStableFunc(slices.Values(parts), func(a, b *txn.Record) int { return bytes.Compare(a.Group, b.Group) })
	// held has the keys that have been read of the first part's group.
	var held group
	finishGroup := func() error {
		revision := c.Revision
		for name := parts[0].Group; len(parts) > 0 && bytes.Equal(parts[0].Group, name); parts = parts[1:] {
			revision++
			if err := held.commit(parts[0], revision, c.Instant); err != nil {
				return err
			}
		}
		return held.drain(visit)
	}
	err := c.Read(func(kv *api.KeyValue) error {
		if len(kv.Key) == 0 {
			return nil
		}
		for len(parts) > 0 && bytes.Compare(kv.Key, parts[0].Group) >= 0 {
			if bytes.Equal(keys.Group(kv.Key), parts[0].Group) {
				held.set(kv.Key, batch.Record{Value: kv.Value, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version})
				return nil
			}
			if err := finishGroup(); err != nil {
				return err
			}
		}
		return visit(kv)
	})
	for err == nil && len(parts) > 0 {
		err = finishGroup()
	}
	return err
}

// group is a batch.View of one key group. It is in the order of its keys.
type group []entry

type entry struct {
	key []byte
	batch.Record
}

func (g *group) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(*g, key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
}

func (g *group) Get(key []byte) (batch.Record, error) {
	if i, found := g.find(key); found {
		return (*g)[i].Record, nil
	}
	return batch.Record{}, nil
}

func (g *group) Scan(span keys.Span, reverse bool, visit func([]byte, batch.Record) bool) error {
	first, _ := g.find(span.Start)
	end := len(*g)
	if len(span.End) > 0 {
		end, _ = g.find(span.End)
	}
	inOrder := slices.All((*g)[first:end])
	if reverse {
		inOrder = slices.Backward((*g)[first:end])
	}
	inOrder(func(_ int, e entry) bool { return visit(e.key, e.Record) })
	return nil
}

// set copies its arguments.
func (g *group) set(key []byte, r batch.Record) {
	r.Value = bytes.Clone(r.Value)
	switch i, found := g.find(key); {
	case found && r.Exists():
		(*g)[i].Record = r
	case found:
		*g = slices.Delete(*g, i, i+1)
	case r.Exists():
		*g = slices.Insert(*g, i, entry{bytes.Clone(key), r})
	}
}

func (g *group) commit(r *txn.Record, revision int64, at time.Time) error {
	var resp api.Response
	e := batch.Evaluator{UnixMilli: at.UnixMilli(), Stage: batch.Committing}
	if err := e.Run(batch.Whole(r.BatchOn(r.Day)), g, keys.Span{}, revision, &resp); err != nil {
		return err
	}
	if resp.Error != nil {
		return fmt.Errorf("transaction %v had committed, and its part in key group %q cannot be applied: %s", r.ID, r.Group, resp.Error.Message)
	}
	for key, record := range e.Writes() {
		g.set(key, record)
	}
	return nil
}

func (g *group) drain(visit Visitor) error {
	for _, e := range *g {
		if err := visit(&api.KeyValue{Key: e.key, Value: e.Value, CreateRevision: e.CreateRevision, ModRevision: e.ModRevision, Version: e.Version}); err != nil {
			return err
		}
	}
	*g = nil
	return nil
}
