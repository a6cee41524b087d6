package rpc

import (
	"context"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/base/version"
)

// ReleaseKey is the metadata in which a caller names its release, so that a later node can tell which rules it knows.
const ReleaseKey = "leasekeeper-release"

// CallersRelease returns "" for a generated stub, for a release before 0.4, and for 0.4 except in its backup commands.
func CallersRelease(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, ReleaseKey), "")
}

// ownRelease adds ReleaseKey and ClockKey to every call on a connection.
type ownRelease struct{}

func (ownRelease) RequireTransportSecurity() bool { return false }

func (ownRelease) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{ReleaseKey: version.Release, ClockKey: strconv.FormatInt(time.Now().UnixMilli(), 10)}, nil
}
