package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
)

// held describes a copy. Its range has a voter on each of nodes 1 to 5, unless roles says otherwise.
type held struct {
	node           uint32
	id, generation uint64
	start, end     string
	term, index    uint64
	roles          map[uint32]api.Role
	edit           func(*api.RangeCopy)
}

func (h held) proto() *api.RangeCopy {
	desc := &api.Range{Id: h.id, Generation: h.generation, Start: []byte(h.start), End: []byte(h.end), NextReplicaId: 7}
	for node := uint32(1); node <= 6; node++ {
		if role, listed := h.roles[node]; listed || node <= 5 {
			desc.Replicas = append(desc.Replicas, &api.Replica{Id: node, NodeId: node, Role: max(role, api.Role_ROLE_VOTER)})
		}
	}
	at := &api.LogPosition{Term: h.term, Index: h.index}
	c := &api.RangeCopy{Applied: desc, Range: desc, Span: &api.KeySpan{Start: desc.Start, End: desc.End}, Last: at, Head: at, ProvedCurrent: true}
	if h.edit != nil {
		h.edit(c)
	}
	return c
}

// censusOf has six nodes, of which those given answer. The system space is always served.
func censusOf(answering []uint32, copies []held) *Census {
	c := &Census{View: &membership.View{}}
	for id := uint32(1); id <= 6; id++ {
		c.View.Nodes = append(c.View.Nodes, membership.Node{ID: ranges.NodeID(id), Version: 1})
	}
	for _, id := range answering {
		system := held{id: 1, generation: 1, edit: func(c *api.RangeCopy) { c.Range.Space, c.Serving = api.Space_SPACE_SYSTEM, true }}
		h := &Host{ListCopiesResponse: &api.ListCopiesResponse{NodeId: id, Copies: []*api.RangeCopy{system.proto()}}}
		for _, each := range copies {
			if each.node == id {
				h.Copies = append(h.Copies, each.proto())
			}
		}
		c.Hosts = append(c.Hosts, h)
	}
	return c
}

func summary(p *Plan) string {
	var lines []string
	for _, r := range p.Ranges {
		line := fmt.Sprintf("%d %v", r.Desc.ID, r.Desc.Span)
		if r.Desc.ID >= madeUpIDs {
			line = fmt.Sprint("new ", r.Desc.Span)
		}
		line += " on"
		for _, voter := range r.Desc.Replicas {
			line += fmt.Sprint(" ", voter.Node)
		}
		for note, applies := range map[string]bool{" empty": r.Source == nil, " catching up": r.CatchingUp, " complete": r.Complete, " older": r.Older} {
			if applies {
				line += note
			}
		}
		lines = append(lines, line)
	}
	for _, span := range p.Missing {
		lines = append(lines, fmt.Sprint("missing ", span))
	}
	return strings.Join(lines, "; ")
}

