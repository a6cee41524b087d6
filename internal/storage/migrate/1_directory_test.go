package migrate

import (
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/version"
)

func TestWhenADirectoryOfTheFirstReleaseMayBeConverted(t *testing.T) {
	type peers = map[string]version.Cluster
	for _, c := range []struct {
		name     string
		peers    peers
		called   bool
		obstacle string
	}{
		{"alone", nil, false, "no other node"},
		{"called by a node whose address it does not know", nil, true, ""},
		{"a peer of this release", peers{"a": version.V3}, false, ""},
		{"a peer of release 0.2", peers{"a": version.V2}, false, ""},
		{"one peer of release 0.1 among later ones", peers{"a": version.V3, "b": version.V1}, true, "b still runs release 0.1"},
	} {
		if got := DirectoryObstacle(c.peers, c.called); !strings.Contains(got, c.obstacle) || (got == "") != (c.obstacle == "") {
			t.Errorf("%s: the obstacle is %q, want %q", c.name, got, c.obstacle)
		}
	}
}
