package lifecycle

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/replica"
)

// DescribeCopy describes the keys in span of a replica or remnant with the given state.
func (s *Service) DescribeCopy(st *replica.State, span keys.Span) *api.RangeCopy {
	held := &api.RangeCopy{
		Range: st.Desc.Proto(), Span: &api.KeySpan{Start: span.Start, End: span.End},
		Last: PositionProto(st.Applied), Head: PositionProto(st.Head), Revision: st.Revision, HeardUnixMilli: st.ExtendedAt().UnixMilli(),
		Importing: st.Importing,
	}
	if st.Books != nil {
		held.Books = st.Books.Terms()
	}
	var unreadable []keys.Span
	unreadable, held.LostRequestIds = s.loop.Engine.LossesIn(st.Desc.Space, span)
	for _, lost := range unreadable {
		held.Damaged = append(held.Damaged, &api.KeySpan{Start: lost.Start, End: lost.End})
	}
	return held
}

// PositionProto returns p as the API has it.
func PositionProto(p replica.Position) *api.LogPosition {
	return &api.LogPosition{Index: p.Index, Term: p.Term}
}

// RemnantCopies describes the keys that belong to no replica.
func (s *Service) RemnantCopies() (copies []*api.RangeCopy) {
	for _, m := range s.Leftovers.Remnants {
		held := s.DescribeCopy(&m.State, m.Span)
		held.Applied, held.Remnant, held.Forked = held.Range, true, stopped(&m)
		copies = append(copies, held)
	}
	return copies
}

// LeftoverLogStarts returns the Base of each log that has no replica, by range.
func (s *Service) LeftoverLogStarts() map[uint64]uint64 {
	starts := map[uint64]uint64{}
	for key := range s.Leftovers.logs {
		starts[uint64(key.Range)] = max(starts[uint64(key.Range)], s.logStart(key))
	}
	return starts
}