func TestWhichRangesAreRebuiltAndFromWhat(t *testing.T) {
	whole := func(node uint32, term, index uint64) held {
		return held{node: node, id: 9, generation: 1, term: term, index: index}
	}
	with := func(h held, edit func(*api.RangeCopy)) held {
		h.edit = edit
		return h
	}
	left := func(node uint32) held { return held{node: node, id: 9, generation: 2, end: "m", term: 2, index: 20} }
	joint := func(node uint32) held {
		h := whole(node, 2, 10)
		h.roles = map[uint32]api.Role{1: api.Role_ROLE_OUTGOING, 6: api.Role_ROLE_INCOMING}
		return h
	}
	stranded := func(c *api.RangeCopy) {
		c.Damaged, c.Stranded = []*api.KeySpan{{Start: []byte("a"), End: []byte("b")}}, true
	}
	withoutIDs := func(c *api.RangeCopy) { c.LostRequestIds, c.Stranded = true, true }
	sealed := func(node uint32) held {
		return held{node: node, id: 10, generation: 3, start: "m", term: 7, index: 900, edit: func(c *api.RangeCopy) { c.Range.Sealed = true }}
	}
	merged := func(node uint32) held {
		return held{node: node, id: 9, generation: 4, term: 2, index: 30, edit: func(c *api.RangeCopy) { c.Range.Merged = 4 }}
	}
	inDoubt := func(c *api.RangeCopy) { c.SealInDoubt, c.ProvedCurrent = true, false }
	old := func(c *api.RangeCopy) { c.OldFiles = &api.OldFiles{NodeId: 3} }
	remnant := func(c *api.RangeCopy) { c.Remnant, c.Span.Start = true, []byte("m") }
	for _, c := range []struct {
		name        string
		answering   []uint32
		copies      []held
		createEmpty bool
		want        string
	}{
		{name: "three of five answer", answering: []uint32{1, 2, 3}, copies: []held{whole(1, 2, 5), whole(2, 2, 5), whole(3, 2, 5)}},
		{name: "a third voter answers, and only lacks its replica", answering: []uint32{1, 2, 3}, copies: []held{whole(1, 2, 5), whole(2, 2, 5)}},
		{name: "the longer log wins", answering: []uint32{1, 2}, copies: []held{whole(1, 2, 5), whole(2, 2, 6)}, want: `9 ["", end) on 2 1`},
		{name: "lost request IDs strand a range, and cost its newest copy nothing", answering: []uint32{1, 2, 3},
			copies: []held{with(whole(1, 2, 5), withoutIDs), with(whole(2, 2, 6), withoutIDs), with(whole(3, 2, 5), withoutIDs)}, want: `9 ["", end) on 2 1 3 complete`},
		{name: "a later term beats a longer log", answering: []uint32{1, 2}, copies: []held{whole(1, 3, 5), whole(2, 2, 60)}, want: `9 ["", end) on 1 2`},
		{name: "a lone survivor gets a second voter", answering: []uint32{2, 6}, copies: []held{whole(2, 2, 5)}, want: `9 ["", end) on 2 6`},
		{name: "old files that are newer win", answering: []uint32{1, 6}, copies: []held{whole(1, 2, 5), with(whole(6, 2, 6), old)}, want: `9 ["", end) on 6 1`},
		{name: "old files that are no newer do not", answering: []uint32{1, 6}, copies: []held{whole(1, 2, 5), with(whole(6, 2, 5), old)}, want: `9 ["", end) on 1 6`},
		{name: "a joint configuration needs both majorities", answering: []uint32{2, 3, 6}, copies: []held{joint(2), joint(3), joint(6)}, want: `9 ["", end) on 2 3 6`},
		{name: "the lost voters may have left it and gone on", answering: []uint32{1, 2, 3}, copies: []held{joint(1), joint(2), joint(3)}, want: `9 ["", end) on 1 2 3`},
		{name: "and works with both", answering: []uint32{2, 3, 4}, copies: []held{joint(2), joint(3), joint(4)}},
		{name: "the right half survives only in a parent that missed the split", answering: []uint32{1, 2}, copies: []held{left(1), whole(2, 2, 10)},
			want: `9 ["", "m") on 1 2; new ["m", end) on 2 1`},
		{name: "that parent's range works", answering: []uint32{1, 2, 3}, copies: []held{left(1), left(3), whole(2, 2, 10)}, want: `new ["m", end) on 2 1 catching up`},
		{name: "it has since left a remnant", answering: []uint32{1, 2, 3}, copies: []held{left(1), left(2), left(3), with(whole(2, 2, 10), remnant)}, want: `new ["m", end) on 2 1`},
		{name: "a merged range beats the longer log of one that it has merged", answering: []uint32{1, 2}, copies: []held{merged(1), sealed(2)},
			want: `9 ["", end) on 1 2`},
		{name: "a sealed range will be merged", answering: []uint32{1, 2, 3}, copies: []held{left(1), left(2), left(3), sealed(1), sealed(2), sealed(3)}},
		{name: "unless the one before it is rebuilt", answering: []uint32{1, 2, 3}, copies: []held{with(left(1), old), sealed(1), sealed(2), sealed(3)},
			want: `9 ["", "m") on 1 2; 10 ["m", end) on 1 2 3`},
		{name: "no confirmation can settle a seal", answering: []uint32{1, 2, 3},
			copies: []held{whole(1, 2, 5), with(whole(2, 2, 6), inDoubt), whole(3, 2, 5)}, want: `9 ["", end) on 2 1 3`},
		{name: "but a merge does", answering: []uint32{1, 2, 3}, copies: []held{merged(1), merged(2), with(sealed(3), inDoubt)}},
		{name: "no copy is left", answering: []uint32{1, 2, 3}, copies: []held{left(1), left(2), left(3)}, want: `missing ["m", end)`},
		{name: "and the operator accepts that", answering: []uint32{1, 2, 3}, copies: []held{left(1), left(2), left(3)}, createEmpty: true, want: `new ["m", end) on 1 2 empty`},
		{name: "a sound replica will repair the others", answering: []uint32{1, 2, 3}, copies: []held{with(whole(1, 2, 5), stranded), with(whole(2, 2, 5), stranded), whole(3, 2, 5)}},
		{name: "all are damaged", answering: []uint32{1, 2, 3}, copies: []held{with(whole(1, 2, 5), stranded), with(whole(2, 2, 5), stranded), with(whole(3, 2, 5), stranded)},
			want: `9 ["", end) on 1 2 3 complete`},
		{name: "each is damaged in other key groups", answering: []uint32{1, 2}, copies: []held{with(whole(1, 2, 5), stranded), with(whole(2, 2, 5), func(c *api.RangeCopy) {
			c.Damaged = []*api.KeySpan{{Start: []byte("{m}/1"), End: []byte("{m}/2")}}
		})}, want: `9 ["", "a") on 1 2; new ["a", "b") on 2 1; new ["b", end) on 1 2`},
		{name: "an older copy stands in where the newest is damaged", answering: []uint32{1, 2}, copies: []held{with(whole(1, 2, 9), stranded), whole(2, 2, 5)},
			want: `9 ["", "a") on 1 2; new ["a", "b") on 2 1 older; new ["b", end) on 1 2`},
		{name: "of equal copies the one with its request IDs and transactions wins", answering: []uint32{1, 2},
			copies: []held{with(whole(1, 2, 5), withoutIDs), whole(2, 2, 5)}, want: `9 ["", end) on 2 1`},
		{name: "wherever it has its keys", answering: []uint32{1, 2},
			copies: []held{with(whole(1, 2, 5), withoutIDs), with(whole(2, 2, 5), stranded)}, want: `9 ["", "a") on 2 1; new ["a", "b") on 1 2; new ["b", end) on 2 1`},
		{name: "of equal copies the sound one wins", answering: []uint32{1, 2}, copies: []held{with(whole(1, 2, 5), stranded), whole(2, 2, 5)}, want: `9 ["", end) on 2 1`},
	} {
		t.Run(c.name, func(t *testing.T) {
			plan, err := NewPlan(censusOf(c.answering, c.copies), Options{CreateEmpty: c.createEmpty})
			if err != nil {
				t.Fatal(err)
			}
			if got := summary(plan); got != c.want {
				t.Errorf("got  %s\nwant %s", got, c.want)
			}
			for _, r := range plan.Ranges {
				for id := range ranges.ReplicaID(7) {
					if !r.Desc.Removed(id) || !wasRebuilt(r.Desc) {
						t.Errorf("%+v does not show replica %d to be removed", r.Desc, id)
					}
				}
			}
		})
	}
}

