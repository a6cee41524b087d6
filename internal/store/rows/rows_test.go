package rows

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// on returns a user range with a voter on each node. Odd nodes are in the east, and even ones in the west.
func on(nodes ...ranges.NodeID) *ranges.Descriptor {
	desc := &ranges.Descriptor{Space: api.Space_SPACE_USER}
	for i, node := range nodes {
		desc.Replicas = append(desc.Replicas, ranges.Replica{ID: ranges.ReplicaID(i + 1), Node: node, Region: []string{"west", "east"}[node%2], Role: api.Role_ROLE_VOTER})
	}
	return desc
}

func TestEachRowIsTakenWhenItIsDue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const count = 8
		// Rows that are never due spread the others over several blocks.
		const spacing = blockRows / 3
		table, places, due := NewTable[int](1), make([]Row, count), slices.Repeat([]clock.Mono{clock.Never}, count)
		for range count * spacing {
			places = append(places, table.Add(-1, on(1), nil))
		}
		for i := range count {
			table.Remove(places[count+i*spacing])
		}
		item, time := rapid.IntRange(0, count-1), rapid.SampledFrom([]clock.Mono{1, 2, 3, 4, 5, clock.Never})
		change := func(apply func(Row, clock.Mono), result func(was, to clock.Mono) clock.Mono) func(*rapid.T) {
			return func(t *rapid.T) {
				i, to := item.Draw(t, "item"), time.Draw(t, "due")
				if apply(places[i], to); places[i] != 0 {
					due[i] = result(due[i], to)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add or remove": func(t *rapid.T) {
				if i := item.Draw(t, "item"); places[i] == 0 {
					places[i] = table.Add(i, on(1, ranges.NodeID(2+i%3)), nil)
				} else {
					table.Remove(places[i])
					places[i], due[i] = 0, clock.Never
				}
			},
			"set":      change(func(r Row, to clock.Mono) { table.Set(r, Following, to) }, func(_, to clock.Mono) clock.Mono { return to }),
			"hasten":   change(func(r Row, to clock.Mono) { table.Hasten(r, Unsettled, to) }, func(was, to clock.Mono) clock.Mono { return min(was, to) }),
			"postpone": change(table.Postpone, func(was, to clock.Mono) clock.Mono { return max(was, to) }),
			"take": func(t *rapid.T) {
				now := clock.Mono(rapid.IntRange(1, 5).Draw(t, "now"))
				taken := table.TakeDue(nil, now)
				for _, i := range taken {
					if due[i] > now {
						t.Fatalf("took item %d of %v", i, due)
					}
					due[i] = clock.Never
				}
				if slices.Min(due) <= now {
					t.Fatalf("took %v, and left %v", taken, due)
				}
			},
			"": func(t *rapid.T) {
				if table.Next() > slices.Min(due) {
					t.Fatalf("the next of %v is at %d", due, table.Next())
				}
			},
		})
	})
}

func TestWhichRangesShareACohort(t *testing.T) {
	learning, system := on(1, 2, 3), on(1, 2, 3)
	learning.Replicas[2].Role, system.Space = api.Role_ROLE_LEARNER, api.Space_SPACE_SYSTEM
	east := []string{"east", "west"}
	for name, other := range map[string]struct {
		desc      *ranges.Descriptor
		preferred []string
		shares    bool
	}{
		"the same nodes in another order": {on(3, 1, 2), east, true},
		"another node":                    {on(1, 2, 5), east, false},
		"another role":                    {learning, east, false},
		"another home":                    {on(1, 2, 3), []string{"west", "east"}, false},
		"another key space":               {system, east, false},
	} {
		table := NewTable[string](1)
		first, second := table.Add("first", on(1, 2, 3), east), table.Add(name, other.desc, other.preferred)
		if shares := table.Cohort(first) == table.Cohort(second); shares != other.shares {
			t.Errorf("%s: shares = %v", name, shares)
		}
		table.Regroup(second, on(1, 2, 3), east)
		if table.AnyCohort(func(c *Cohort) bool { return c != table.Cohort(first) }) {
			t.Errorf("%s: a cohort has outlived its rows", name)
		}
	}
}

func TestASetOfCohortsHasTheirRows(t *testing.T) {
	table := NewTable[string](1)
	table.Add("shared", on(1, 2, 3), nil)
	table.Add("apart", on(1, 4, 5), nil)
	table.Remove(table.Add("removed", on(1, 2, 6), nil))
	shared := table.Cohorts(func(c *Cohort) bool { return c.HasAny([]ranges.NodeID{2, 7}) })
	got := slices.Collect(table.Where(func(row Row, _ Stance, _ ranges.NodeID) bool { return shared.Has(row) }))
	if want := []string{"shared"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
