package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/measure"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
)

// explanation is one range as all its replicas see it.
type explanation struct {
	rangeRow
	// Expires is when the latest lease ends, unless it is extended.
	Expires  time.Time             `json:"expires,omitzero"`
	Replicas []replicaDetail       `json:"replicas"`
	History  []explain.LeaseChange `json:"history,omitempty"`
	// Groups and Stages cover the last measure.Window.
	Groups []groupLoad         `json:"busiest_groups,omitempty"`
	Stages []explain.StageTime `json:"stages,omitempty"`
}

type replicaDetail struct {
	replicaRow
	// Lag is in log entries, and nil if no leader reported it.
	Lag   *uint64 `json:"lag,omitempty"`
	State string  `json:"state"`
	// View is nil if the replica gave no report.
	View *replicaView `json:"view,omitempty"`
}

type replicaView struct {
	Holder   uint32 `json:"holder"`
	Leader   uint32 `json:"leader"`
	Sequence uint64 `json:"seq"`
	Applied  uint64 `json:"applied"`
	Reason   string `json:"reason"`
}

type groupLoad struct {
	Group    blob   `json:"group"`
	Requests uint64 `json:"requests"`
	// Share is of the requests that the range served.
	Share float64 `json:"share"`
}

func newExplanation(resp *api.ExplainResponse) explanation {
	best := resp.GetReplicas()[0]
	e := explanation{rangeRow: newRangeRow(best), History: explain.History(resp), Stages: explain.Stages(resp)}
	for _, g := range explain.BusiestGroups(resp) {
		e.Groups = append(e.Groups, groupLoad{g.Group, g.Requests, g.Share})
	}
	if expires := best.GetLeaseExpiresUnixMilli(); expires != 0 {
		e.Expires = time.UnixMilli(expires).UTC()
	}
	for _, replica := range e.rangeRow.Replicas {
		e.Replicas = append(e.Replicas, newReplicaDetail(replica, resp))
	}
	return e
}

func newReplicaDetail(replica replicaRow, resp *api.ExplainResponse) replicaDetail {
	d := replicaDetail{replicaRow: replica}
	d.State, d.Lag = explain.ReplicaState(resp, d.Node)
	if v := explain.ViewOf(resp, d.Node); v != nil {
		d.View = &replicaView{v.GetHolder(), v.GetLeader(), v.GetLeaseSequence(), v.GetApplied(), v.GetReason()}
	}
	return d
}

func (d replicaDetail) lag() string {
	if d.Lag == nil {
		return "?"
	}
	return strconv.FormatUint(*d.Lag, 10)
}

func (e explanation) printHeading(w io.Writer) {
	space, holder, leader := "user", "none that answered", "none known"
	if e.System {
		space = "system"
	}
	if e.Holder != 0 {
		holder = fmt.Sprintf("node %d in %s, sequence %d", e.Holder, e.Region, e.Sequence)
	}
	if e.Leader != 0 {
		leader = fmt.Sprintf("node %d", e.Leader)
	}
	fmt.Fprintf(w, "Range\t%d, %s keys %v\nState\t%s\nHolder\t%s\nLeader\t%s\nPreferred\t%s\n",
		e.Range, space, e.span(), e.state(), holder, leader, cmp.Or(strings.Join(e.Preferred, ", then "), "anywhere"))
}

func (e explanation) printRange(w io.Writer) {
	e.printHeading(w)
	fmt.Fprintf(w, "Generation\t%d\nLoad\t%.0f requests/s\n\nNODE\tREGION\tROLE\tLAG\tSTATE\n", e.Generation, e.Load)
	for _, d := range e.Replicas {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", d.Node, d.Region, d.Role, d.lag(), safeLines(d.State))
	}
}

func (e explanation) printLease(w io.Writer) {
	const layout = "2006-01-02 15:04:05.000Z"
	e.printHeading(w)
	if !e.Expires.IsZero() {
		fmt.Fprintf(w, "Expires\t%s\n", e.Expires.Format(layout))
	}
	fmt.Fprintf(w, "Reason\t%s\n\nNODE\tREGION\tROLE\tSEES HOLDER\tSEES LEADER\tSEQ\tLAG\tSTATE\n", safeLines(e.Reason))
	for _, d := range e.Replicas {
		view, state := "?\t?\t?", d.State
		if d.View != nil {
			view = fmt.Sprintf("%s\t%s\t%d", nodeName(d.View.Holder), nodeName(d.View.Leader), d.View.Sequence)
			if e.Holder == 0 && d.View.Reason != "" {
				state += ": " + d.View.Reason
			}
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", d.Node, d.Region, d.Role, view, d.lag(), safeLines(state))
	}
	if len(e.History) > 0 {
		fmt.Fprintln(w, "\nCHANGED\tSEQ\tNODE\tEVENT\tCAUSE")
	}
	for _, c := range e.History {
		if c.Target != 0 {
			c.Event += " to " + nodeName(c.Target)
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", c.Time.Format(layout), c.Sequence, nodeName(c.Holder), c.Event, safeLines(cmp.Or(c.Cause, "?")))
	}
	e.printTraffic(w)
}

func (e explanation) printTraffic(w io.Writer) {
	if len(e.Stages) == 0 {
		fmt.Fprintf(w, "\nNo request was sampled in the last %v.\n", measure.Window)
		return
	}
	fmt.Fprintf(w, "\nThe last %v, estimated from a sample of requests:\n\nSTAGE\tREQUESTS\tMEAN\tLONGEST\tSHARE OF TIME\n", measure.Window)
	for _, s := range e.Stages {
		fmt.Fprintf(w, "%s\t%d\t%.2f ms\t%.2f ms\t%.0f%%\n", s.Stage, s.Requests, s.MeanMillis, s.LongestMillis, 100*s.Share)
	}
	if len(e.Groups) > 0 {
		fmt.Fprintln(w, "\nBUSIEST GROUPS\tREQUESTS\tSHARE")
	}
	for _, g := range e.Groups {
		fmt.Fprintf(w, "%s\t%d\t%.0f%%\n", g.Group, g.Requests, 100*g.Share)
	}
}
