package backup

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/bootstrap"
	"tallybrook.example/leasekeeper/internal/membership"
	"tallybrook.example/leasekeeper/internal/placement"
	"tallybrook.example/leasekeeper/internal/router"
	"tallybrook.example/leasekeeper/internal/rpc"
	"tallybrook.example/leasekeeper/internal/state"
	"tallybrook.example/leasekeeper/internal/system"
)

// MaxParallel bounds the ranges that one command works on at once, and so the
// exports that a node keeps open. Each holds on to the engine's files of its instant.
const MaxParallel = 64

// Node is what a Service needs of its node.
type Node struct {
	Cluster string
	Members *membership.Tracker
	// Export is the store's.
	Export func(start []byte) (*state.Export, error)
	Do     system.Do
}

// Service implements api.BackupServer. It answers codes.Unavailable when another
// node, or a later try, may do better.
type Service struct {
	api.UnimplementedBackupServer
	node    Node
	exports *semaphore.Weighted
}

// NewService returns a service that needs no closing.
func NewService(node Node) *Service {
	return &Service{node: node, exports: semaphore.NewWeighted(MaxParallel)}
}

// rules returns the present rules, and brings the node's view up to date.
func (s *Service) rules(ctx context.Context) (placement.Rules, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return placement.Rules{}, err
	}
	err := s.node.Members.RefreshRules(ctx)
	return s.node.Members.View().Rules, coded(err)
}

// Describe returns what a backup keeps besides keys, and how the cluster began.
func (s *Service) Describe(ctx context.Context, _ *api.DescribeRequest) (*api.DescribeResponse, error) {
	rules, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	return &api.DescribeResponse{
		ClusterId: s.node.Cluster, Placement: bootstrap.Layout{Policies: rules.Table.Policies(), Nearness: rules.Nearness}.Proto(),
		RestoredFrom: rules.Restore.Backup, Restoring: rules.Restore.Unfinished,
	}, nil
}

// Export streams a range that this node holds.
func (s *Service) Export(req *api.ExportRequest, stream api.Backup_ExportServer) error {
	if err := rpc.CheckCluster(stream.Context(), s.node.Cluster); err != nil {
		return err
	}
	if !s.exports.TryAcquire(1) {
		return status.Errorf(codes.Unavailable, "the node is at its limit of %d exports", MaxParallel)
	}
	defer s.exports.Release(1)
	export, err := s.node.Export(req.Start)
	if err != nil {
		return coded(err)
	}
	defer export.Close()
	_, err = export.WriteTo(exportWriter{stream})
	return coded(err)
}

type exportWriter struct{ stream api.Backup_ExportServer }

// Write need not copy data, since Send has encoded it when it returns.
func (w exportWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&api.ExportResponse{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Load stores keys in order, so that an interruption leaves no gap behind the last.
func (s *Service) Load(ctx context.Context, req *api.Import) (*api.LoadResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	if rules := s.node.Members.View().Rules; rules.Version > 0 && !rules.Restore.Unfinished {
		return nil, status.Error(codes.FailedPrecondition, "the cluster is not being restored, or another restore has just finished it")
	}
	for kvs := req.Kvs; len(kvs) > 0; {
		result, err := s.run(ctx, &api.Op{Op: &api.Op_Import{Import: &api.Import{Kvs: kvs}}})
		if err != nil {
			return nil, err
		}
		kvs = kvs[result.Number:]
	}
	return &api.LoadResponse{}, nil
}

// LastLoaded returns the span's last key.
func (s *Service) LastLoaded(ctx context.Context, req *api.LastLoadedRequest) (*api.LastLoadedResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	for end := req.End; ; {
		found, err := s.run(ctx, &api.Op{Op: &api.Op_Scan{Scan: &api.Scan{Start: req.Start, End: end, Reverse: true, MaxKeys: 1, KeysOnly: true}}})
		switch {
		case err != nil:
			return nil, err
		case len(found.Kvs) > 0:
			return &api.LastLoadedResponse{Key: found.Kvs[0].Key}, nil
		case len(found.Resume) == 0:
			return &api.LastLoadedResponse{}, nil
		}
		end = found.Resume
	}
}

// FinishRestore opens this node to clients at once, and the others within a second.
func (s *Service) FinishRestore(ctx context.Context, _ *api.FinishRestoreRequest) (*api.FinishRestoreResponse, error) {
	rules, err := s.rules(ctx)
	if err == nil && rules.Restore.Unfinished {
		if err = coded(rules.Restore.Finish(ctx, s.node.Do)); err == nil {
			_, err = s.rules(ctx)
		}
	}
	return &api.FinishRestoreResponse{}, err
}

func (s *Service) run(ctx context.Context, op *api.Op) (*api.OpResult, error) {
	resp, err := s.node.Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}}})
	if err != nil {
		return nil, coded(err)
	}
	return resp.Result.Results[0], nil
}

func coded(err error) error {
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[*router.Error](err); ok && (failure.Code == api.Code_CODE_INVALID || failure.Code == api.Code_CODE_DISK_FULL) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return status.Error(codes.Unavailable, err.Error())
}
