package quota

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestASteadyReaderWhoseKernelAcknowledgesInStepsIsNotCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These are Linux's steps for a reader at 100 KB/s whose receive buffer has grown to 9 MB.
		const step, every = 640 << 10, 6500 * time.Millisecond
		var cut atomic.Bool
		began, laggards := time.Now(), Laggards{Short: func() bool { return true }}
		done := laggards.Await(Link{Moved: func() int64 { return int64(time.Since(began)/every) * step }, Cut: func() { cut.Store(true) }})
		time.Sleep(2 * every)
		done()
		var bug error
		if cut.Load() {
			bug = errors.New("a reader at 100 KB/s was cut off")
		}
		known.Failure(t, "slow-reader-looks-stalled", bug)
	})
}
