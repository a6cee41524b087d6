package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

func TestARegionThatIsAddedLaterMeasuresItsRoundTrips(t *testing.T) {
	t.Parallel()
	var nodes []*testNode
	for _, region := range []string{"east", "east", "east", "west", "west", "metro"} {
		n := newNode(t)
		n.cfg.Region, nodes = region, append(nodes, n)
	}
	startAll(nodes[:5])
	nodes[1].awaitPage("/readyz", "init")
	given := []*api.RegionRoundTrip{{A: "east", B: "west", Nanos: int64(75 * time.Millisecond)}}
	_, err := admin.SendInit(t.Context(), api.NewAdminClient(nodes[1].conn()), &api.InitRequest{Nodes: 5, RoundTrips: given})
	must(t, err)
	late := nodes[5]
	late.cfg.Join = nodes[0].cfg.Join
	late.start()
	eventually(t, func() error {
		saved, err := datadir.Peek(vfs.Default, nodes[0].cfg.Dir, datadir.CacheFile)
		if err != nil {
			return err
		}
		view, err := membership.DecodeView(saved)
		if err != nil {
			return err
		}
		measured := view.Rules.Measured
		for _, region := range []string{"east", "west"} {
			if trip, _ := measured.Between("metro", region); trip <= 0 || trip > time.Minute || len(measured) != 2 {
				return fmt.Errorf("the round trips are %v", measured)
			}
		}
		return nil
	})
}
