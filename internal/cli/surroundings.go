package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

// lastWordsTime is how long a node that is ending waits to say why.
const lastWordsTime = time.Second

// outliveOutput keeps a node running when its log's reader goes away, its terminal
// hangs up, or it writes to a terminal from the background. Nodes tend to share such
// surroundings, so otherwise they would all end together at their next line of log.
func outliveOutput() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGTTOU) }

var errDisplaced = errors.New("now leads to another directory, as when a disk is mounted late. Nothing there was changed: start the node again to use it")

// whileInPlace stops run, and fails, once the data directory's path leads elsewhere. The
// service manager then starts the node again, on the disk that has been mounted.
func whileInPlace(ctx context.Context, pinned *disk.Pinned, dir string, run func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for system.Pause(ctx, time.Second) {
			if pinned.Displaced() {
				stop(fmt.Errorf("%s %w", dir, errDisplaced))
			}
		}
	}()
	err := run(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, errDisplaced) {
		return errors.Join(cause, err)
	}
	return err
}

// impatientWriter gives up on a write that blocks. A node that has failed must exit,
// and so be started again, even if nobody reads its full pipe.
type impatientWriter struct{ out io.Writer }

func (w impatientWriter) Write(text []byte) (int, error) {
	written, kept := make(chan error, 1), bytes.Clone(text)
	go func() {
		_, err := w.out.Write(kept)
		written <- err
	}()
	select {
	case err := <-written:
		return len(text), err
	case <-time.After(lastWordsTime):
		return 0, os.ErrDeadlineExceeded
	}
}