// The range is stranded by damage. A write may have been committed by the silent voters and a disk that has since been restored.
func TestAPlanPromisesEveryWriteOnlyIfAMajorityIsProvedCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		answering, rebooted []uint32
		complete            bool
	}{
		"three survivors":               {[]uint32{1, 2, 3}, nil, true},
		"one of the three has rebooted": {[]uint32{1, 2, 3}, []uint32{3}, false},
		"one of four has rebooted":      {[]uint32{1, 2, 3, 4}, []uint32{3}, true},
		"two of the four have rebooted": {[]uint32{1, 2, 3, 4}, []uint32{3, 4}, false},
		"two of all five have rebooted": {[]uint32{1, 2, 3, 4, 5}, []uint32{3, 4}, true},
	} {
		var copies []held
		for _, node := range c.answering {
			copies = append(copies, copyOn(node, 2, 5, func(held *api.RangeCopy) {
				held.LostRequestIds, held.Stranded, held.ProvedCurrent = true, true, !slices.Contains(c.rebooted, node)
			}))
		}
		if got := planAtNoon(t, c.answering, copies...).Ranges[0].Complete; got != c.complete {
			t.Errorf("%s: complete is %t", name, got)
		}
	}
}

func TestARemovedVoterDoesNotCountTowardsAMajority(t *testing.T) {
	census := censusOf([]uint32{1, 2, 3}, []held{{node: 1, id: 9, generation: 1}, {node: 2, id: 9, generation: 1}})
	census.Hosts[2].Tombstones = map[uint64]uint32{9: 3}
	if plan, err := NewPlan(census, Options{}); err != nil || len(plan.Ranges) != 1 {
		t.Fatalf("got %v, %v", plan, err)
	}
}

