package admin

import (
	"bytes"
	"context"
	"errors"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// missingKeys returns the spans of which no node that answered has a replica. A range
// that has lost every copy is in no node's report, so counting ranges cannot show it.
// The ranges are listed only if the census cannot prove that they cover every key.
func (s *Service) missingKeys(ctx context.Context, c *census) (missing []*api.MissingKeys, err error) {
	answering := s.answering(c)
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		if t := c.of(space); t.whole() || t.covered() {
			continue
		}
		gaps, err := answering.listGaps(ctx, space)
		if err != nil {
			return nil, err
		}
		missing = append(missing, gaps...)
	}
	return missing, nil
}

// answering leaves out the nodes that a census found silent. Each page would otherwise wait for them again.
func (s *Service) answering(c *census) *Service {
	silent := map[ranges.NodeID]error{}
	for _, node := range silentNodes(c.answers) {
		silent[ranges.NodeID(node.GetNodeId())] = errors.New(node.GetError())
	}
	return s.Skipping(func(id ranges.NodeID) error { return silent[id] })
}

// listGaps returns the spans between a space's ranges, in key order.
func (s *Service) listGaps(ctx context.Context, space api.Space) (gaps []*api.MissingKeys, err error) {
	// Every key below next is accounted for, or with toEnd every key at all.
	var (
		next  []byte
		toEnd bool
	)
	for req := (&api.RangesRequest{Space: space}); ; {
		page, err := s.Ranges(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, v := range page.GetRanges() {
			if !toEnd && bytes.Compare(next, startOf(v)) < 0 {
				gaps = append(gaps, &api.MissingKeys{Space: space, Start: next, End: startOf(v)})
			}
			// A range that starts inside the last one shows that the last one's view is from
			// before a split. So the end that counts is the latest, and not the highest.
			next = v.GetRange().GetEnd()
			toEnd = len(next) == 0
		}
		if req.Resume = page.GetResume(); len(req.Resume) == 0 {
			break
		}
	}
	if !toEnd {
		gaps = append(gaps, &api.MissingKeys{Space: space, Start: next})
	}
	return gaps, nil
}
