package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// holderPause is short beside an election.
const holderPause = 100 * time.Millisecond

// lostListing is what the nodes say is lost in some span.
type lostListing struct {
	// lost is in order.
	lost []lostSpan
	// unheld has the keys whose ranges had no holder, and unlisted those of which no node had a copy.
	unheld, unlisted *keys.Set
}

// listLost waits up to patience for each range to have a holder. Any other replica may have yet to
// apply the entry that marked some keys, as it often has just after a restore.
func listLost(ctx context.Context, node api.AdminClient, span keys.Span, patience time.Duration) (found lostListing, _ error) {
	deadline := time.Now().Add(patience)
	for open := keys.NewSet(span); ; {
		holders, others, err := viewsOf(ctx, node, open)
		if err != nil {
			return found, err
		}
		found.add(holders, open)
		open = uncovered(open, holders)
		found.unlisted = uncovered(open, others)
		found.unheld = open.Minus(found.unlisted)
		if found.unheld == nil || !time.Now().Before(deadline) {
			found.add(others, open)
			slices.SortFunc(found.lost, func(a, b lostSpan) int { return bytes.Compare(a.Start, b.Start) })
			return found, nil
		}
		if !system.Pause(ctx, holderPause) {
			return found, context.Cause(ctx)
		}
	}
}

// viewsOf returns a view of each range from the first of some keys to the last.
func viewsOf(ctx context.Context, node api.AdminClient, set *keys.Set) (holders, others []*api.ReplicaView, _ error) {
	spans := set.Spans()
	if len(spans) == 0 {
		return nil, nil, nil
	}
	for req := (&api.RangesRequest{Start: spans[0].Start, End: spans[len(spans)-1].End}); ; {
		page, err := node.Ranges(ctx, req)
		if err != nil {
			return nil, nil, err
		}
		for _, view := range page.GetRanges() {
			if view.GetServing() {
				holders = append(holders, view)
			} else {
				others = append(others, view)
			}
		}
		if req.Resume = page.GetResume(); len(req.Resume) == 0 {
			return holders, others, nil
		}
	}
}

// add lists those of the wanted keys that the views show as lost.
func (l *lostListing) add(views []*api.ReplicaView, wanted *keys.Set) {
	for _, view := range views {
		for _, s := range view.GetLost() {
			for _, row := range newSpanRows(wanted.Within(keys.Span{Start: s.GetStart(), End: s.GetEnd()}).Spans()...) {
				l.lost = append(l.lost, lostSpan{view.GetRange().GetId(), row})
			}
		}
	}
}

// uncovered returns the keys of set that are in none of the views' ranges.
func uncovered(set *keys.Set, views []*api.ReplicaView) *keys.Set {
	var spans []keys.Span
	for _, view := range views {
		spans = append(spans, keys.Span{Start: view.GetRange().GetStart(), End: view.GetRange().GetEnd()})
	}
	return set.Minus(keys.NewSet(spans...))
}

// doubts says where the listing may be wrong.
func (l lostListing) doubts() (doubts []error) {
	if l.unheld != nil {
		doubts = append(doubts, fmt.Errorf("the keys in %s have no holder, which alone knows whether they are lost: see 'leasekeeper status'",
			join(l.unheld.Spans(), " and ", keys.Span.String)))
	}
	if l.unlisted != nil {
		doubts = append(doubts, fmt.Errorf("no node that answered has a copy of the keys in %s: if theirs are gone for good, 'leasekeeper recover --create-empty' marks them as lost",
			join(l.unlisted.Spans(), " and ", keys.Span.String)))
	}
	return doubts
}
