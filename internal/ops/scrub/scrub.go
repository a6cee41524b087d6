package scrub

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	// passTime is the longest that a pass should take. It leaves four hours of the day for
	// restarts, and for data that has grown. A node of 427 GB reads 5.9 MB/s.
	passTime = 20 * time.Hour
	// slowestRate, in bytes a second, lets a node of under 75 GB finish sooner.
	slowestRate = 1 << 20
	// rest is the least time between two checks of one thing.
	rest = time.Hour
	// startDelay keeps the scrub out of a restarted node's catching up.
	startDelay = time.Minute
	// saveEvery is how much work a crash can make the scrub do again.
	saveEvery = time.Minute
)

// Engine is the node's *state.Engine.
type Engine interface {
	Tables(of *ranges.Descriptor) ([]state.Table, error)
	CheckTable(number uint64, pace func(bytes int) error) (bad int, err error)
	CheckManifest(context.Context) (bad bool, err error)
	BadBlocks() uint64
	Estimate(*ranges.Descriptor) (int64, error)
}

// Config is what a Scrubber needs of its node.
type Config struct {
	Node   ranges.NodeID
	Engine Engine
	// Replicas lists the node's replicas, and Held those whose lease it holds.
	Replicas, Held func() []*ranges.Descriptor
	// Compare compares the replicas of a range that the node holds.
	Compare func(context.Context, ranges.ID) (*api.CompareRangeResponse, error)
	// CompareAtHolder has another node do so, for a range whose lease has moved there.
	CompareAtHolder func(context.Context, *ranges.Descriptor) (*api.CompareRangeResponse, error)
	// Path is the file in FS that keeps the scrub's place across restarts.
	FS   vfs.FS
	Path string
	// Admission, if set, slows the scrub while the node is busy.
	Admission *admission.Controller
	// Now is the cluster's time.
	Now    func() clock.Wall
	Logger *slog.Logger
}

// Scrubber is one node's scrub, and its Scrub service. It is safe for concurrent use.
type Scrubber struct {
	api.UnimplementedScrubServer
	cfg Config
	// ordered paces the tables that operators ask for, however many ask.
	ordered *rate.Limiter

	mu    sync.Mutex
	place place
	// share is how much of the present pass over the tables is done.
	share   float64
	counted Counters
}

// Counters only rise, from when the node started.
type Counters struct {
	// Bytes counts the blocks that were verified.
	Bytes uint64
	// Comparisons counts the ranges that were compared.
	Comparisons uint64
}

// Status is how far a node's scrub has come.
type Status struct {
	Counters
	// BadBlocks counts those that the engine has found, whoever was reading.
	BadBlocks uint64
	// TablesDone is the share of the present pass over the tables, and 1 between passes.
	TablesDone float64
	// TablesAge is the time since the last whole pass began. RangesAge is the longest that a
	// range held here has waited for all of its replicas to be compared.
	TablesAge, RangesAge time.Duration
	// Diverged counts the ranges whose replicas differed when this node last compared them.
	Diverged int
}

// New loads the scrub's place. One that cannot be read only makes it start again.
func New(cfg Config) *Scrubber {
	s := &Scrubber{cfg: cfg, ordered: rate.NewLimiter(orderedRate, paceStep), share: 1}
	if err := s.place.load(cfg.FS, cfg.Path); err != nil {
		cfg.Logger.Warn("the scrub has lost its place, and starts again", "error", err)
	}
	return s
}

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { s.followDivergence(ctx) })
	if system.Pause(ctx, startDelay) {
		work.Go(func() { s.scrubTables(ctx) })
		work.Go(func() { s.scrubRanges(ctx) })
	}
	for system.Pause(ctx, saveEvery) {
		s.save()
	}
	work.Wait()
	s.save()
}

// Status never waits for the disk.
func (s *Scrubber) Status() Status {
	held, now := s.cfg.Held(), s.cfg.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Status{Counters: s.counted, BadBlocks: s.cfg.Engine.BadBlocks(), TablesDone: s.share, Diverged: len(s.place.Diverged)}
	if s.place.Covered != 0 {
		status.TablesAge = now.Sub(s.place.Covered)
	}
	for _, desc := range held {
		if known, ok := s.place.Ranges[desc.ID]; ok {
			status.RangesAge = max(status.RangesAge, now.Sub(known.Since))
		}
	}
	return status
}

// Diverged is Status().Diverged, at no cost for each range.
func (s *Scrubber) Diverged() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.place.Diverged)
}

// rested reports whether it is time to check again what was checked at the given time. A time
// in the future came from a wrong clock, and must not put the scrub off until then.
func rested(at, now clock.Wall, period time.Duration) bool { return now.Sub(at).Abs() >= period }
