package backup

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// loadedPrefix has a key for each shard of a restore that has finished. The record is in the cluster, since
// a restore may have no right to write where its backup is. The key has the number of shards too, so commands
// that were given different numbers never add up to a whole.
const loadedPrefix = system.Placement + "{restore}/loaded/"

// FinishShard reads the others' records after writing its own, so the last shard to finish sees them all.
func (s *Service) FinishShard(ctx context.Context, req *api.FinishShardRequest) (*api.FinishShardResponse, error) {
	if rules, err := s.rules(ctx); err != nil || !rules.Restore.Unfinished {
		return &api.FinishShardResponse{}, err
	}
	if req.Index >= req.Count || req.Count > MaxShards {
		return nil, status.Errorf(codes.InvalidArgument, "there is no shard %d/%d", req.Index, req.Count)
	}
	if err := s.node.Revoked.Restore(ctx, req.Revoked); err != nil {
		return nil, status.Errorf(status.Code(err), "revoking certificates: %s", status.Convert(err).Message())
	}
	prefix := fmt.Sprintf("%s%d/", loadedPrefix, req.Count)
	if _, err := s.node.Do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{system.Put(fmt.Append(nil, prefix, req.Index), nil)}}); err != nil {
		return nil, coded(err)
	}
	kvs, err := s.node.Do.Scan(ctx, keys.Prefix([]byte(prefix)), 0)
	if err != nil {
		return nil, coded(err)
	}
	finished, resp := map[string]bool{}, &api.FinishShardResponse{}
	for _, kv := range kvs {
		finished[string(kv.Key)] = true
	}
	for index := range req.Count {
		if !finished[fmt.Sprint(prefix, index)] {
			resp.Unfinished = append(resp.Unfinished, index)
		}
	}
	return resp, nil
}
