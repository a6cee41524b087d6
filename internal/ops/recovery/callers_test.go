package recovery

import (
	"testing"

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
