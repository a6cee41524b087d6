package console

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

const pageSize = 10

// everyRange is the filter that stands beside the problems.
var everyRange = explain.Problem{Name: "all", Filter: api.RangeFilter_RANGE_FILTER_ALL, Count: (*api.RangeCounts).GetTotal}

var filters = append([]explain.Problem{everyRange}, explain.Problems...)

type rangeRow struct {
	ID     ranges.ID `json:"id"`
	System bool      `json:"system"`
	// Start and End are as keys.Text gives them, and empty at the ends of the space.
	Start string `json:"start"`
	End   string `json:"end"`
	// Holder is zero unless a node answered that it serves the range.
	Holder    ranges.NodeID `json:"holder"`
	Region    string        `json:"region"`
	Leader    uint32        `json:"leader"`
	Sequence  uint64        `json:"seq"`
	Preferred []string      `json:"preferred"`
	Load      float64       `json:"load"`
	Problems  []string      `json:"problems"`
	Reason    string        `json:"reason"`
}

func newRangeRow(v *api.ReplicaView) rangeRow {
	bound := func(key []byte) string {
		if len(key) == 0 {
			return ""
		}
		return keys.Text(key)
	}
	desc := ranges.FromProto(v.GetRange())
	row := rangeRow{
		ID: desc.ID, System: desc.System(), Start: bound(desc.Span.Start), End: bound(desc.Span.End), Leader: v.GetLeader(),
		Sequence: v.GetLeaseSequence(), Preferred: v.GetPreferredRegions(), Load: v.GetLoad(), Problems: explain.ProblemsOf(v), Reason: v.GetReason(),
	}
	if holder, _ := desc.On(ranges.NodeID(v.GetNodeId())); v.GetServing() {
		row.Holder, row.Region = holder.Node, holder.Region
	}
	return row
}

type rangePage struct {
	Ranges []rangeRow `json:"ranges"`
	// Resume asks for the next page, and is empty on the last.
	Resume string `json:"resume"`
}

// page lists the ranges that pass a filter. The first page begins with the system
// ranges that have the problem, since they matter most.
func (d *Data) page(r *http.Request) (rangePage, error) {
	f, known := everyRange, true
	if name := cmp.Or(r.FormValue("filter"), everyRange.Name); name != everyRange.Name {
		f, known = explain.ProblemNamed(name)
	}
	if !known {
		return rangePage{}, invalidf("filter must be all, or one of %s", strings.Join(explain.ProblemNames(), ", "))
	}
	resume, err := base64.RawURLEncoding.DecodeString(r.FormValue("resume"))
	if err != nil {
		return rangePage{}, invalidf("resume must come from the page before")
	}
	spaces := []api.Space{api.Space_SPACE_USER}
	if len(resume) == 0 && f.Count(d.watch.look().survey.GetSystem()) > 0 {
		spaces = []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER}
	}
	var page rangePage
	for _, space := range spaces {
		resp, err := d.cluster.Ranges(r.Context(), &api.RangesRequest{Space: space, Filter: f.Filter, Limit: pageSize, Resume: resume})
		if err != nil {
			return rangePage{}, err
		}
		for _, v := range resp.GetRanges() {
			page.Ranges = append(page.Ranges, newRangeRow(v))
		}
		page.Resume = base64.RawURLEncoding.EncodeToString(resp.GetResume())
	}
	return page, nil
}

type explanation struct {
	rangeRow
	Replicas []replicaRow          `json:"replicas"`
	History  []explain.LeaseChange `json:"history"`
	// Stages and Groups cover the last WindowSeconds.
	WindowSeconds float64             `json:"window_s"`
	Stages        []explain.StageTime `json:"stages"`
	Groups        []groupRow          `json:"groups"`
}

type replicaRow struct {
	Node   uint32  `json:"node"`
	Region string  `json:"region"`
	Role   string  `json:"role"`
	State  string  `json:"state"`
	Lag    *uint64 `json:"lag"`
	// Reason is the keeper's on that node.
	Reason string `json:"reason"`
}

type groupRow struct {
	Group    string  `json:"group"`
	Requests uint64  `json:"requests"`
	Share    float64 `json:"share"`
}

// parseRef takes a range's number, a numbered account's name, or else a key, which may be quoted as
// keys.Text would quote it.
func parseRef(text string) (*api.RangeRef, error) {
	if id, err := strconv.ParseUint(text, 10, 64); err == nil && id != 0 {
		return &api.RangeRef{Id: id}, nil
	}
	if !strings.HasPrefix(text, `"`) {
		if stem, ok := account.PrefixOf(text); ok {
			text = stem + "}"
		}
		return &api.RangeRef{Key: []byte(text)}, nil
	}
	key, err := strconv.Unquote(text)
	// Unquote would turn every byte that is not UTF-8 into the same character.
	if err != nil || !utf8.ValidString(text) {
		return nil, invalidf(`a key that starts with a quote must be quoted as in Go, such as "a\x00b"`)
	}
	return &api.RangeRef{Key: []byte(key)}, nil
}

func (d *Data) explain(r *http.Request) (explanation, error) {
	ref, err := parseRef(r.FormValue("find"))
	if err != nil {
		return explanation{}, err
	}
	resp, err := d.cluster.Explain(r.Context(), ref)
	if err != nil {
		return explanation{}, err
	}
	best := resp.GetReplicas()[0]
	e := explanation{rangeRow: newRangeRow(best), History: explain.History(resp), WindowSeconds: measure.Window.Seconds(), Stages: explain.Stages(resp)}
	for _, g := range explain.BusiestGroups(resp) {
		e.Groups = append(e.Groups, groupRow{keys.Text(g.Group), g.Requests, g.Share})
	}
	for _, member := range best.GetRange().GetReplicas() {
		row := replicaRow{Node: member.GetNodeId(), Region: member.GetRegion(), Role: explain.RoleName(member.GetRole())}
		row.State, row.Lag = explain.ReplicaState(resp, row.Node)
		row.Reason = explain.ViewOf(resp, row.Node).GetReason()
		e.Replicas = append(e.Replicas, row)
	}
	return e, nil
}
