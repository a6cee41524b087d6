package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/directory"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// Copy is some keys on one host's disk.
type Copy struct {
	*api.RangeCopy
	Host *Host
}

// SpanOf converts a span from the API.
func SpanOf(s *api.KeySpan) keys.Span { return keys.Span{Start: s.GetStart(), End: s.GetEnd()} }

// live reports whether the copy is a replica that still takes part in its range.
func (c *Copy) live() bool { return c.GetOldFiles() == nil && !c.GetRemnant() }

// ruined reports whether the copy is damaged as a whole, so that not even its request IDs can be trusted.
func (c *Copy) ruined() bool {
	return slices.ContainsFunc(c.GetDamaged(), func(d *api.KeySpan) bool { return SpanOf(d).Covers(SpanOf(c.GetSpan())) })
}

// damageIn returns the copy's damaged spans that overlap span.
func (c *Copy) damageIn(span keys.Span) (damaged []keys.Span) {
	for _, d := range c.GetDamaged() {
		if SpanOf(d).Overlaps(span) {
			inside, _ := SpanOf(d).Cut(span)
			damaged = append(damaged, inside)
		}
	}
	return damaged
}

func comparePositions(a, b *api.LogPosition) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// A stretch is keys that each copy has all of or none of. Survivors may disagree about
// where ranges end, since some have missed a split, so they are compared stretch by stretch.
type stretch struct {
	space  api.Space
	span   keys.Span
	copies []*Copy
}

// stretches covers one key space, in order.
func (c *Census) stretches(space api.Space) (all []stretch) {
	edges := [][]byte{nil}
	if space == api.Space_SPACE_SYSTEM {
		edges = append(edges, []byte(system.Placement), []byte(system.Directory))
	}
	var waiting, open []*Copy
	for _, h := range c.Hosts {
		for _, held := range h.GetCopies() {
			if held.GetRange().GetSpace() == space {
				waiting, edges = append(waiting, &Copy{held, h}), append(edges, held.GetSpan().GetStart(), held.GetSpan().GetEnd())
				edges = append(edges, aroundDamage(held)...)
			}
		}
	}
	slices.SortFunc(edges, bytes.Compare)
	edges = append(slices.CompactFunc(edges, bytes.Equal), nil)
	slices.SortStableFunc(waiting, func(a, b *Copy) int { return bytes.Compare(a.GetSpan().GetStart(), b.GetSpan().GetStart()) })
	for i, start := range edges[:len(edges)-1] {
		for len(waiting) > 0 && bytes.Equal(waiting[0].GetSpan().GetStart(), start) {
			open, waiting = append(open, waiting[0]), waiting[1:]
		}
		open = slices.DeleteFunc(open, func(held *Copy) bool { return !SpanOf(held.GetSpan()).Contains(start) })
		all = append(all, stretch{space, keys.Span{Start: start, End: edges[i+1]}, slices.Clone(open)})
	}
	return all
}

// byLog orders copies by where their logs end. Of two logs, the one that ends later
// has every committed entry that the other has, as in an election. A split's right half goes
// on from its parent's position, so that holds across splits too. A higher recovery epoch
// comes first, since an operator has chosen it whatever the logs of the lower ones had. Then comes
// the later merge, since the keys of a range that is merged away go on in another log.
func byLog(a, b *Copy) int {
	return cmp.Or(cmp.Compare(a.epoch(), b.epoch()), compareMerges(a, b), comparePositions(a.GetLast(), b.GetLast()))
}

// compareMerges goes only by merges that have committed, since a copy leaves out any other in its log.
func compareMerges(a, b *Copy) int {
	return cmp.Compare(a.GetRange().GetMerged(), b.GetRange().GetMerged())
}

func (c *Copy) epoch() uint64 {
	if recoveries := c.GetRange().GetRecoveries(); len(recoveries) > 0 {
		return recoveries[0].GetEpoch()
	}
	return 0
}

// sources returns the copies that the stretch may be rebuilt from. One that has stopped at a fork
// is safe in a file already, so any replica of the history that it met goes before it.
func (s *stretch) sources() []*Copy {
	if !slices.ContainsFunc(s.copies, (*Copy).live) {
		return s.copies
	}
	return slices.DeleteFunc(slices.Clone(s.copies), func(c *Copy) bool { return c.GetForked() })
}

