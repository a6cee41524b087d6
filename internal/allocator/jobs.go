package allocator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/store"
	"tallybrook.example/leasekeeper/internal/system"
)

const (
	// systemPatience bounds a wait for the system ranges. It outlasts their failover.
	systemPatience = 4 * time.Second
	// sampleGap is how long a load must stay in place for a split to divide it.
	sampleGap = 2 * time.Second
)

// job does the waiting for one decision, on a goroutine of its own.
type job func(context.Context) outcome

// outcome is what a job tells the driver.
type outcome struct {
	err error
	// report is the range after a step of a move, unless its replica has gone.
	report *store.Report
	// gauge is set if the job learned the range's size.
	gauge gauge
	// split is the range that the job split off, and large that either half may
	// still be too large.
	split *ranges.Descriptor
	large bool
}

// await returns what start hands to its callback, which the store always calls.
func await[T any](start func(done func(T))) T {
	result := make(chan T, 1)
	start(func(value T) { result <- value })
	return <-result
}

// stepJob takes the plan's step, or gives a learner some time.
func (cfg *Config) stepJob(desc *ranges.Descriptor, p plan, pause time.Duration) job {
	return func(ctx context.Context) (o outcome) {
		if p.action == watch {
			system.Pause(ctx, pause)
		} else if o.err = await(func(done func(error)) { cfg.Store.Reconfigure(desc.ID, desc.Generation, p.step, done) }); o.err != nil {
			return o
		}
		o.report = await(func(done func(*store.Report)) {
			cfg.Store.Report(desc.ID, func(r store.Report, found bool) {
				if found {
					done(&r)
				} else {
					done(nil)
				}
			})
		})
		return o
	}
}

func (cfg *Config) splitJob(desc *ranges.Descriptor, key []byte, why string) job {
	return func(ctx context.Context) (o outcome) {
		ctx, cancel := context.WithTimeout(ctx, systemPatience)
		defer cancel()
		id, err := cfg.NextRangeID(ctx)
		if err == nil {
			err = await(func(done func(error)) { cfg.Store.Split(desc.ID, key, id, done) })
		}
		if err != nil {
			return outcome{err: err}
		}
		cfg.Logger.Debug("split a range", "range", desc.ID, "new", id, "why", why)
		_, o.split, o.err = desc.Split(key, id)
		return o
	}
}

// sizeJob finds out as much of a range's size as it needs to, and splits it if it
// is too large.
func (cfg *Config) sizeJob(desc *ranges.Descriptor, written uint64, g gauge) job {
	limit := cfg.Limits.RangeBytes
	return func(ctx context.Context) outcome {
		if !g.covers(desc) {
			onDisk, err := cfg.Engine.Estimate(desc)
			if err != nil {
				return outcome{err: err}
			}
			if g = estimated(desc, onDisk, limit); written < g.measureAt {
				return outcome{gauge: g}
			}
		}
		size, middle, err := cfg.Engine.Measure(desc)
		var cut []byte
		switch {
		case err != nil || size < limit:
		case middle != nil:
			cut = cutAt(desc.Span, middle)
		default:
			cut, err = cfg.aroundOnlyGroup(desc)
		}
		if err != nil {
			return outcome{err: err}
		}
		if cut == nil {
			return outcome{gauge: measured(desc, size, written, limit)}
		}
		o := cfg.splitJob(desc, cut, "size")(ctx)
		o.large = true
		return o
	}
}

func (cfg *Config) aroundOnlyGroup(desc *ranges.Descriptor) ([]byte, error) {
	first := &api.Scan{Start: desc.Span.Start, End: desc.Span.End, MaxKeys: 1, KeysOnly: true}
	resp, err := cfg.Engine.Read(&api.Request{Space: desc.Space, Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Scan{Scan: first}}}}}, desc)
	if err != nil {
		return nil, err
	}
	if resp.Error != nil {
		return nil, fmt.Errorf("reading the first key of range %d: %s", desc.ID, resp.Error.Message)
	}
	if found := resp.Result.Results[0].Kvs; len(found) > 0 {
		return groupCut(desc.Span, found[0].Key), nil
	}
	return nil, nil
}

// errNoUse is no fault, but backs the range off as one does.
var errNoUse = errors.New("there is nothing to be done yet")

func (cfg *Config) loadJob(desc *ranges.Descriptor) job {
	return func(ctx context.Context) outcome {
		earlier := cfg.Sampler.take(ctx, desc)
		system.Pause(ctx, sampleGap)
		if cut := loadCut(desc.Span, earlier, cfg.Sampler.take(ctx, desc)); cut != nil {
			return cfg.splitJob(desc, cut, "load")(ctx)
		}
		return outcome{err: errNoUse}
	}
}

// sweepJob asks the directory whether a replica has been removed. A range's start
// key never changes.
func (cfg *Config) sweepJob(desc *ranges.Descriptor) job {
	return func(ctx context.Context) outcome {
		ctx, cancel := context.WithTimeout(ctx, systemPatience)
		defer cancel()
		resp, err := cfg.Locate(ctx, &api.LocateRequest{Space: desc.Space, Key: desc.Span.Start, Limit: 1})
		self, _ := desc.On(cfg.Node)
		for _, found := range resp.GetRanges() {
			if latest := ranges.FromProto(found.GetRange()); latest.ID == desc.ID && latest.Removed(self.ID) {
				cfg.Store.Forget(latest)
				return outcome{}
			}
		}
		return outcome{err: errors.Join(errNoUse, err)}
	}
}
