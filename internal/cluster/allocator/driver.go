package allocator

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/keeper"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/replicas"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

const (
	// A glance reads a counter. A survey takes the store's loop past every lease.
	glanceEvery = 250 * time.Millisecond
	// Surveys are this far apart while there is work, while there are requests or
	// troubled peers, and otherwise.
	busySurveys    = time.Second
	routineSurveys = 5 * time.Second
	idleSurveys    = 20 * time.Second
	// A range that has had no lease for longer than failoverTime is waiting for something other than CPU.
	failoverTime = 3 * time.Second

	// A learner is looked at after a quarter of the time that it has taken so far.
	minWatch = 20 * time.Millisecond
	maxWatch = time.Second
)

// driver turns decisions into jobs. One goroutine owns it.
type driver struct {
	cfg        Config
	heartbeats heartbeats
	jobs       sync.WaitGroup
	ended      chan ended

	cluster *cluster
	// unreached is shared with cluster.
	unreached unreached
	flow      flow
	notes     map[ranges.ID]*notes
	queues    [lanes][]candidate
	running   [lanes]int

	// These are as they were at the last survey.
	surveys    uint64
	surveyedAt clock.Mono
	view       *membership.View
	requests   uint64
	// hotSince is zero unless the node has been overheated at every survey since.
	hotSince clock.Mono
	// stirred brings the next survey forward.
	stirred             bool
	acquisitions, seals uint64
	warnings            rate.Sometimes
}

type ended struct {
	lane lane
	// extra is the places that the job took beyond the first.
	extra int
	desc  *ranges.Descriptor
	// step is zero unless the job was to take one.
	step ranges.StepKind
	outcome
}

// Run looks after the node's ranges until ctx ends. The store must stop with it.
func Run(ctx context.Context, cfg Config) {
	d := newDriver(cfg)
	defer d.jobs.Wait()
	d.jobs.Go(func() { d.heartbeats.follow(ctx, cfg) })
	d.jobs.Go(func() { reclaim(ctx, cfg) })
	d.jobs.Go(func() { sweepLeftovers(ctx, cfg) })
	glances := time.NewTicker(glanceEvery)
	defer glances.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-glances.C:
			d.glance()
		case e := <-d.ended:
			d.finish(ctx, e)
		}
		d.dispatch(ctx)
	}
}

func newDriver(cfg Config) *driver {
	places := 0
	for _, limits := range laneLimits {
		places += limits.places
	}
	d := &driver{cfg: cfg, notes: map[ranges.ID]*notes{}, unreached: unreached{}, ended: make(chan ended, places), warnings: rate.Sometimes{Interval: time.Minute}}
	d.heartbeats.latest.Store(&reading{})
	return d
}

// glance surveys the replicas if that is due.
func (d *driver) glance() {
	status, view, now := d.cfg.Store.Status(), d.cfg.View(), d.cfg.Clock.Now().Mono
	acquired := status.Acquisitions != d.acquisitions
	// Whoever has sealed a range may have given up before its merge.
	d.stirred = d.stirred || acquired || view != d.view || status.Seals != d.seals
	d.acquisitions, d.seals = status.Acquisitions, status.Seals
	requests, trouble := status.Reads+status.Writes, troubled(view, status.Peers)
	gaps := status.Gaps[api.Space_SPACE_USER]
	switch age := now.Sub(d.surveyedAt); {
	case !status.Vetted:
		return
	case d.surveys == 0, age >= idleSurveys:
	case trouble && gaps.Ranges > 0 && gaps.Oldest < failoverTime:
		return // The loop has no time to spare while requests are waiting for its elections.
	case age >= routineSurveys && (trouble || requests != d.requests):
	case age >= busySurveys && d.stirred:
	case acquired && d.leftJoint():
	default:
		return
	}

	latest := d.heartbeats.latest.Load()
	// A node may have run for almost a whole period after its last heartbeat.
	d.cluster = assess(d.cfg.Node, view, latest.Liveness, status.Peers, d.cfg.Limits.DeadAfter+membership.HeartbeatEvery)
	d.unreached.forgive(status.Peers, now)
	d.cluster.unreached, d.cluster.limits = d.unreached, placement.Weight{Bytes: d.cfg.Limits.RangeBytes, Load: d.cfg.Limits.SplitLoad}
	d.noteLoad(status.Load, status.Capacity, now)
	if status.Draining || now.Sub(latest.at) > 3*readPeriod(view) {
		for _, region := range view.Regions() {
			d.cluster.unsettled[region] = true
		}
	}
	d.flow.recount(len(status.Peers)+1, latest.countedAt, now)
	d.surveyedAt, d.view, d.requests = now, view, requests
	reports := await(d.cfg.Store.Survey)
	if d.stirred = d.survey(reports, now); d.stirred {
		d.flow.weigh(reports, d.cluster)
	}
	d.heartbeats.eager.Store(d.stirred || trouble)
}

// noteLoad lets replicas move for load once that has outlasted a burst, and leases have had time to move instead.
// A node that could serve twice its load keeps its replicas, as it does its leases.
func (d *driver) noteLoad(load, capacity int, now clock.Mono) {
	if !placement.Overheated(load, d.cluster.limits) || float64(load) <= keeper.Busy*float64(capacity) {
		d.hotSince = 0
		return
	}
	d.hotSince = cmp.Or(d.hotSince, now)
	d.cluster.hot = now.Sub(d.hotSince) >= 2*hotFor
}