func TestAVoterThatNoSnapshotCanReachDoesNotCount(t *testing.T) {
	applied := func(c *api.RangeCopy) { c.AppliedIndex = 7 }
	for start, lost := range map[uint64]int{7: 0, 8: 1} {
		census := censusOf([]uint32{1, 2, 3}, []held{{node: 1, id: 9, generation: 1, edit: applied}, {node: 2, id: 9, generation: 1}})
		census.Hosts[2].LogStarts = map[uint64]uint64{9: start}
		if plan, err := NewPlan(census, Options{}); err != nil || len(plan.Ranges) != lost {
			t.Errorf("with a log from entry %d: got %v, %v", start, plan, err)
		}
	}
}

func TestDamagedKeysComeFromAnotherCopyOfTheSameMoment(t *testing.T) {
	damaged := func(node uint32, index uint64, start, end string) held {
		return held{node: node, id: 9, generation: 1, index: index, edit: func(c *api.RangeCopy) {
			c.Damaged = []*api.KeySpan{{Start: []byte(start), End: []byte(end)}}
		}}
	}
	for name, c := range map[string]struct {
		other held
		want  string
	}{
		"it is damaged elsewhere in the group": {damaged(2, 9, "{m}/6", "{m}/7"), `[["{m}/2", "{m}/4")] from others, and [] dropped`},
		"it lacks some of the same keys":       {damaged(2, 9, "{m}/3", "{m}/7"), `[["{m}/2", "{m}/3")] from others, and [["{m}/3", "{m}/4")] dropped`},
		"it has missed a write":                {damaged(2, 8, "{m}/6", "{m}/7"), `[] from others, and [["{m}/2", "{m}/4")] dropped`},
		"it is damaged as a whole":             {damaged(2, 9, "", ""), `[] from others, and [["{m}/2", "{m}/4")] dropped`},
	} {
		plan, err := NewPlan(censusOf([]uint32{1, 2}, []held{damaged(1, 9, "{m}/2", "{m}/4"), c.other}), Options{})
		if err != nil {
			t.Fatal(err)
		}
		var patched, dropped []keys.Span
		for _, r := range plan.Ranges {
			for _, patch := range r.Patches {
				patched = append(patched, patch.Span)
			}
			dropped = append(dropped, r.Damaged...)
		}
		if got := fmt.Sprintf("%v from others, and %v dropped", patched, dropped); got != c.want {
			t.Errorf("when %s: %s", name, got)
		}
	}
}

func TestDamageThatComesToLightNeedsANewConfirmation(t *testing.T) {
	planWith := func(otherIndex uint64, damaged ...*api.KeySpan) *Plan {
		newest := held{node: 1, id: 9, generation: 1, index: 9, edit: func(c *api.RangeCopy) { c.Damaged = damaged }}
		plan, err := NewPlan(censusOf([]uint32{1, 2}, []held{newest, {node: 2, id: 9, generation: 1, index: otherIndex}}), Options{})
		if err != nil {
			t.Fatal(err)
		}
		return plan
	}
	hole := &api.KeySpan{Start: []byte("a"), End: []byte("b")}
	if !planWith(5, hole).harmsMoreThan(planWith(5)) {
		t.Error("keys would go back to an older copy unannounced")
	}
	if planWith(5, hole).harmsMoreThan(planWith(5, hole)) || planWith(9, hole).harmsMoreThan(planWith(9)) {
		t.Error("a plan that costs nothing more needs confirming again")
	}
}

