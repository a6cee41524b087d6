package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/cut"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

const (
	// markEvery is how often nodes are asked for their pins, until every range has one.
	markEvery = 50 * time.Millisecond
	// marksStall is how long a cut waits with no new mark. It outlasts a failover.
	marksStall = 3 * time.Second
)

// source is a process that a cut names, and so one that ranges can be copied from.
type source struct {
	api.BackupClient
	addr    string
	process cut.Process
	// latest is the epoch that it had seen before the cut.
	latest cut.Epoch

	// The instant's lock guards the rest.

	// busy counts the ranges that are being copied from it, and copied the bytes so far.
	busy   int
	copied int64
	// failedAt is when it last failed to answer.
	failedAt time.Time
}

// mark is one range's part of an instant.
type mark struct {
	id    ranges.ID
	span  keys.Span
	index uint64
	time  clock.Timestamp
	// sources have pinned it. The instant's lock guards them.
	sources []*source
	// needsSecond means that its last source may not be taken alone: another has
	// disagreed, or has lost a pin that a later instant would have.
	needsSecond bool
}

// instant is one cut, and what the nodes have pinned for it.
type instant struct {
	*cluster
	epoch   cut.Epoch
	at      time.Time
	named   cut.Named
	sources []*source
	// marks and missing are in key order, and are set by awaitMarks.
	marks   []*mark
	missing []Gap

	stopFollowing func()
	following     sync.WaitGroup

	mu    sync.Mutex
	found map[ranges.ID]*mark
	// spoiled says why the cut must not be used. Once it has been settled, more pins only
	// add sources.
	spoiled error
	settled bool
	// pinnedAt is when a node last reported a new pin.
	pinnedAt time.Time
	// idsBefore is the latest that any range's export has given, in Unix nanoseconds.
	idsBefore int64
	// parts has the records of transactions in the ranges that have been copied, if only some are.
	parts []*txn.Record
}

