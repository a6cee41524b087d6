package backup

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

// refuseOldCommand returns an error with the given code to the commands of releases before 0.4.
//
// It must not guard Describe: a running follower would go on saving its log, and no revocations.
func (s *Service) refuseOldCommand(ctx context.Context, code codes.Code) error {
	if rpc.CallersRelease(ctx) != "" {
		return nil
	}
	return status.Errorf(code, "this command is older than the cluster, and could leave out revoked certificates or unfinished transactions: use the program of release %s", version.Release)
}

// refuseOldRestore refuses the command of release 0.4 too, once ranges can merge. That gives a deleted
// span of a continuous backup only to the piece that has its start, so the span's other keys would come back.
func (s *Service) refuseOldRestore(ctx context.Context) error {
	if rpc.CallersRelease(ctx) == "0.4" && s.node.Version.Allows(version.Merges) {
		return status.Errorf(codes.FailedPrecondition, "this command is older than the cluster, and could bring back deleted keys: use the program of release %s", version.Release)
	}
	return s.refuseOldCommand(ctx, codes.FailedPrecondition)
}