// leftJoint reports whether another holder has left this one a joint configuration.
func (d *driver) leftJoint() bool {
	for _, space := range []api.Space{api.Space_SPACE_SYSTEM, api.Space_SPACE_USER} {
		for desc, holder := range d.cfg.Store.Descriptors(space) {
			if n := d.notes[desc.ID]; holder == d.cfg.Node && desc.Joint() && (n == nil || !n.busy) {
				return true
			}
		}
	}
	return false
}

// dispatch fills the free places. It decides again as it does so, since the moves
// that have started since the survey change which node is best.
func (d *driver) dispatch(ctx context.Context) {
	for l := range lanes {
		places := laneLimits[l].places
		if l != urgent && l != finishing {
			places = d.cfg.Places(places)
		}
		for len(d.queues[l]) > 0 && d.running[l] < places {
			r := d.queues[l][0].report
			d.queues[l] = d.queues[l][1:]
			switch n := d.notes[r.Desc.ID]; l {
			case cutting:
				if cut := policyCut(d.cluster.view.Rules.Table, r.Desc); cut != nil {
					d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.splitJob(r.Desc, cut, "placement"))
				} else {
					d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.sizeJob(r))
				}
			case measuring:
				d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.measureJob(r.Desc))
			case sampling:
				d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.loadJob(r.Desc))
			case sweeping:
				d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.sweepJob(r.Desc))
			case merging:
				d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.mergeJob(r))
			case finishing:
				d.start(ctx, ended{lane: l, desc: r.Desc}, d.cfg.finishJob(r.Desc))
			default:
				n.watchedSince, n.fitAt = 0, 0
				d.advance(ctx, l, r)
			}
		}
		if len(d.queues[l]) == 0 {
			d.queues[l] = nil // It pins a whole survey's reports.
		}
	}
}

// advance starts the next step of a range's move, and reports whether there is one.
func (d *driver) advance(ctx context.Context, l lane, r *stats.Report) bool {
	id, now := r.Desc.ID, d.cfg.Clock.Now().Mono
	var w waited
	if learner, ok := learnerOf(r); ok {
		n := d.notes[id]
		n.watchedSince = cmp.Or(n.watchedSince, now)
		if n.fitAt == 0 || d.cluster.suits(r, learner) {
			n.fitAt = now
		}
		w = waited{now.Sub(n.watchedSince), now.Sub(n.fitAt)}
		if w.unfit >= unfitTimeout && !learner.Healthy {
			d.unreached[learner.Replica.Node] = now
		}
	}
	p := planMove(r, d.cluster, &d.flow, w)
	if p.action < watch {
		return false
	}
	if !r.Desc.Joint() {
		d.flow.expect(r, p.move)
	}
	e := ended{lane: l, desc: r.Desc, step: p.step.Kind}
	if l == arranging {
		e.extra = d.flow.weight(p.move) - 1
	}
	d.start(ctx, e, d.cfg.stepJob(r.Desc, p, min(max(w.inAll/4, minWatch), maxWatch)))
	return true
}

func (d *driver) start(ctx context.Context, e ended, run job) {
	d.running[e.lane] += 1 + e.extra
	d.notes[e.desc.ID].busy = true
	d.jobs.Go(func() {
		e.outcome = run(ctx)
		d.ended <- e
	})
}

func (d *driver) finish(ctx context.Context, e ended) {
	id, now := e.desc.ID, d.cfg.Clock.Now().Mono
	n := d.notes[id]
	d.running[e.lane] -= 1 + e.extra
	n.busy = false
	if e.lane == cutting {
		n.uncut = e.uncut
	}
	if e.split {
		n.hotSince = 0
	}
	if e.lane == merging && n.retry[merging].failures == maxDoublings {
		n.slightSince = 0
	}
	d.stirred = d.stirred || e.split || e.merged || e.lane == measuring
	switch r := e.report; {
	case e.err != nil:
		n.retry[e.lane].fail(e.lane, now)
		d.complain(ctx, e)
	case e.step == ranges.RemoveLearner:
		n.retry[urgent].fail(urgent, now)
		n.retry[repairing].fail(repairing, now)
		n.retry[arranging].fail(arranging, now)
	case r != nil && r.Serving && midMove(r.Desc) && d.advance(ctx, e.lane, r):
		return
	default:
		n.retry[e.lane] = backoff{}
	}
	d.flow.end(id, now)
}

// complain logs a failure, unless it is one that moving leases and busy ranges cause
// all the time.
func (d *driver) complain(ctx context.Context, e ended) {
	for _, routine := range []error{errNoUse, replicas.ErrNotHolder, replicas.ErrBusy, replicas.ErrTargetUnready, ranges.ErrBadChange, replica.ErrLeaseChanged} {
		if errors.Is(e.err, routine) || ctx.Err() != nil {
			d.cfg.Logger.Debug("a split, merge or move must wait", "range", e.desc.ID, "why", e.err)
			return
		}
	}
	d.warnings.Do(func() {
		d.cfg.Logger.Warn("a split, merge or move failed, and will be retried", "range", e.desc.ID, "error", e.err)
	})
}
