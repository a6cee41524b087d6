package backup

import (
	"context"
	"io"
	"math"
	"math/big"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// Options say which cluster to work with, and how hard.
type Options struct {
	// Addrs are any of its nodes.
	Addrs    []string
	Security rpc.Security
	// Timeout is how long one node may be silent, and Patience how long one step may
	// fail at every node.
	Timeout, Patience time.Duration
	// Parallel, up to MaxParallel, is how many ranges are worked on at once. Zero
	// chooses by the number of nodes.
	Parallel int
	// BytesPerSecond is for all of them together, and NodeBytesPerSecond is what a backup
	// may read from each node. Both count bytes before compression. Zero is no limit.
	BytesPerSecond, NodeBytesPerSecond int64
	// Partial lets a backup leave out the ranges that are still down after Patience.
	Partial bool
	// Prefixes, if there are any, have the only keys that a backup takes. A range must end at each edge of theirs.
	Prefixes [][]byte
	// Shard is this command's share of the work.
	Shard Shard
	// Keys encrypt the backup, unless there are none.
	Keys crypt.Keys

	// cluster, if set, is the ID of the only cluster to use.
	cluster string
}

// open returns the store at location, which is a directory or a bucket's URL.
func (o Options) open(location string) (objects.Store, error) {
	store, err := objects.At(location, objects.Limits{Timeout: o.Timeout, MaxWait: o.Patience})
	if err != nil || len(o.Keys) == 0 {
		return store, err
	}
	return objects.Encrypted(store, o.Keys), nil
}

// MaxParallel bounds the ranges that one command works on at once, and so its memory.
const MaxParallel = 256

// Progress may be read while the work goes on.
type Progress struct {
	// Ranges counts those that are done, of Total.
	Ranges, Total atomic.Int64
	// Bytes counts what has been read before compression, again if a range had to start again.
	Bytes atomic.Int64
	// InLog means that Ranges and Total count the segments of a continuous backup's log.
	InLog atomic.Bool
	// Waiting says why a backup has no instant yet, and is nil once it has.
	Waiting atomic.Pointer[string]
}

// burstBytes is the most that is read at once.
const burstBytes = 64 << 10

// meter paces and counts the bytes of any number of readers.
type meter struct {
	limit    *rate.Limiter
	progress *Progress
}

func newMeter(bytesPerSecond int64, progress *Progress) meter {
	return meter{newLimiter(bytesPerSecond), progress}
}

// newLimiter takes zero for no limit.
func newLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return rate.NewLimiter(rate.Inf, burstBytes)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)
}

type meteredReader struct {
	meter
	ctx  context.Context
	from io.Reader
}

func (r meteredReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p[:min(len(p), burstBytes)])
	r.progress.Bytes.Add(int64(n))
	if err != nil {
		return n, err
	}
	if err := r.limit.WaitN(r.ctx, n); err != nil {
		return 0, err
	}
	return n, nil
}

// spread has workers share the ranges numbered below total, until one fails.
func spread(ctx context.Context, workers, total int, progress *Progress, work func(ctx context.Context, worker, i int) error) error {
	progress.Total.Store(int64(total))
	progress.Ranges.Store(0)
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	stride := strideOver(int64(total))
	for worker := range workers {
		group.Go(func() error {
			for turn := taken.Add(1) - 1; turn < int64(total); turn = taken.Add(1) - 1 {
				if err := work(ctx, worker, int(turn*stride%int64(total))); err != nil {
					return err
				}
				progress.Ranges.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}

// strideOver returns a step that comes to each of total ranges once. Neighbouring
// ranges share a home region, and at the golden ratio any few steps lie far apart.
func strideOver(total int64) int64 {
	for stride := int64(float64(total) / math.Phi); ; stride++ {
		if new(big.Int).GCD(nil, nil, big.NewInt(stride), big.NewInt(total)).Int64() == 1 {
			return stride
		}
	}
}
