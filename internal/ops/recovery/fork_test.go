package recovery

import (
	"reflect"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const earlierEpoch = 1e15

func stoppedAtFork(c *api.RangeCopy) { c.Remnant, c.Forked, c.Range.Replicas = true, true, nil }

func serving(c *api.RangeCopy) { c.Serving = true }

func inEarlierEpoch(c *api.RangeCopy) {
	c.Range.Generation, c.Range.Recoveries = earlierEpoch, []*api.RangeRecovery{{Epoch: earlierEpoch, Term: 2, Index: 5}}
}

// planAtNoon plans for nodes 1 to 5, of which each has one of the copies or none.
func planAtNoon(t *testing.T, answering []uint32, copies ...held) *Plan {
	t.Helper()
	c := censusOf(answering, copies)
	c.Taken = noon
	p, err := NewPlan(c, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func copyOn(node uint32, term, index uint64, edit func(*api.RangeCopy)) held {
	return held{node: node, id: 9, generation: 1, term: term, index: index, edit: edit}
}

func TestARebuiltRangeRecordsItsEpochAndWhereItContinuedFrom(t *testing.T) {
	epoch := ranges.RecoveryEpoch(noon.UnixMicro())
	for name, tc := range map[string]struct {
		copies []held
		source uint32
		want   ranges.Recovery
	}{
		"the log that ends latest": {[]held{copyOn(1, 2, 8, nil), copyOn(2, 3, 7, nil)}, 2, ranges.Recovery{Epoch: epoch, Term: 3, Index: 7}},
		"a higher epoch, though its log ends earlier": {
			[]held{copyOn(1, 2, 8, inEarlierEpoch), copyOn(2, 3, 7, nil)}, 1, ranges.Recovery{Epoch: epoch, Parent: earlierEpoch, Term: 2, Index: 8},
		},
		"of two histories, the one that is in no file, and no position": {[]held{copyOn(1, 2, 8, nil), copyOn(2, 3, 7, stoppedAtFork)}, 1, ranges.Recovery{Epoch: epoch}},
	} {
		r := planAtNoon(t, []uint32{1, 2}, tc.copies...).Ranges[0]
		if r.Source.Host.GetNodeId() != tc.source || !reflect.DeepEqual(r.Desc.Recoveries[0], tc.want) || r.Desc.Generation != uint64(epoch) {
			t.Errorf("%s: the source is on node %d, and the range is %+v", name, r.Source.Host.GetNodeId(), r.Desc)
		}
	}
}

func TestARecoveryPassesAnEpochThatOnlyFencesShow(t *testing.T) {
	c := censusOf([]uint32{1, 2}, []held{copyOn(1, 2, 8, nil)})
	c.Taken, c.Hosts[1].HighestEpoch = noon, uint64(noon.UnixMicro())+1e9
	p, err := NewPlan(c, Options{})
	if err != nil || uint64(p.Ranges[0].Desc.RecoveryEpoch()) <= c.Hosts[1].HighestEpoch {
		t.Errorf("got %+v, %v", p.Ranges[0].Desc, err)
	}
}

func TestWhatIsPlannedForTwoHistories(t *testing.T) {
	elsewhere := func(c *api.RangeCopy) { c.Serving, c.Range.Replicas[0].NodeId = true, 6 }
	overridden := func(c *api.RangeCopy) { serving(c); inEarlierEpoch(c) }
	for name, tc := range map[string]struct {
		copies           []held
		rebuilt, choices int
		holder           uint32
	}{
		"one history":                         {copies: []held{copyOn(1, 2, 8, serving), copyOn(2, 2, 7, nil)}},
		"its lease moves between two answers": {copies: []held{copyOn(1, 2, 8, serving), copyOn(2, 3, 9, serving)}},
		"one serves, and one has stopped":     {[]held{copyOn(1, 2, 8, serving), copyOn(2, 3, 9, stoppedAtFork)}, 0, 1, 1},
		"both serve":                          {[]held{copyOn(1, 2, 8, serving), copyOn(2, 3, 9, elsewhere)}, 0, 1, 2},
		"the majority has yet to elect":       {[]held{copyOn(1, 2, 8, nil), copyOn(2, 3, 9, stoppedAtFork)}, 0, 1, 0},
		"most have stopped": {
			[]held{copyOn(1, 2, 8, nil), copyOn(2, 3, 9, stoppedAtFork), copyOn(3, 3, 9, stoppedAtFork), copyOn(4, 3, 9, stoppedAtFork)}, 1, 0, 0,
		},
		"the choice has been made": {copies: []held{copyOn(1, 2, 8, overridden), copyOn(2, 3, 9, stoppedAtFork)}},
	} {
		p := planAtNoon(t, []uint32{1, 2, 3, 4, 5}, tc.copies...)
		var holder uint32
		if len(p.Choices) > 0 && p.Choices[0].Holder != nil {
			holder = p.Choices[0].Holder.Host.GetNodeId()
		}
		if len(p.Ranges) != tc.rebuilt || len(p.Choices) != tc.choices || holder != tc.holder {
			t.Errorf("%s: %d ranges are rebuilt and %d go on, on node %d", name, len(p.Ranges), len(p.Choices), holder)
		}
	}
}
