// Package explain reads the admin service's answers about ranges, so that the
// command line and the console say the same of them. It does no I/O.
package explain

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
)

// RoleName returns a word such as "voter".
func RoleName(role api.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// ViewOf returns a node's view, or nil if it gave none.
func ViewOf(resp *api.ExplainResponse, node uint32) *api.ReplicaView {
	for _, v := range resp.GetReplicas() {
		if v.GetNodeId() == node {
			return v
		}
	}
	return nil
}

// LeaseChange is an acquisition or a release.
type LeaseChange struct {
	Time     time.Time `json:"time"`
	Sequence uint64    `json:"seq"`
	Holder   uint32    `json:"holder"`
	// Event is "acquired" or "released". A release names its Target.
	Event  string `json:"event"`
	Target uint32 `json:"target,omitempty"`
	// Cause is empty if the node that made the change is silent or has restarted.
	Cause string `json:"cause"`
}

// History gives each change in the words of the replica that made it, oldest first.
func History(resp *api.ExplainResponse) (all []LeaseChange) {
	for _, v := range resp.GetReplicas() {
		for _, c := range v.GetHistory() {
			event := "acquired"
			if c.GetReleased() {
				event = "released"
			}
			all = append(all, LeaseChange{time.UnixMilli(c.GetUnixMilli()).UTC(), c.GetSequence(), c.GetHolder(), event, c.GetTarget(), c.GetCause()})
		}
	}
	slices.SortFunc(all, func(a, b LeaseChange) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Event, b.Event), cmp.Compare(b.Cause, a.Cause), a.Time.Compare(b.Time))
	})
	return slices.CompactFunc(all, func(a, b LeaseChange) bool { return a.Sequence == b.Sequence && a.Event == b.Event })
}

// ReplicaState says how the replica on a node is doing. lag is in log entries, and
// nil if no leader reported it.
func ReplicaState(resp *api.ExplainResponse, node uint32) (state string, lag *uint64) {
	state = "has no copy yet"
	if ViewOf(resp, node) != nil {
		state = "answered"
	}
	best := resp.GetReplicas()[0]
	for _, f := range best.GetFollowers() {
		if f.GetNodeId() != node {
			continue
		}
		lag = new(f.GetLag())
		switch {
		case !f.GetHealthy():
			// A leader that has never heard from it would give the length of the whole log.
			state, lag = "the leader finds it unhealthy", nil
		case f.GetNeedsSnapshot():
			state = "needs a snapshot"
		case f.GetCaughtUp():
			state = "caught up"
		default:
			state = "behind"
		}
	}
	if best.GetServing() && best.GetNodeId() == node {
		state, lag = "serving", new(uint64(0))
	}
	for _, silent := range resp.GetSilent() {
		if silent.GetNodeId() == node {
			state = "no answer: " + silent.GetError()
		}
	}
	return state, lag
}
