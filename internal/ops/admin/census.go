package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// flags is what a holder says of its range, as in api.SpaceSurvey.
type flags = byte

const (
	selected flags = 1 << iota
	away
	underReplicated
	atRisk
	regionBound
	// contested is the census's own: more than one node has said that it serves the range.
	contested
)

// edges lets a census prove that no range is missing without listing any keys:
// where one range ends the next starts, and the last ends where the first starts.
func edges(span keys.Span) uint64 {
	start, end := sha256.Sum256(span.Start), sha256.Sum256(span.End)
	return binary.LittleEndian.Uint64(start[:]) ^ binary.LittleEndian.Uint64(end[:])
}

// tally is one space's ranges, each counted once however many nodes report it.
type tally struct {
	served map[uint64]servedRange
	// unserved are selected by some replica, and no holder has reported them.
	unserved map[uint64]unservedRange
	// misfit means that the holders of a contested range disagree about its bounds.
	misfit bool
}

type unservedRange struct {
	// edges are those of any one replica, which may have missed a split.
	edges uint64
	// copies counts the nodes that have a replica.
	copies int
}

// flagsOfCopies judges a range that has no holder, by how many replicas answered.
func flagsOfCopies(copies int) (found flags) {
	if copies < placement.Replicas {
		found |= underReplicated
	}
	if 2*(copies-1) <= placement.Replicas {
		found |= atRisk
	}
	return found
}

type servedRange struct {
	edges  uint64
	holder ranges.NodeID
	flags  flags
}

func (t *tally) addServed(holder ranges.NodeID, survey *api.SpaceSurvey) {
	for i, id := range survey.GetServed() {
		r := servedRange{survey.GetEdges()[i], holder, survey.GetFlags()[i]}
		if other, found := t.served[id]; found && other.holder != holder {
			r.flags |= contested
			t.misfit = t.misfit || other.edges != r.edges
		}
		t.served[id] = r
		delete(t.unserved, id)
	}
}

func (t *tally) addKept(survey *api.SpaceSurvey) {
	for i, id := range survey.GetKept() {
		if _, served := t.served[id]; served {
			continue
		}
		r := t.unserved[id]
		r.copies++
		if i < len(survey.GetKeptEdges()) {
			r.edges = survey.GetKeptEdges()[i]
		}
		t.unserved[id] = r
	}
}

// recount readies t for another look, at which every copy is counted again.
func (t *tally) recount() {
	for id, r := range t.unserved {
		t.unserved[id] = unservedRange{edges: r.edges}
	}
}

// whole reports whether every key of the space is in a range that is served.
func (t *tally) whole() bool { return t.servedEdges() == 0 && len(t.served) > 0 }

// covered reports whether every key of the space is in a range that is served or kept.
// A replica that has missed a split can make it false in error, but never true.
func (t *tally) covered() bool {
	sum := t.servedEdges()
	for _, r := range t.unserved {
		sum ^= r.edges
	}
	return sum == 0 && len(t.served)+len(t.unserved) > 0
}

func (t *tally) servedEdges() (sum uint64) {
	for _, r := range t.served {
		sum ^= r.edges
	}
	return sum
}

// count returns how many served ranges have the flag.
func (t *tally) count(flag flags) (n uint64) {
	for _, r := range t.served {
		if r.flags&flag != 0 {
			n++
		}
	}
	return n
}

// countUnserved returns how many of the other ranges have the flag.
func (t *tally) countUnserved(flag flags) (n uint64) {
	for _, r := range t.unserved {
		if flagsOfCopies(r.copies)&flag != 0 {
			n++
		}
	}
	return n
}

// census is every node's survey, put together.
type census struct {
	answers      []answer[api.SurveyResponse]
	user, system tally
	findings     groups
	// lost is from every look, since a lease may be on the move at one of them.
	lost []keys.Span
}

func (s *Service) census(ctx context.Context, req *api.SurveyRequest) *census {
	c := &census{
		user:   tally{served: map[uint64]servedRange{}, unserved: map[uint64]unservedRange{}},
		system: tally{served: map[uint64]servedRange{}, unserved: map[uint64]unservedRange{}},
	}
	c.add(askAll(ctx, s, api.AdminLocalServer.Survey, req))
	return c
}

// moveTime is about how long a lease is on its way from one node to another.
const moveTime = 400 * time.Millisecond

// settledCensus takes a second look if some range had no holder. In a large
// cluster a lease is nearly always on the move, but seldom the same one twice.
func (s *Service) settledCensus(ctx context.Context, req *api.SurveyRequest) *census {
	c := s.census(ctx, req)
	if !c.whole() {
		s.lookAgain(ctx, c, req)
	}
	return c
}

