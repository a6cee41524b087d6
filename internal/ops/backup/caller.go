package backup

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/version"
)

// releaseKey is the metadata in which a command names its release, as those before 0.4 do not.
const releaseKey = "leasekeeper-release"

// ownRelease adds releaseKey to every call on a connection.
type ownRelease struct{}

func (ownRelease) RequireTransportSecurity() bool { return false }

func (ownRelease) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{releaseKey: version.Release}, nil
}

// refuseOldCommand returns an error with the given code to the commands of releases before 0.4.
//
// It must not guard Describe: a running follower would go on saving its log, and no revocations.
func (s *Service) refuseOldCommand(ctx context.Context, code codes.Code) error {
	if len(metadata.ValueFromIncomingContext(ctx, releaseKey)) > 0 {
		return nil
	}
	return status.Errorf(code, "this command is older than the cluster, and could leave out revoked certificates or unfinished transactions: use the program of release %s", version.Release)
}
