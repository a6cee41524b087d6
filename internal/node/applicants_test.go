package node

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

func TestAWaiterThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	var failure error
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return failure
		}
		return nil
	}))
	dir := value(datadir.Open(datadir.Options{FS: files, Path: filepath.Join(t.TempDir(), "node"), Region: "east"}))
	defer dir.Close()
	p := &process{dir: dir, log: slog.New(slog.DiscardHandler)}
	failure = syscall.EIO
	p.noteApplicant(&peerpb.HelloRequest{Replaces: 3, Addr: "waiter:1"})
	failure = nil
	oneRound, cancel := context.WithCancel(t.Context())
	cancel()
	p.keepApplicants(oneRound)
	if got := (&process{dir: dir}).listApplicants(); !maps.Equal(got, map[uint32]string{3: "waiter:1"}) {
		t.Errorf("after a restart it lists %v", got)
	}
}
