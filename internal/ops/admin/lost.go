package admin

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// LostKeysFinding repeats a status's lost spans, so that a caller that goes by the findings alone does not call the cluster healthy.
const LostKeysFinding = "some keys are lost: see 'leasekeeper lost list'"

func encodeLost(spans []keys.Span) (encoded []*api.LostSpan) {
	for _, s := range spans {
		encoded = append(encoded, &api.LostSpan{Start: s.Start, End: s.End})
	}
	return encoded
}

// noteLost adds the keys that the holders have reported as lost to a status.
func (c *census) noteLost(resp *api.StatusResponse) {
	all := keys.NewSet(c.lost...).Spans()
	resp.Lost, resp.LostCount = encodeLost(all[:min(len(all), maxMissingSpans)]), uint64(len(all))
	if len(all) > 0 {
		resp.Findings = append(resp.Findings, &api.RangeGroup{Reason: LostKeysFinding})
	}
}