// everywhere calls every source at once, and returns as soon as one fails.
func (in *instant) everywhere(ctx context.Context, within time.Duration, call func(context.Context, *source) error) error {
	ctx, cancel := context.WithTimeout(rpc.ForCluster(ctx, in.id), within)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, s := range in.sources {
		calls.Go(func() error {
			if err := call(ctx, s); err != nil {
				return s.failure(err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (s *source) failure(err error) error {
	return fmt.Errorf("node %d at %s: %s", s.process.Node, s.addr, status.Convert(err).Message())
}

// release frees the nodes of the cut. One that does not hear of it frees itself.
func (in *instant) release(ctx context.Context) {
	if in.stopFollowing != nil {
		in.stopFollowing()
	}
	_ = in.everywhere(context.WithoutCancel(ctx), briefWait, func(ctx context.Context, s *source) error {
		_, _ = s.Release(ctx, &api.ReleaseRequest{Epoch: uint64(in.epoch)})
		return nil
	})
	in.following.Wait()
}

// awaitMarks follows a cut that every named process has confirmed. It returns nil once
// the marks cover every wanted key, and a *DownError if they stop coming before that.
func (in *instant) awaitMarks(ctx context.Context) error {
	following, stop := context.WithCancel(rpc.ForCluster(ctx, in.id))
	in.stopFollowing = stop
	for _, s := range in.sources {
		in.following.Go(func() { in.follow(following, s) })
	}
	wanted := keysUnder(in.opts.Prefixes)
	gaps := wanted.Spans()
	for latest := time.Now(); len(gaps) > 0 && time.Since(latest) < marksStall; {
		if !system.Pause(ctx, markEvery) {
			return ctx.Err()
		}
		in.mu.Lock()
		err, news := in.spoiled, len(in.found) > len(in.marks)
		if news {
			in.marks = slices.AppendSeq(in.marks[:0], maps.Values(in.found))
		}
		in.mu.Unlock()
		if err == nil && news {
			gaps, err = tile(in.marks)
			gaps = spansOfAny(gaps, wanted)
			latest = time.Now()
		}
		if err != nil {
			return err
		}
	}
	in.mu.Lock()
	in.settled = true
	in.mu.Unlock()
	var down []Gap
	if len(gaps) > 0 {
		down = in.name(ctx, gaps)
	}
	if err := in.leaveOutOthers(wanted, down); err != nil || len(down) == 0 {
		return err
	}
	return &DownError{down}
}

// tile sorts marks, and returns the keys that they leave out.
func tile(marks []*mark) ([]keys.Span, error) {
	slices.SortFunc(marks, func(a, b *mark) int { return bytes.Compare(a.span.Start, b.span.Start) })
	spans := make([]keys.Span, len(marks))
	for i, m := range marks {
		spans[i] = m.span
	}
	return cut.Gaps(spans)
}

// follow collects the source's pins, and by asking for them keeps it from releasing them.
func (in *instant) follow(ctx context.Context, s *source) {
	for listed, pause := 0, time.Duration(0); system.Pause(ctx, pause); {
		call, cancel := context.WithTimeout(ctx, pinLife/3)
		page, err := s.ListPins(call, &api.ListPinsRequest{Epoch: uint64(in.epoch), Skip: uint32(listed)})
		cancel()
		if status.Code(err) == codes.NotFound {
			return
		}
		pins := page.GetPins()
		listed += len(pins)

		in.mu.Lock()
		if err != nil {
			s.failedAt = time.Now()
		}
		for _, pin := range pins {
			in.add(s, pin)
			in.pinnedAt = time.Now()
		}
		// Followers' pins trail their holders', and the copy is shared better with them.
		if pause = markEvery; in.settled && len(pins) == 0 {
			pause = keepEvery
		}
		in.mu.Unlock()
	}
}

func (in *instant) add(s *source, pin *api.PinnedRange) {
	id, holder := ranges.ID(pin.RangeId), cut.Process{Node: ranges.NodeID(pin.HolderNodeId), Process: ranges.ProcessID(pin.HolderProcess)}
	switch m := in.found[id]; {
	case !in.named.Admits(holder):
		in.spoiled = cmp.Or(in.spoiled, fmt.Errorf("the lease of range %d was with node %d, which had not answered within %v", id, holder.Node, cut.MaxHold))
	case m == nil:
		in.found[id] = &mark{id: id, span: keys.Span{Start: pin.Start, End: pin.End}, index: pin.Index, time: clock.Timestamp(pin.Timestamp), sources: []*source{s}}
	case m.index != pin.Index:
		in.spoiled = cmp.Or(in.spoiled, fmt.Errorf("replicas of range %d put its mark after entries %d and %d", id, m.index, pin.Index))
	default:
		m.sources = append(m.sources, s)
	}
}

// name finds which ranges the gaps are, as far as the nodes that answer know.
func (in *instant) name(ctx context.Context, spans []keys.Span) []Gap {
	gaps := make([]Gap, len(spans))
	for i, span := range spans {
		gaps[i] = Gap{Start: span.Start, End: span.End}
	}
	_ = in.everywhere(ctx, briefWait, func(ctx context.Context, s *source) error {
		resp, _ := s.ListUnmarked(ctx, &api.ListUnmarkedRequest{Epoch: uint64(in.epoch)})
		in.mu.Lock()
		defer in.mu.Unlock()
		for _, r := range resp.GetRanges() {
			// A replica that lags may have a range's bounds from before a split, but its start never changes.
			i := sort.Search(len(spans), func(i int) bool { return bytes.Compare(spans[i].Start, r.Start) > 0 }) - 1
			if i >= 0 && spans[i].Contains(r.Start) {
				gaps[i].Ranges = append(gaps[i].Ranges, ranges.ID(r.Id))
			}
		}
		return nil
	})
	for i := range gaps {
		gaps[i].Ranges = slices.Compact(slices.Sorted(slices.Values(gaps[i].Ranges)))
	}
	return gaps
}
