package node

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

func TestAtANewAddressANodeRemembersWhoWaitedButNotWhere(t *testing.T) {
	dir := value(datadir.Open(datadir.Options{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "node"), Region: "east"}))
	defer dir.Close()
	(&process{dir: dir, advertise: "old:1"}).noteApplicant(&peerpb.HelloRequest{Replaces: 3, Addr: "waiter:1"})
	for at, want := range map[string]string{"old:1": "waiter:1", "new:1": ""} {
		if got := (&process{dir: dir, advertise: at}).listApplicants(); !maps.Equal(got, map[uint32]string{3: want}) {
			t.Errorf("at %s it lists %v", at, got)
		}
	}
}