// sameData reports whether two copies differ at most in entries that changed no key.
func sameData(a, b *Copy) bool {
	return compareMerges(a, b) == 0 && comparePositions(a.GetHead(), b.GetHead()) == 0 && a.GetRevision() == b.GetRevision()
}

// newest returns the copy to rebuild from, or nil. A sound one comes before a later one with
// damage, because a key group as it once was is worth more than one with holes in it.
func (s *stretch) newest() *Copy {
	if len(s.copies) == 0 {
		return nil
	}
	candidates := slices.DeleteFunc(slices.Clone(s.sources()), func(c *Copy) bool { return len(c.damageIn(s.span)) > 0 })
	if len(candidates) == 0 {
		candidates = slices.Clone(s.sources())
	}
	latest := slices.MaxFunc(candidates, byLog)
	alike := slices.DeleteFunc(candidates, func(c *Copy) bool { return !sameData(c, latest) })
	if slices.ContainsFunc(alike, func(c *Copy) bool { return !c.ruined() }) {
		alike = slices.DeleteFunc(alike, (*Copy).ruined)
	}
	inUse := func(c *Copy) bool { return c.GetOldFiles() == nil }
	// The records of transactions are stored with the request IDs, and no other copy can give the IDs.
	hasIDs := func(c *Copy) bool { return !c.GetLostRequestIds() }
	// Preferring the copy that is less damaged elsewhere keeps neighbouring stretches together.
	return slices.MaxFunc(alike, func(a, b *Copy) int {
		return cmp.Or(cmp.Compare(len(b.damageIn(s.span)), len(a.damageIn(s.span))), prefer(hasIDs, a, b),
			cmp.Compare(len(b.GetDamaged()), len(a.GetDamaged())), prefer(inUse, a, b), byLog(a, b))
	})
}

// prefer orders a copy that has a merit after one that lacks it.
func prefer(merit func(*Copy) bool, a, b *Copy) int {
	switch {
	case merit(a) == merit(b):
		return 0
	case merit(a):
		return 1
	}
	return -1
}

// current returns the latest descriptor that a live replica of the stretch has in force, or nil.
func (s *stretch) current() *ranges.Descriptor {
	var latest *api.Range
	for _, c := range s.copies {
		if c.live() && c.GetApplied().GetGeneration() > latest.GetGeneration() {
			latest = c.GetApplied()
		}
	}
	if latest == nil {
		return nil
	}
	return ranges.FromProto(latest)
}

// aroundDamage returns the bounds of the key groups that a user range's copy has lost. They
// become ranges of their own if another copy is sound there, so that no good key is dropped.
func aroundDamage(held *api.RangeCopy) (edges [][]byte) {
	for _, damaged := range held.GetDamaged() {
		// An end that is not inside a group is a bound already.
		end := damaged.GetEnd()
		if group := keys.Group(end); len(group) < len(end) {
			end = keys.Prefix(group).End
		}
		for _, edge := range [][]byte{keys.Group(damaged.GetStart()), end} {
			if held.GetRange().GetSpace() == api.Space_SPACE_USER && SpanOf(held.GetSpan()).Contains(edge) &&
				len(keys.Group(edge)) == len(edge) && len(edge) <= directory.MaxBoundary {
				edges = append(edges, edge)
			}
		}
	}
	return edges
}

func (s *stretch) served() bool {
	return slices.ContainsFunc(s.copies, func(c *Copy) bool { return c.GetServing() })
}

// stranded reports whether the live replicas are all damaged, and have failed to repair each other.
func (s *stretch) stranded() bool {
	live := slices.DeleteFunc(slices.Clone(s.copies), func(c *Copy) bool { return !c.live() })
	return slices.ContainsFunc(live, func(c *Copy) bool { return c.GetStranded() }) &&
		!slices.ContainsFunc(live, func(c *Copy) bool { return len(c.GetDamaged()) == 0 && !c.GetLostRequestIds() })
}

// sealInDoubt reports whether desc's range cannot go on even with the disks that an operator has confirmed.
func (s *stretch) sealInDoubt(desc *ranges.Descriptor) bool {
	return !desc.Sealed && slices.ContainsFunc(s.copies, func(c *Copy) bool {
		return c.live() && c.GetSealInDoubt() && c.GetApplied().GetId() == uint64(desc.ID)
	})
}
