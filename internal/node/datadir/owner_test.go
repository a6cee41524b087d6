package datadir

import (
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unlockable stands in for permissions, which do not stop a test that runs as root.
type unlockable struct {
	vfs.FS
	err error
}

func (fs unlockable) Lock(string) (io.Closer, error) { return nil, fs.err }

func TestAnotherUsersDirectoryIsNotBlamedOnAnotherNode(t *testing.T) {
	for want, failure := range map[string]error{
		"must own it": &os.PathError{Op: "open", Path: lockName, Err: syscall.EACCES},
		// Some systems give this number for a lock that is held.
		"is another node running": syscall.EACCES,
	} {
		opts := options(t.TempDir())
		opts.FS = unlockable{opts.FS, failure}
		if _, err := Open(opts); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
