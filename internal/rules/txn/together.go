package txn

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// postTogether decides a step that has all the legs of a transfer, and whose first part has not voted.
// It posts them if each could vote yes at once. Otherwise it changes nothing, and its vote has no standing.
//
// That takes the place of the first part's vote, so the transaction still has one outcome if another driver
// prepares its parts. The vote is a no, which ends those, and it has the results for that driver's caller.
func (t *Table) postTogether(s *stepper) (Decision, error) {
	records, day := make([]*Record, 0, 1+len(s.Together)), int64(0)
	for _, part := range append([]*api.Part{s.Part}, s.Together...) {
		r := &Record{Group: batch.LegOf(part).Account, Part: batch.CopyPart(part)} // Its vote gives it terms.
		if !s.Span.Contains(r.Group) || t.excludes(&Claim{group: r.Group, shares: true}) {
			return Decision{Vote: new(api.Vote)}, nil
		}
		leg := stepper{Holder: s.Holder, data: s.data, crowd: t.crowds[string(r.Group)]}
		if d, err := leg.prepareLeg(r, t.OpenIn(r.Group)); err != nil || d.Save == nil {
			return Decision{Vote: new(api.Vote)}, err
		}
		records, day = append(records, r), max(day, r.Day)
	}
	vote := s.vote(Refused, s.Time)
	for _, r := range records {
		resp, err := s.data.Run(r.BatchOn(day))
		if err != nil {
			return Decision{}, err
		} else if !succeeded(r.Part, resp) {
			return Decision{}, fmt.Errorf("the leg in %q was accepted, and could not be posted: %s", r.Group, resp.Error.GetMessage())
		}
		vote.Together, vote.Revision = append(vote.Together, resp.Result), resp.Revision
	}
	return Decision{Vote: vote, Remember: true}, nil
}
