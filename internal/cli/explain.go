package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// explanation is one range as all its replicas see it.
type explanation struct {
	rangeRow
	// Expires is when the latest lease ends, unless it is extended.
	Expires  time.Time       `json:"expires,omitzero"`
	Replicas []replicaDetail `json:"replicas"`
	History  []leaseChange   `json:"history,omitempty"`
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

type leaseChange struct {
	Time     time.Time `json:"time"`
	Sequence uint64    `json:"seq"`
	Holder   uint32    `json:"holder"`
	// Event is "acquired" or "released". A release names its Target.
	Event  string `json:"event"`
	Target uint32 `json:"target,omitempty"`
	// Cause is empty if the node that made the change is silent or has restarted.
	Cause string `json:"cause"`
}

func newExplanation(resp *api.ExplainResponse) explanation {
	best := resp.GetReplicas()[0]
	e := explanation{rangeRow: newRangeRow(best), History: mergeHistories(resp.GetReplicas())}
	if expires := best.GetLeaseExpiresUnixMilli(); expires != 0 {
		e.Expires = time.UnixMilli(expires).UTC()
	}
	for _, replica := range e.rangeRow.Replicas {
		e.Replicas = append(e.Replicas, newReplicaDetail(replica, resp))
	}
	return e
}

// mergeHistories gives each change in the words of the replica that made it.
func mergeHistories(views []*api.ReplicaView) (all []leaseChange) {
	for _, v := range views {
		for _, c := range v.GetHistory() {
			event := "acquired"
			if c.GetReleased() {
				event = "released"
			}
			all = append(all, leaseChange{time.UnixMilli(c.GetUnixMilli()).UTC(), c.GetSequence(), c.GetHolder(), event, c.GetTarget(), c.GetCause()})
		}
	}
	slices.SortFunc(all, func(a, b leaseChange) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Event, b.Event), cmp.Compare(b.Cause, a.Cause), a.Time.Compare(b.Time))
	})
	return slices.CompactFunc(all, func(a, b leaseChange) bool { return a.Sequence == b.Sequence && a.Event == b.Event })
}

func newReplicaDetail(replica replicaRow, resp *api.ExplainResponse) replicaDetail {
	d := replicaDetail{replicaRow: replica, State: "has no copy yet"}
	for _, v := range resp.GetReplicas() {
		if v.GetNodeId() == d.Node {
			d.View = &replicaView{v.GetHolder(), v.GetLeader(), v.GetLeaseSequence(), v.GetApplied(), v.GetReason()}
			d.State = "answered"
		}
	}
	best := resp.GetReplicas()[0]
	for _, f := range best.GetFollowers() {
		if f.GetNodeId() != d.Node {
			continue
		}
		switch d.Lag = new(f.GetLag()); {
		case !f.GetHealthy():
			d.State = "the leader finds it unhealthy"
		case f.GetNeedsSnapshot():
			d.State = "needs a snapshot"
		case f.GetCaughtUp():
			d.State = "caught up"
		default:
			d.State = "behind"
		}
	}
	if best.GetServing() && best.GetNodeId() == d.Node {
		d.Lag, d.State = new(uint64(0)), "serving"
	}
	for _, silent := range resp.GetSilent() {
		if silent.GetNodeId() == d.Node {
			d.State = "no answer: " + silent.GetError()
		}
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
}
