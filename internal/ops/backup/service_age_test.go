package backup

import (
	"context"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestABackupNeverReachesIntoTheFuture(t *testing.T) {
	var stored []byte
	s := NewService(Node{Do: func(_ context.Context, req *api.Request) (*api.Response, error) {
		stored = req.Batch.ThenOps[0].GetPut().GetValue()
		return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{}}}}, nil
	}})
	_, err := s.NoteBackup(metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpc.ReleaseKey, version.Release)), &api.NoteBackupRequest{UnixMilli: time.Now().Add(time.Hour).UnixMilli()})
	if reach, _ := strconv.ParseInt(string(stored), 10, 64); err != nil || reach == 0 || reach > time.Now().UnixMilli() {
		t.Errorf("it reaches %v: %v", time.UnixMilli(reach), err)
	}
}
