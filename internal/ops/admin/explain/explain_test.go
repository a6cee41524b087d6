package explain

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestOnlyAFollowerThatTheLeaderHearsHasALag(t *testing.T) {
	resp := &api.ExplainResponse{Replicas: []*api.ReplicaView{{NodeId: 1, Serving: true, Followers: []*api.FollowerView{
		{NodeId: 2, Healthy: true, Lag: 3},
		{NodeId: 3, Lag: 900_000},
	}}}}
	if state, lag := ReplicaState(resp, 2); state != "behind" || lag == nil || *lag != 3 {
		t.Errorf("a live follower is %q, with lag %v", state, lag)
	}
	if state, lag := ReplicaState(resp, 3); lag != nil {
		t.Errorf("a dead follower is %q, with lag %d", state, *lag)
	}
}
