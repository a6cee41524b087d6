package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// retention is the age at which a record gives up its place in a full archive. Without it, the
// archive would stay full of its first records for ever.
const retention = 90 * 24 * time.Hour

// maxSummaries bounds the callers that have a summary of their own. Those that have been quiet for longest share one.
const maxSummaries = 4096

// compact returns what a node's archive keeps of one kind's records: at most budget bytes of whole
// records, and for each caller a summary that counts the rest.
//
// A flood must not hide what came before it. So callers share the budget equally, which protects
// the others' records, and each keeps its earliest, which protects the flooding caller's own.
func compact(records []Record, budget int, node string, now time.Time) []Record {
	slices.SortFunc(records, inTimeOrder)
	records = slices.Compact(records) // A write or a copy that was retried leaves a record twice.

	sizes, total := make([]int, len(records)), 0
	for i, r := range records {
		if !r.isSummary() {
			sizes[i] = len(r.line())
			total += sizes[i]
		}
	}
	eligible := func(r Record) bool {
		return !r.isSummary() && (total <= budget || now.Sub(time.Unix(0, r.UnixNano)) < retention)
	}
	needs := map[string]int{}
	for i, r := range records {
		if eligible(r) {
			needs[r.caller()] += sizes[i]
		}
	}

	var kept []Record
	share, used, summaries := fairShare(slices.Sorted(maps.Values(needs)), budget), map[string]int{}, map[string]Record{}
	for i, r := range records {
		caller := r.caller()
		if eligible(r) {
			if used[caller] += sizes[i]; used[caller] <= share {
				kept = append(kept, r)
				continue
			}
		}
		summaries[caller] = summaries[caller].including(r)
	}
	return append(kept, finishSummaries(slices.SortedFunc(maps.Values(summaries), inTimeOrder), node)...)
}

func inTimeOrder(a, b Record) int {
	return cmp.Or(cmp.Compare(a.UnixNano, b.UnixNano), cmp.Compare(a.Node, b.Node))
}

// fairShare returns the most that one caller gets under max-min fairness, given the needs in rising order.
func fairShare(needs []int, budget int) int {
	left := budget
	for i, need := range needs {
		if share := left / (len(needs) - i); need > share {
			return share
		}
		left -= need
	}
	return budget
}

func (r Record) isSummary() bool { return r.FirstUnixNano != 0 }

// including returns the summary r, which may be zero, extended by a record or summary that is no older.
func (r Record) including(later Record) Record {
	first := cmp.Or(later.FirstUnixNano, later.UnixNano)
	return Record{
		UnixNano: later.UnixNano, Kind: later.Kind, Who: later.Who, Key: later.Key, From: later.From,
		Count: r.Count + later.Count, FirstUnixNano: min(cmp.Or(r.FirstUnixNano, first), first),
	}
}

// finishSummaries bounds the summaries, which are in order of time, and gives each its text.
func finishSummaries(summaries []Record, node string) []Record {
	for len(summaries) > maxSummaries {
		shared := summaries[0].including(summaries[1])
		shared.Who, shared.Key, shared.From = "", "", ""
		summaries = summaries[1:]
		summaries[0] = shared
	}
	for i := range summaries {
		s := &summaries[i]
		s.Node, s.Action = node, "(summary)"
		s.Detail = fmt.Sprintf("of records since %s, for whose details this node has no room", time.Unix(0, s.FirstUnixNano).UTC().Format(time.RFC3339))
	}
	return summaries
}
