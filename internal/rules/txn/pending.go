package txn

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// Unseen returns a group's parts whose outcomes a read that begins now may miss.
func (q *Queue[T]) Unseen(t *Table, group []byte) []*Record {
	parts := slices.Clone(t.OpenIn(group))
	for _, r := range q.Unapplied {
		if bytes.Equal(r.Group, group) {
			parts = append(parts, r)
		}
	}
	return parts
}

// FixedPuts has keys that commuting parts put under fixed names.
type FixedPuts map[string]bool

// FixedPutsOf collects those of parts.
func FixedPutsOf(parts []*Record) FixedPuts {
	puts := FixedPuts{}
	for _, r := range parts {
		if r.footprint == nil {
			continue
		}
		for _, put := range r.reach().puts {
			if len(put.KeySplices) == 0 {
				puts[string(put.Key)] = true
			}
		}
	}
	return puts
}

// Among says which of the keys that a scan has found are put.
func (puts FixedPuts) Among(kvs []*api.KeyValue) *api.PendingPuts {
	pending := new(api.PendingPuts)
	for i, kv := range kvs {
		if puts[string(kv.Key)] {
			pending.Positions = append(pending.Positions, uint32(i))
		}
	}
	return pending
}
