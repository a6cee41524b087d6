package replicas

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/health"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// departure is a range's leaving of a joint configuration, as its leader saw it.
//
// A replica saves a commit index only with its next entry. Until one has committed, a loss of
// power can take every voter back to the joint configuration, where they need the old voters'
// majority again. After that, any log that can win an election shows the change as committed.
// A successor needs no such record, since it serves only once an entry of its own has committed.
type departure struct {
	joint      *ranges.Descriptor
	leadership *Leadership
	// last is the latest entry that was proposed before the change applied.
	last uint64
}

// noteDeparture has a leader follow the change with a renewal.
func (r *Leadership) noteDeparture(joint *ranges.Descriptor) {
	r.departure = departure{joint, r.leadership, r.Group.Last()}
	r.renewAt = min(r.renewAt, r.set.Loop.Now.Mono)
}

// lastingReport shows the range as still joint while a crash could make it so, because
// an operator who sees a node in no range may delete its disk.
func (r *Replica) lastingReport() stats.Report {
	report, d := r.Report(), r.departure
	if d.leadership == nil || d.leadership != r.leadership || r.State.Applied.Index > d.last {
		return report
	}
	report.Desc = d.joint
	for _, member := range d.joint.Replicas {
		if member.Role == api.Role_ROLE_OUTGOING {
			healthy := r.set.Peers.ConditionOf(member.Node) != health.Silent
			report.Followers = append(report.Followers, stats.FollowerReport{Replica: member, Healthy: healthy, CaughtUp: healthy})
		}
	}
	return report
}
