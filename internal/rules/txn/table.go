package txn

import (
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Table has the records of one range, as of the last write that its holder has evaluated.
// The zero Table is empty.
type Table struct {
	records map[recordKey]*Record
	// open has each group's open parts, in the order in which they were added.
	open map[string][]*Record
	// crowds sums up the open parts of each group that has many.
	crowds map[string]*crowd
	// openSince has the time of each open part, in order.
	openSince []clock.Timestamp
}

type recordKey struct {
	group string
	id    ID
}

// Len counts the records.
func (t *Table) Len() int { return len(t.records) }

// HasLocks reports whether any part is open.
func (t *Table) HasLocks() bool { return len(t.open) > 0 }

// OldestOpen returns when the oldest open part was prepared, or zero if no part is open.
func (t *Table) OldestOpen() clock.Timestamp {
	if len(t.openSince) == 0 {
		return 0
	}
	return max(t.openSince[0], 1)
}

// Find returns the record that a transaction has in a group, or nil.
func (t *Table) Find(group []byte, id ID) *Record { return t.records[recordKey{string(group), id}] }

// has reports whether r, which may be nil, is still in t.
func (t *Table) has(r *Record) bool { return r != nil && t.Find(r.Group, r.ID) == r }

// OpenIn returns a group's open parts. The slice is good until the table changes.
func (t *Table) OpenIn(group []byte) []*Record { return t.open[string(group)] }

// Apply makes the changes of a decision. It returns the part whose locks that has released, or nil.
func (t *Table) Apply(d *Decision) (released *Record) {
	for _, r := range d.Drop {
		if t.remove(r); r.Open() {
			released = r
		}
	}
	if d.Save != nil {
		if old := t.Put(d.Save); old != nil && old.Open() && !d.Save.Open() {
			released = old
		}
	}
	return released
}

// Put adds r, and returns the record that it replaces, or nil.
func (t *Table) Put(r *Record) (old *Record) {
	if t.records == nil {
		t.records, t.open, t.crowds = map[recordKey]*Record{}, map[string][]*Record{}, map[string]*crowd{}
	}
	if old = t.Find(r.Group, r.ID); old != nil {
		t.remove(old)
	}
	group := string(r.Group)
	if t.records[recordKey{group, r.ID}] = r; r.Open() {
		t.open[group] = append(t.open[group], r)
		at, _ := slices.BinarySearch(t.openSince, r.Time)
		t.openSince = slices.Insert(t.openSince, at, r.Time)
		if c := crowdWith(t.crowds[group], t.open[group]); c != t.crowds[group] {
			t.crowds[group] = c
		}
	}
	return old
}

func (t *Table) remove(r *Record) {
	group := string(r.Group)
	delete(t.records, recordKey{group, r.ID})
	if r.Open() {
		at, _ := slices.BinarySearch(t.openSince, r.Time)
		t.openSince = without(t.openSince, at)
	}
	switch open := t.open[group]; {
	case !r.Open():
	case len(open) == 1:
		delete(t.open, group)
		delete(t.crowds, group)
	default:
		t.open[group] = without(open, slices.Index(open, r))
		if c := t.crowds[group]; c != nil {
			c.change(r.reach(), -1)
		}
	}
}

// without deletes one item by moving those before it. Parts end roughly in the order in which they came, so few do.
func without[T any](items []T, i int) []T {
	copy(items[1:], items[:i])
	clear(items[:1])
	return items[1:]
}

// excludes reports whether some open part keeps out a request with the given claim.
func (t *Table) excludes(c *Claim) bool {
	// A locked part is alone in its group, and no new part joins restored ones. So a group's
	// first part speaks for them all.
	if c.group != nil {
		open := t.OpenIn(c.group)
		return len(open) > 0 && c.excludedBy(open[0])
	}
	for _, open := range t.open {
		if c.excludedBy(open[0]) {
			return true
		}
	}
	return false
}

// hasCreditBefore reports whether a group has an open credit that is older than the given age.
func (t *Table) hasCreditBefore(group []byte, age Age) bool {
	return slices.ContainsFunc(t.OpenIn(group), func(r *Record) bool { return !r.locked() && r.footprint.credit && r.Compare(age) < 0 })
}

// touches reports whether span, which may be empty, has any key of group.
func touches(span keys.Span, group []byte) bool {
	return span.Contains(group) || string(keys.Group(span.Start)) == string(group)
}
