package backup

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func TestACommandThatMayDropRevocationsIsRefusedWhereverThereAreAny(t *testing.T) {
	if NewService(Node{}).refuseOldCommand(t.Context(), codes.NotFound) == nil {
		t.Error("a command that names no release is served")
	}
}

func TestRelease04RestoresOnlyUntilRangesCanMerge(t *testing.T) {
	for _, c := range []struct {
		release string
		cluster version.Cluster
		refused bool
	}{{"", 4, true}, {"0.4", 4, false}, {"0.4", 5, true}, {"0.5", 5, false}} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpc.ReleaseKey, c.release))
		if err := NewService(Node{Version: version.NewGate(c.cluster)}).refuseOldRestore(ctx); (err != nil) != c.refused {
			t.Errorf("release %q in a cluster of version %d got %v", c.release, c.cluster, err)
		}
	}
}
