package backup

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// reachKey has the last time that a continuous backup can restore, in Unix milliseconds.
// Until its first base is finished, it has the time at which the backup began.
const reachKey = system.Placement + "{backup}/reach"

// NoteBackup never moves the record back, so a cluster that has several backups reports the most recent.
func (s *Service) NoteBackup(ctx context.Context, req *api.NoteBackupRequest) (*api.NoteBackupResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	// Such a follower can take no more bases, of which the alert must tell.
	if err := s.refuseOldCommand(ctx, codes.FailedPrecondition); err != nil {
		return nil, err
	}
	reach, err := ReadReach(ctx, s.node.Do)
	// A follower's clock that is ahead must not put the alert off after that follower has died.
	next := min(req.UnixMilli, time.Now().UnixMilli())
	if next <= 0 && reach.IsZero() {
		next = time.Now().UnixMilli()
	}
	// If two followers race here, the next report mends it. So it does a time from a clock that was far ahead.
	if err == nil && next > 0 && (next > reach.UnixMilli() || reach.After(time.Now())) {
		_, err = s.node.Do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{system.Put([]byte(reachKey), strconv.AppendInt(nil, next, 10))}})
	}
	return &api.NoteBackupResponse{}, coded(err)
}

// ForgetBackup removes the record.
func (s *Service) ForgetBackup(ctx context.Context, _ *api.ForgetBackupRequest) (*api.ForgetBackupResponse, error) {
	if err := rpc.CheckCluster(ctx, s.node.Cluster); err != nil {
		return nil, err
	}
	_, err := s.node.Do.Batch(ctx, &api.Batch{ThenOps: []*api.Op{system.Delete([]byte(reachKey))}})
	return &api.ForgetBackupResponse{}, coded(err)
}

// ReadReach returns the time after which writes are in no continuous backup, or zero if the cluster has none.
func ReadReach(ctx context.Context, do system.Do) (time.Time, error) {
	value, err := do.Get(ctx, []byte(reachKey))
	if value == nil {
		return time.Time{}, err
	}
	unixMilli, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("the record of the continuous backup: %w", err)
	}
	return time.UnixMilli(unixMilli), nil
}
