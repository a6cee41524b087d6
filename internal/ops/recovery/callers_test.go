package recovery

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

func TestACensusFindsANodeThatIsKnownOnlyAsACaller(t *testing.T) {
	survivor, newer, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error { return nil })
	survivor.callers.Store(&[]string{newer.addr})
	opts.Addrs = []string{survivor.addr}
	if plan, err := Look(t.Context(), opts); err != nil || plan.Ranges[0].Source.Host.Addr != newer.addr {
		t.Errorf("got %+v, %v", plan, err)
	}
}

func TestACensusOutlastsANodeThatLoadsAndThenListens(t *testing.T) {
	t.Parallel()
	began := time.Now()
	_, slow, opts := newestInOldFiles(t, func(*api.ListCopiesResponse) error {
		if time.Since(began) < 2100*time.Millisecond { // Just past the timeout.
			return status.Error(codes.Unavailable, "the node is loading")
		}
		return nil
	})
	if plan, err := Look(t.Context(), opts); err != nil || plan.Ranges[0].Source.Host.Addr != slow.addr {
		t.Errorf("got %+v, %v", plan, err)
	}
}
