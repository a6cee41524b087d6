package allocator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// systemTimeout bounds a wait for the system ranges. It outlasts their failover.
	systemTimeout = 4 * time.Second
	// sampleGap is how long a load must stay in place for a split to divide it.
	sampleGap = 2 * time.Second
	// A measurement keeps its place for measureRest times as long again as it took. After an
	// upgrade every range needs one, and requests must still have the disk and the CPU.
	measureRest    = 4
	maxMeasureRest = 5 * time.Second
)

// job does the waiting for one decision, on a goroutine of its own.
type job func(context.Context) outcome

// outcome is what a job tells the driver.
type outcome struct {
	err error
	// report is the range after a step of a move, unless its replica has gone.
	report *stats.Report
	// split means that the job split the range.
	split bool
	// merged means that it has merged the range, or has tried to merge one that is sealed.
	merged bool
	// uncut is the size at which the range was found to have no place to split, or zero.
	uncut int64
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
		} else if o.err = cfg.takeStep(ctx, desc, p.step); o.err != nil {
			return o
		}
		o.report = await(func(done func(*stats.Report)) {
			cfg.Store.Report(desc.ID, func(r stats.Report, found bool) {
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

// takeStep gives no vote to a node whose decommission may have been reported as done. The list of nodes is read
// once the learner is in the range, so either that shows the mark, or the decommission sees the learner.
// If it cannot be read, the node's own word will do: a decommission waits until the node knows, and then wants no leases.
func (cfg *Config) takeStep(ctx context.Context, desc *ranges.Descriptor, step ranges.Step) error {
	if step.Kind == ranges.EnterJoint && step.Node != 0 && !cfg.RefreshView(ctx) && !cfg.wantsLeases(step.Node) {
		return errNoUse
	}
	if node, _ := cfg.View().Node(step.Node); node.Decommissioning && step.Kind != ranges.RemoveLearner {
		return errNoUse
	}
	return await(func(done func(error)) { cfg.Store.Reconfigure(desc.ID, desc.Generation, step, done) })
}

func (cfg *Config) wantsLeases(node ranges.NodeID) bool {
	return slices.ContainsFunc(cfg.Store.Status().Peers, func(peer stats.PeerStatus) bool { return peer.Node == node && peer.Fit })
}

func (cfg *Config) splitJob(desc *ranges.Descriptor, key []byte, why string) job {
	return func(ctx context.Context) outcome {
		ctx, cancel := context.WithTimeout(ctx, systemTimeout)
		defer cancel()
		id, err := cfg.NextRangeID(ctx)
		if err == nil {
			err = await(func(done func(error)) { cfg.Store.SplitProvisionally(desc.ID, key, id, done) })
		}
		if err != nil {
			return outcome{err: err}
		}
		cfg.Logger.Debug("split a range", "range", desc.ID, "new", id, "why", why)
		return outcome{split: true}
	}
}

// measure has the store correct the range's size, and returns what it found.
func (cfg *Config) measure(ctx context.Context, id ranges.ID) (int64, error) {
	var size int64
	ended := make(chan error, 1)
	cfg.Store.Measure(id, func(found int64, err error) {
		size = found
		ended <- err
	})
	select {
	case err := <-ended:
		return size, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (cfg *Config) measureJob(desc *ranges.Descriptor) job {
	return func(ctx context.Context) outcome {
		began := cfg.Clock.Now().Mono
		size, err := cfg.measure(ctx, desc.ID)
		if size >= cfg.Limits.RangeBytes/16 {
			system.Pause(ctx, min(measureRest*cfg.Clock.Now().Mono.Sub(began), maxMeasureRest))
		}
		return outcome{err: err}
	}
}

// sizeJob splits a range that is too large. If its size is a guess, it makes sure first.
func (cfg *Config) sizeJob(r *stats.Report) job {
	desc, size, unmeasured, busy := r.Desc, r.Size, r.Unmeasured, r.Load >= busyLoad && !r.Desc.System()
	return func(ctx context.Context) outcome {
		if unmeasured {
			var err error
			if size, err = cfg.measure(ctx, desc.ID); err != nil || size < cfg.Limits.RangeBytes {
				return outcome{err: err}
			}
		}
		_, middle, err := cfg.Engine.Measure(desc)
		cut := cutAt(desc.Span, middle)
		if err == nil && middle == nil {
			cut, err = cfg.aroundOnlyGroup(desc)
		}
		switch {
		case err != nil:
			return outcome{err: err}
		case cut == nil:
			return outcome{uncut: size}
		}
		if busy {
			if upper := busyCut(desc.Span, cut, cfg.Sampler.takeReads(ctx, desc)); upper != nil {
				if first := cfg.splitJob(desc, upper, "busy keys")(ctx); first.err != nil {
					return first
				}
			}
		}
		return cfg.splitJob(desc, cut, "size")(ctx)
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
