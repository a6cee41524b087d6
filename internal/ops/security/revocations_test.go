package security

import (
	"bytes"
	"context"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// placementRange runs the few batches that Revocations sends, and counts its writes.
type placementRange struct {
	values map[string][]byte
	writes int
}

func (p *placementRange) do(_ context.Context, req *api.Request) (*api.Response, error) {
	cond := req.Batch.Conditions[0]
	value, found := p.values[string(cond.Key)]
	result, ops := &api.BatchResult{Succeeded: found == (cond.Target == api.Target_TARGET_VALUE) && bytes.Equal(value, cond.Value)}, req.Batch.ElseOps
	if result.Succeeded {
		ops = req.Batch.ThenOps
	}
	for _, op := range ops {
		answer := &api.OpResult{}
		if put := op.GetPut(); put != nil {
			p.values[string(put.Key)], p.writes = put.Value, p.writes+1
		} else if value, found := p.values[string(op.GetGet().Key)]; found {
			answer.Kvs = []*api.KeyValue{{Value: value}}
		}
		result.Results = append(result.Results, answer)
	}
	return &api.Response{Result: result}, nil
}

func TestNodesGiveBackTheRevocationsThatARecoveryLost(t *testing.T) {
	rebuilt := &placementRange{values: map[string][]byte{}}
	keys := []auth.KeyID{{1}, {2}}
	var nodes [3]*Revocations
	var enforced [3]map[auth.KeyID]bool
	for i := range nodes {
		nodes[i] = NewRevocations(func(revoked map[auth.KeyID]bool) { enforced[i] = revoked })
	}
	// Two survivors each have one key in their file, and the third node is new.
	for i, key := range keys {
		if err := nodes[i].Load(list{{Key: key[:]}}.encode()); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		rebuilt.writes = 0
		for _, node := range nodes {
			if err := node.refresh(t.Context(), rebuilt.do); err != nil {
				t.Fatal(err)
			}
		}
	}
	for i, revoked := range enforced {
		if !revoked[keys[0]] || !revoked[keys[1]] {
			t.Errorf("node %d refuses only %v", i, revoked)
		}
	}
	if rebuilt.writes > 0 {
		t.Error("the nodes go on writing a list that is whole")
	}
}
