package cli

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestStatusWarnsOfSettingsThatShouldAgree(t *testing.T) {
	for name, test := range map[string]struct {
		region string
		size   int64
		mark   api.NodeMark
		want   string
	}{
		"all agree":          {region: "east", size: 64 << 20},
		"an earlier version": {region: "west"},
		"another case":       {region: "East", size: 64 << 20, want: `["east" "East"] differ only in case`},
		"another size":       {region: "east", size: 1 << 20, want: "1MiB on nodes [2], and 64MiB on nodes [1]"},
		"one that has left":  {region: "East", size: 1 << 20, mark: api.NodeMark_NODE_MARK_DECOMMISSIONED},
	} {
		sound := &api.RangeCounts{Total: 1, Leased: 1, AtHome: 1}
		status := newClusterStatus(&api.StatusResponse{User: sound, System: sound, Nodes: []*api.NodeSummary{
			{Node: &api.NodeAddress{Id: 1, Region: "east"}, Vitals: &api.NodeVitals{CaughtUp: true, RangeBytes: 64 << 20}},
			{Node: &api.NodeAddress{Id: 2, Region: test.region}, Vitals: &api.NodeVitals{CaughtUp: true, RangeBytes: test.size}, Mark: test.mark},
		}})
		var out strings.Builder
		status.print(&out)
		if !status.Healthy || !strings.Contains(out.String(), test.want) || strings.Contains(out.String(), "Warning") != (test.want != "") {
			t.Errorf("%s: want a healthy cluster and %q, and got\n%s", name, test.want, &out)
		}
	}
}
