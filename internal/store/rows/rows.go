// Package rows keeps what the keeper needs of every replica in flat columns, so that it can find the
// few that are due, or that a peer's change concerns, without touching the others. Each of those
// would be a cache miss or three, whereas a column of 6,667 is scanned in microseconds.
//
// A Table belongs to one goroutine. It decides nothing, and knows nothing of its rows' owners.
package rows

import (
	"iter"
	"slices"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// Row is one replica's place in a table, from Add until Remove. The zero Row is that of a replica
// that has none. Whatever is set for it has no effect.
type Row uint32

// Stance says which of a replica's decisions can be made without a review of it.
type Stance uint8

const (
	// Unsettled replicas get a review whenever they are due.
	Unsettled Stance = iota
	// Holding is a sound holder of a user range, whose members are all proved. Its cohort decides for it.
	Holding
	// Following is a follower of a healthy leader. Each extension of the lease puts its deadline off.
	Following
	// Stranded is a follower that hears no majority, and whose log is level with those of the
	// voters that it does hear. It has no deadline until a link changes.
	Stranded
	// Queued is a follower that waits for its turn to campaign, and will be reviewed then. No news concerns it.
	Queued
	// unused marks a row that Add may give out again.
	unused
)

// NoLeader is the leader of a follower that is doing anything but following a healthy one.
const NoLeader ranges.NodeID = 0

// blockRows is how many rows share an earliest deadline. An idle node has about 30 due on a tick, of 6,667.
const blockRows = 32

// Table has a row for each of a node's replicas, which are of type T.
type Table[T any] struct {
	// These are the columns.
	due    []clock.Mono
	stance []Stance
	leader []ranges.NodeID
	cohort []cohortID
	// gap is when the range was last known to have a lease, or zero while it has one.
	gap   []clock.Mono
	owner []T

	free []Row
	// earliest is no later than any row's deadline, and each of blocks than any in its own blockRows.
	earliest clock.Mono
	blocks   []clock.Mono
	// gaps counts the rows that have one.
	gaps    int
	cohorts cohorts
}

// NewTable returns an empty table for the given node.
func NewTable[T any](node ranges.NodeID) *Table[T] {
	t := &Table[T]{earliest: clock.Never, cohorts: cohorts{node: node, byKey: map[string]cohortID{}}}
	t.grow()
	return t
}

func (t *Table[T]) grow() Row {
	t.due, t.stance, t.leader = append(t.due, clock.Never), append(t.stance, unused), append(t.leader, NoLeader)
	t.cohort, t.owner, t.gap = append(t.cohort, 0), append(t.owner, *new(T)), append(t.gap, 0)
	if len(t.due) > len(t.blocks)*blockRows {
		t.blocks = append(t.blocks, clock.Never)
	}
	return Row(len(t.due) - 1)
}

// Add returns an unsettled row with no deadline. preferred lists the regions where the range's lease belongs.
func (t *Table[T]) Add(owner T, desc *ranges.Descriptor, preferred []string) Row {
	if len(t.free) == 0 {
		t.free = append(t.free, t.grow())
	}
	row := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	t.owner[row], t.stance[row], t.cohort[row] = owner, Unsettled, t.cohorts.join(desc, preferred)
	return row
}

// Remove gives the row up. Its owner must go on with the zero Row.
func (t *Table[T]) Remove(row Row) {
	if row != 0 {
		t.cohorts.leave(t.cohort[row])
		t.SetGap(row, 0)
		t.owner[row], t.stance[row], t.due[row], t.leader[row] = *new(T), unused, clock.Never, NoLeader
		t.free = append(t.free, row)
	}
}

// Regroup follows a change in the range's members, or in where its lease belongs.
func (t *Table[T]) Regroup(row Row, desc *ranges.Descriptor, preferred []string) {
	if row != 0 {
		was := t.cohort[row]
		t.cohort[row] = t.cohorts.join(desc, preferred)
		t.cohorts.leave(was)
	}
}

// Cohort returns that of a row which is not the zero Row.
func (t *Table[T]) Cohort(row Row) *Cohort { return t.cohorts.all[t.cohort[row]] }

// Stance returns the one that was last set. That of the zero Row is none of the named ones.
func (t *Table[T]) Stance(row Row) Stance { return t.stance[row] }

// Due returns the row's deadline.
func (t *Table[T]) Due(row Row) clock.Mono { return t.due[row] }

// Set replaces the row's stance and its deadline, which may be clock.Never.
func (t *Table[T]) Set(row Row, stance Stance, due clock.Mono) {
	if row != 0 {
		t.stance[row], t.due[row], t.earliest = stance, due, min(t.earliest, due)
		t.blocks[row/blockRows] = min(t.blocks[row/blockRows], due)
	}
}

// Hasten sets the row's stance, and has it due by the given time.
func (t *Table[T]) Hasten(row Row, stance Stance, due clock.Mono) {
	t.Set(row, stance, min(t.due[row], due))
}

// Postpone has the row due no sooner than the given time.
func (t *Table[T]) Postpone(row Row, due clock.Mono) { t.due[row] = max(t.due[row], due) }

// SetLeader says which node leads the row's range, which may be this one.
func (t *Table[T]) SetLeader(row Row, leader ranges.NodeID) {
	if row != 0 {
		t.leader[row] = leader
	}
}

// Next returns a time before which no row is due.
func (t *Table[T]) Next() clock.Mono { return t.earliest }

// TakeDue appends the owners of the rows that are due by now, and clears their deadlines.
func (t *Table[T]) TakeDue(list []T, now clock.Mono) []T {
	if t.earliest > now {
		return list
	}
	t.earliest = clock.Never
	for block, earliest := range t.blocks {
		if earliest <= now {
			earliest = clock.Never
			for row := block * blockRows; row < min((block+1)*blockRows, len(t.due)); row++ {
				if t.due[row] <= now {
					t.due[row], list = clock.Never, append(list, t.owner[row])
				}
				earliest = min(earliest, t.due[row])
			}
			t.blocks[block] = earliest
		}
		t.earliest = min(t.earliest, earliest)
	}
	return list
}

// SetGap says since when the row's range has been without a lease. Zero means that it has one.
func (t *Table[T]) SetGap(row Row, began clock.Mono) {
	if row == 0 {
		return
	}
	if t.gap[row] != 0 {
		t.gaps--
	}
	if t.gap[row] = began; began != 0 {
		t.gaps++
	}
}

// Gaps yields each row that has a gap, with the time at which that began.
func (t *Table[T]) Gaps() iter.Seq2[Row, clock.Mono] {
	return func(yield func(Row, clock.Mono) bool) {
		for row := 0; t.gaps > 0 && row < len(t.gap); row++ {
			if t.gap[row] != 0 && !yield(Row(row), t.gap[row]) {
				return
			}
		}
	}
}

// Owner returns the one that Add was given.
func (t *Table[T]) Owner(row Row) T { return t.owner[row] }

// LedBy yields the owners of the rows that are listed under any of the nodes.
func (t *Table[T]) LedBy(nodes ...ranges.NodeID) iter.Seq[T] {
	return t.Where(func(_ Row, _ Stance, leader ranges.NodeID) bool { return slices.Contains(nodes, leader) })
}

// With yields the owners of the rows that have the stance.
func (t *Table[T]) With(stance Stance) iter.Seq[T] {
	return t.Where(func(_ Row, has Stance, _ ranges.NodeID) bool { return has == stance })
}

// Where yields the owners of the rows that pass the test. The test and the caller may set anything meanwhile, but not add or regroup a row.
func (t *Table[T]) Where(test func(row Row, stance Stance, leader ranges.NodeID) bool) iter.Seq[T] {
	return func(yield func(T) bool) {
		for row, stance := range t.stance {
			if stance != unused && test(Row(row), stance, t.leader[row]) && !yield(t.owner[row]) {
				return
			}
		}
	}
}

// CohortSet is some of a table's cohorts. It is good until a row is added or regrouped.
type CohortSet struct {
	of  []cohortID
	has []bool
}

// Has reports whether the row's cohort is among them.
func (s CohortSet) Has(row Row) bool { return s.has[s.of[row]] }

// Cohorts returns those that pass the test.
func (t *Table[T]) Cohorts(test func(*Cohort) bool) CohortSet {
	s := CohortSet{t.cohort, make([]bool, len(t.cohorts.all))}
	for id, c := range t.cohorts.all {
		s.has[id] = c != nil && test(c)
	}
	return s
}

// AnyCohort reports whether some cohort passes the test.
func (t *Table[T]) AnyCohort(test func(*Cohort) bool) bool {
	return slices.ContainsFunc(t.cohorts.all, func(c *Cohort) bool { return c != nil && test(c) })
}