// Nodes 5 and 6 are successors, which joined too late to hold the first recovery's bar.
func TestASecondRecoveryDoesNotAskForTheFirstsLostNodes(t *testing.T) {
	rebuilt := held{node: 5, id: 9, generation: ranges.GenerationLeap, term: 100, edit: func(c *api.RangeCopy) {
		c.Range.Replicas = []*api.Replica{{Id: 13, NodeId: 3}, {Id: 14, NodeId: 4}, {Id: 15, NodeId: 5}}
	}}
	setAside := held{node: 5, id: 9, generation: 1, term: 2, edit: func(c *api.RangeCopy) { c.OldFiles = &api.OldFiles{NodeId: 1} }}
	census := censusOf([]uint32{5, 6}, []held{rebuilt, setAside})
	for i := range 2 {
		census.View.Nodes[i].Decommissioning, census.View.Nodes[i].Lost = true, true
	}
	plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{3, 4}})
	if err != nil || len(plan.Ranges) != 1 || plan.Refusal() != nil {
		t.Fatalf("got %v and %v", plan, err)
	}
}

func TestARecoveryIsRefusedUntilEveryNodeIsAccountedFor(t *testing.T) {
	for _, c := range []struct {
		name     string
		lost     []ranges.NodeID
		departed []ranges.NodeID
		barred   []uint32
		want     string
	}{
		{name: "an earlier recovery barred the rest", lost: []ranges.NodeID{3, 4}, barred: []uint32{5, 6}},
		{name: "every silent node is named", lost: []ranges.NodeID{3, 4, 5, 6}},
		{name: "a voter is not", lost: []ranges.NodeID{3, 4, 6}, want: "node 5 does not answer"},
		{name: "another node is not, and the range may have moved there", lost: []ranges.NodeID{3, 4, 5}, want: "node 6 does not answer"},
		{name: "that node is being decommissioned", lost: []ranges.NodeID{3, 4, 5}, departed: []ranges.NodeID{6}, want: "node 6 does not answer"},
		{name: "a voter was, but is still a voter", lost: []ranges.NodeID{3, 4, 6}, departed: []ranges.NodeID{5}, want: "node 5 does not answer"},
		{name: "a named node answers", lost: []ranges.NodeID{2, 3, 4, 5, 6}, want: "node 2 is running"},
		{name: "a named node never existed", lost: []ranges.NodeID{3, 4, 5, 6, 60}, want: "has heard of a node 60"},
	} {
		t.Run(c.name, func(t *testing.T) {
			census := censusOf([]uint32{1, 2}, []held{{node: 1, id: 9, generation: 1}})
			census.Hosts[0].Barred = c.barred
			for i, node := range census.View.Nodes {
				census.View.Nodes[i].Decommissioning = slices.Contains(c.departed, node.ID)
			}
			plan, err := NewPlan(census, Options{Lost: c.lost})
			if err == nil {
				err = plan.Refusal()
			}
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

func TestALeavingSuccessorMayHaveAMembersFiles(t *testing.T) {
	for name, applicants := range map[string][]membership.Applicant{
		"it took the member's place":           {{Addr: "b", Replaces: 5}},
		"an empty directory took that earlier": {{Addr: "a"}, {Addr: "b", Replaces: 5}},
	} {
		census := censusOf([]uint32{1, 2, 6}, []held{{node: 1, id: 9, generation: 1}})
		census.View.Nodes[4].Addr = "a"
		lost, successor := []ranges.NodeID{3, 4, 5}, ranges.NodeID(0)
		for _, a := range applicants {
			census.View.Version++
			census.View, successor = census.View.Enlist(a, time.Time{})
			if a.Replaces == 0 {
				lost = append(lost, successor)
			}
		}
		census.View.Nodes[successor-1].Decommissioning = true
		plan, err := NewPlan(census, Options{Lost: lost})
		if err != nil || !strings.HasPrefix(fmt.Sprint(plan.Refusal()), fmt.Sprintf("node %d does not answer", successor)) {
			t.Errorf("when %s: got %v and %v", name, err, plan.Refusal())
		}
	}
}

func TestACopyThatWaitsForLostNodesIsNoVoterAndIsNamed(t *testing.T) {
	var copies []held
	for node := uint32(3); node <= 5; node++ {
		copies = append(copies, held{node: node, id: 9, generation: 1, term: 2, index: 5})
	}
	census := censusOf([]uint32{3, 4, 5, 6}, copies)
	census.Hosts[0].Unproved = true
	plan, err := NewPlan(census, Options{Lost: []ranges.NodeID{1, 2}})
	if err != nil {
		t.Fatal(err)
	}
	if got, refusal := summary(plan), fmt.Sprint(plan.Refusal()); got != `9 ["", end) on 3 4 5` || !strings.HasPrefix(refusal, "node 3 runs on a copy") {
		t.Errorf("the plan is %q, and its refusal %q", got, refusal)
	}
	census.Hosts[0].Confirmed = true
	if plan, err = NewPlan(census, Options{Lost: []ranges.NodeID{1, 2}}); err != nil {
		t.Fatal(err)
	}
	if len(plan.Ranges) == 0 || plan.Refusal() != nil {
		t.Errorf("once the copy is confirmed the plan is %q, and its refusal %v", summary(plan), plan.Refusal())
	}
}

func TestARangeThatWaitsForRebootedVotersHoldsARecoveryUp(t *testing.T) {
	for _, c := range []struct {
		name      string
		answering []uint32
		lost      []ranges.NodeID
		serving   bool
		refused   bool
	}{
		{name: "its other voters are lost", answering: []uint32{3, 4, 5, 6}, lost: []ranges.NodeID{1, 2}, refused: true},
		{name: "they answer, so the wait is about to end", answering: []uint32{1, 2, 3, 4, 5}, lost: []ranges.NodeID{6}},
		{name: "it is served, and the replica that waits is out of date", answering: []uint32{3, 4, 5, 6}, lost: []ranges.NodeID{1, 2}, serving: true},
	} {
		copies := []held{
			{node: 3, id: 9, generation: 1, edit: func(held *api.RangeCopy) { held.UnprovedVoters = []uint32{4, 3} }},
			{node: 4, id: 9, generation: 1, edit: func(held *api.RangeCopy) { held.UnprovedVoters = []uint32{3} }},
			{node: 5, id: 9, generation: 1, edit: func(held *api.RangeCopy) { held.Serving = c.serving }},
		}
		plan, err := NewPlan(censusOf(c.answering, copies), Options{Lost: c.lost})
		if err != nil {
			t.Fatal(err)
		}
		refusal := plan.Refusal()
		if c.refused != (refusal != nil) || c.refused && !strings.Contains(refusal.Error(), "'leasekeeper node confirm 3 4'") {
			t.Errorf("%s: the refusal is %v", c.name, refusal)
		}
	}
}

func TestADecommissionedNodeVotesOnlyIfItMust(t *testing.T) {
	// Node 1 has left the range, and node 6 has taken its place.
	moved := func(node uint32) held {
		return held{node: node, id: 9, generation: 4, term: 2, index: 9, edit: func(c *api.RangeCopy) { c.Range.Replicas[0].NodeId = 6 }}
	}
	stale := held{node: 1, id: 9, generation: 1, term: 2, index: 5}
	for name, c := range map[string]struct {
		answering []uint32
		copies    []held
		want      string
	}{
		"it has a stale copy":    {[]uint32{1, 2, 6}, []held{stale, moved(2), moved(6)}, "on 2 6"},
		"it has the lowest ID":   {[]uint32{1, 2, 3}, []held{moved(2)}, "on 2 3"},
		"no other node is left":  {[]uint32{1, 2}, []held{moved(2)}, "on 2 1"},
		"it has yet to leave it": {[]uint32{1, 2, 6}, []held{stale, {node: 2, id: 9, generation: 1, term: 2, index: 6}}, "on 2 1"},
	} {
		census := censusOf(c.answering, c.copies)
		census.View.Nodes[0].Decommissioning = true
		if plan, err := NewPlan(census, Options{}); err != nil || !strings.HasSuffix(summary(plan), c.want) {
			t.Errorf("when %s: got %q and %v, want it %s", name, summary(plan), err, c.want)
		}
	}
}
