package backup

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store"
)

// freshRulesWait is how long Describe waits for the placement range when the node's
// last copy will do.
const freshRulesWait = 3 * time.Second

// Node is what a Service needs of its node.
type Node struct {
	Cluster string
	Members *membership.Tracker
	Store   *store.Store
	Do      system.Do
	Version *version.Gate
	// Dir is the data directory, whose free space limits how long pins are kept.
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// Books gives ranges the terms of the ledger's books, of which a backup has only the record.
	Books interface {
		SpreadBooks(context.Context) error
		DoubtBooks()
	}
	// Revoked is the cluster's revoked certificates, which a backup keeps too.
	Revoked interface {
		Current(context.Context) (keys []*api.RevokedKey, fresh bool)
		Restore(context.Context, []*api.RevokedKey) error
	}
}

func (n Node) freeBytes() (uint64, error) {
	usage, err := n.FS.GetDiskUsage(n.Dir)
	return usage.AvailBytes, err
}

// Service implements api.BackupServer. It answers codes.Unavailable when another
// node, or a later try, may do better.
type Service struct {
	api.UnimplementedBackupServer
	node     Node
	exports  *semaphore.Weighted
	sessions sessions
}

// NewService returns a service that needs no closing.
func NewService(node Node) *Service {
	return &Service{node: node, exports: semaphore.NewWeighted(maxExports)}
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
func (s *Service) Describe(ctx context.Context, req *api.DescribeRequest) (*api.DescribeResponse, error) {
	if req.AllowCached {
		limit := freshRulesWait
		if deadline, ok := ctx.Deadline(); ok {
			limit = min(limit, time.Until(deadline)/2)
		}
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	rules, err := s.rules(ctx)
	if err != nil && (!req.AllowCached || rules.Version == 0) {
		return nil, err
	}
	revoked, fresh := s.node.Revoked.Current(ctx)
	return &api.DescribeResponse{
		ClusterId: s.node.Cluster, Placement: bootstrap.Layout{Policies: rules.Table.Policies(), Nearness: rules.Nearness}.Proto(),
		RestoredFrom: rules.Restore.Backup, Restoring: rules.Restore.Unfinished, Cached: err != nil || !fresh, Members: s.members(),
		RestoredFromCluster: rules.Restore.Cluster, Revoked: revoked,
		// Every node's floor has risen before any uses a new format, so no other node can be ahead of this answer.
		Final: s.node.Version.Stage().Floor >= version.V5,
	}, nil
}

func (s *Service) members() map[uint32]string {
	members := map[uint32]string{}
	for _, node := range s.node.Members.View().Nodes {
		members[uint32(node.ID)] = node.Addr
	}
	return members
}

// Load stores keys in order, so that an interruption leaves no gap behind the last.
func (s *Service) Load(ctx context.Context, req *api.Import) (*api.LoadResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	if rules := s.node.Members.View().Rules; rules.Version > 0 && !rules.Restore.Unfinished {
		return nil, status.Error(codes.FailedPrecondition, "the cluster is not being restored, or another restore has just finished it")
	}
	if err := s.refuseOldRestore(ctx); err != nil {
		return nil, err
	}
	if req.Part != nil {
		if _, err := s.run(ctx, &api.Op{Op: &api.Op_Import{Import: &api.Import{Part: req.Part}}}); err != nil {
			return nil, err
		}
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
		case status.Code(err) == codes.DataLoss:
			// An earlier run has marked keys here as lost. Loading the span again does no harm.
			return &api.LastLoadedResponse{}, nil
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
func (s *Service) FinishRestore(ctx context.Context, req *api.FinishRestoreRequest) (*api.FinishRestoreResponse, error) {
	if !req.GapsMarked {
		return nil, status.Error(codes.FailedPrecondition,
			"this restore command is older than the nodes, and would let keys that its backup lacks read as absent: finish with the nodes' own program")
	}
	rules, err := s.rules(ctx)
	if err == nil && rules.Restore.Unfinished {
		if err := s.node.Revoked.Restore(ctx, req.Revoked); err != nil {
			return nil, status.Errorf(status.Code(err), "the backup lists revoked certificates: %s", status.Convert(err).Message())
		}
		if err := s.node.Books.SpreadBooks(ctx); err != nil {
			return nil, coded(err)
		}
		if err = coded(membership.FinishRestore(ctx, s.node.Do, rules.Restore)); err == nil {
			_, err = s.rules(ctx)
		}
	}
	return &api.FinishRestoreResponse{}, err
}

func (s *Service) run(ctx context.Context, op *api.Op) (*api.OpResult, error) {
	resp, err := s.node.Do(ctx, &api.Request{Batch: &api.Batch{ThenOps: []*api.Op{op}, IgnoreLocks: true}})
	if err != nil {
		return nil, coded(err)
	}
	return resp.Result.Results[0], nil
}

func coded(err error) error {
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[*router.Error](err); ok {
		switch failure.Code {
		case api.Code_CODE_INVALID, api.Code_CODE_DISK_FULL:
			return status.Error(codes.FailedPrecondition, err.Error())
		case api.Code_CODE_KEYS_LOST:
			return status.Error(codes.DataLoss, err.Error())
		}
	}
	return status.Error(codes.Unavailable, err.Error())
}