// lookAgain also tells the nodes who was silent at the first look.
func (s *Service) lookAgain(ctx context.Context, c *census, req *api.SurveyRequest) {
	for _, silent := range silentNodes(c.answers) {
		req.Silent = append(req.Silent, silent.GetNodeId())
	}
	pause(ctx, moveTime)
	c.add(askAll(ctx, s, api.AdminLocalServer.Survey, req))
}

func (c *census) add(answers []answer[api.SurveyResponse]) {
	c.answers = answers
	findings := groups{}
	for _, a := range answers {
		c.user.addServed(a.node.ID, a.report.GetUser())
		c.system.addServed(a.node.ID, a.report.GetSystem())
		findings.merge(a.report.GetFindings())
		for _, s := range a.report.GetLost() {
			c.lost = append(c.lost, keys.Span{Start: s.GetStart(), End: s.GetEnd()})
		}
	}
	c.user.recount()
	c.system.recount()
	for _, a := range answers {
		c.user.addKept(a.report.GetUser())
		c.system.addKept(a.report.GetSystem())
	}
	c.dropMerged()
	// A range that was found wanting at the first look may be on the move at the second.
	if len(findings) > 0 || len(c.findings) == 0 {
		c.findings = findings
	}
}

// dropMerged leaves out the ranges that have been merged away. If the latest look has found every key
// served, any other range is one of those, whether it was served at an earlier look or still has a replica.
func (c *census) dropMerged() {
	latest := tally{served: map[uint64]servedRange{}}
	for _, a := range c.answers {
		latest.addServed(a.node.ID, a.report.GetUser())
	}
	if latest.whole() {
		maps.DeleteFunc(c.user.served, func(id uint64, _ servedRange) bool { _, still := latest.served[id]; return !still })
		clear(c.user.unserved)
	}
}

func (c *census) of(space api.Space) *tally {
	if space == api.Space_SPACE_SYSTEM {
		return &c.system
	}
	return &c.user
}

func (c *census) whole() bool { return c.user.whole() && c.system.whole() }

func (c *census) selected() uint64 { return c.user.count(selected) + c.system.count(selected) }

func (c *census) unserved() uint64 { return uint64(len(c.user.unserved) + len(c.system.unserved)) }

// report returns the node's own survey, or nil.
func (c *census) report(id ranges.NodeID) *api.SurveyResponse {
	for _, a := range c.answers {
		if a.node.ID == id {
			return a.report
		}
	}
	return nil
}

// cuts returns the links that are down between nodes that answered.
func (c *census) cuts() (cuts []*api.CutLink) {
	for _, a := range c.answers {
		for _, peer := range a.report.GetUnheard() {
			if c.report(ranges.NodeID(peer)) != nil {
				cuts = append(cuts, &api.CutLink{From: peer, To: uint32(a.node.ID)})
			}
		}
	}
	return cuts
}

// noteUnserved adds the ranges that no holder has spoken for to the findings.
func (c *census) noteUnserved() {
	for _, t := range []tally{c.system, c.user} {
		for _, id := range slices.Sorted(maps.Keys(t.unserved)) {
			c.findings.add("no node that answered holds the lease", id)
		}
	}
}

// groups counts ranges by what is true of them.
type groups map[string]*api.RangeGroup

const maxExamples = 3

func (g groups) add(reason string, id uint64) {
	g.merge([]*api.RangeGroup{{Reason: reason, Count: 1, Examples: []uint64{id}}})
}

func (g groups) merge(others []*api.RangeGroup) {
	for _, other := range others {
		group := g[other.GetReason()]
		if group == nil {
			group = &api.RangeGroup{Reason: other.GetReason()}
			g[group.Reason] = group
		}
		group.Count += other.GetCount()
		group.Examples = append(group.Examples, other.GetExamples()[:min(len(other.GetExamples()), maxExamples-len(group.Examples))]...)
	}
}

// sorted puts the largest first.
func (g groups) sorted() []*api.RangeGroup {
	return slices.SortedFunc(maps.Values(g), func(a, b *api.RangeGroup) int {
		return cmp.Or(cmp.Compare(b.GetCount(), a.GetCount()), cmp.Compare(a.GetReason(), b.GetReason()))
	})
}

func total(groups []*api.RangeGroup) (n uint64) {
	for _, group := range groups {
		n += group.GetCount()
	}
	return n
}
