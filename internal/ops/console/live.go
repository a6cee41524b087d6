package console

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

// overview is what the page polls. It comes from memory, and waits for no node.
type overview struct {
	Self    ranges.NodeID `json:"self"`
	Nodes   []nodeRow     `json:"nodes"`
	Samples []sample      `json:"samples"`
	// User and System count ranges.
	User   uint64 `json:"user"`
	System uint64 `json:"system"`
	// Counts has the number of ranges that pass each filter, once a survey has finished.
	Counts map[string]uint64 `json:"counts"`
	// MissingSpans counts the spans of keys of which no node that answered has a replica.
	MissingSpans uint64 `json:"missing_spans"`
	// Findings counts the other things that 'leasekeeper status' reports, such as damage.
	Findings int `json:"findings"`
	// RefreshMillis is how often the cluster can afford to list ranges.
	RefreshMillis int64 `json:"refresh_ms"`
}

type nodeRow struct {
	ID     ranges.NodeID `json:"id"`
	Region string        `json:"region"`
	Addr   string        `json:"addr"`
	// State is "serving", "catching up", "draining", "decommissioning", "not ready" or
	// "silent". Why explains the last two.
	State    string  `json:"state"`
	Why      string  `json:"why"`
	Home     uint64  `json:"home"`
	Away     uint64  `json:"away"`
	System   uint64  `json:"system"`
	Replicas uint64  `json:"replicas"`
	Load     float64 `json:"load"`
}

func (d *Data) live(r *http.Request) (overview, error) {
	after, err := strconv.ParseInt(cmp.Or(r.FormValue("after"), "0"), 10, 64)
	if err != nil {
		return overview{}, invalidf("after must be a time in Unix milliseconds")
	}
	p := d.watch.look()
	o := overview{Self: d.self, Samples: p.after(after), User: p.user, System: p.system, RefreshMillis: p.surveyPause().Milliseconds()}
	for _, n := range p.nodes {
		if !decommissioned(p.survey, n.Node.ID) {
			o.Nodes = append(o.Nodes, newNodeRow(n))
		}
	}
	if p.survey != nil {
		o.Counts, o.MissingSpans = map[string]uint64{}, p.survey.GetMissingCount()
		o.Findings = len(p.survey.GetFindings())
		for _, f := range filters {
			o.Counts[f.Name] = f.Count(p.survey.GetUser()) + f.Count(p.survey.GetSystem())
		}
	}
	return o, nil
}

func decommissioned(survey *api.StatusResponse, id ranges.NodeID) bool {
	return slices.ContainsFunc(survey.GetNodes(), func(n *api.NodeSummary) bool {
		return n.GetNode().GetId() == uint32(id) && n.GetMark() == api.NodeMark_NODE_MARK_DECOMMISSIONED
	})
}

func newNodeRow(n admin.NodePulse) nodeRow {
	vitals := n.Pulse.GetVitals()
	row := nodeRow{
		ID: n.Node.ID, Region: n.Node.Region, Addr: n.Node.Addr, State: "serving", Why: cmp.Or(n.Silence, vitals.GetNotReady()),
		Home: n.Home(), Away: n.Pulse.GetAway(), System: n.Pulse.GetSystem(), Replicas: vitals.GetReplicas(), Load: vitals.GetLoad(),
	}
	switch {
	case n.Pulse == nil:
		row.State = "silent"
	case vitals.GetNotReady() != "":
		row.State = "not ready"
	case n.Node.Decommissioning:
		row.State = "decommissioning"
	case n.Node.Draining:
		row.State = "draining"
	case !vitals.GetCaughtUp():
		row.State = "catching up"
	}
	return row
}
