package migrate

import (
	"errors"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/testkit/known"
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

// The other three nodes run release 0.1, and take no connection from these two.
func TestTwoNodesThatAreCutOffTogetherKeepTheirDirectoriesOfTheFirstRelease(t *testing.T) {
	peers := map[string]version.Cluster{"a": version.Latest}
	var bug error
	if DirectoryObstacle(peers, true) == "" {
		bug = errors.New("they convert their directories, which release 0.1 then cannot use")
	}
	known.Failure(t, "two-convert-while-cut-off", bug)
	if peers["b"] = version.V1; DirectoryObstacle(peers, true) == "" {
		t.Error("they convert although they reach a node of release 0.1")
	}
}
