package retention

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/fanout"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/storage/objects"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// lookEvery is how often a node looks for ranges that are due, and reminds another of the settings.
	lookEvery = time.Minute
	// firstLook leaves a node that has just started to take its leases.
	firstLook = 5 * time.Second
	// askFor bounds the wait for another node's report, which may follow a read of the bucket.
	askFor = 5 * time.Second
)

// Config is one node's.
type Config struct {
	Node ranges.NodeID
	// KV has the node's own rights, and Books is the server of a ledger on it.
	KV    client.Requester
	Books ledger.Server
	// Allowed reports whether the upgrade from release 0.4 is final.
	Allowed func() bool
	// Held lists the ranges whose leases the node has.
	Held func() []*ranges.Descriptor
	// Nodes lists the cluster's, and Ask calls another's Report.
	Nodes func() []ranges.NodeID
	Ask   func(context.Context, ranges.NodeID, *api.RetentionReportRequest) (*api.RetentionNode, error)
	// Now is the clock that dates entries.
	Now func() time.Time
	// Open is objects.At.
	Open func(url string, limits objects.Limits) (objects.Store, error)
	// Admission, if set, slows exports while the node is busy.
	Admission *admission.Controller
	Logger    *slog.Logger
}

// Keeper is a node's part in retention. It implements ledger.Cold and api.RetentionLocalServer.
type Keeper struct {
	api.UnimplementedRetentionLocalServer
	cfg      Config
	stores   stores
	pointers recentBlocks
	// settings is never nil, and changed has a value if Run has yet to see them.
	settings atomic.Pointer[settings]
	changed  chan struct{}

	entries, objects, objectBytes atomic.Int64
	// last is never nil.
	last atomic.Pointer[outcome]
	// passed has when each range was last gone through under the settings of last. Only Pass uses it.
	passed map[share]time.Time
}

// share is what one range has of one policy's accounts. A range whose bounds have changed is another.
type share struct {
	prefix string
	span   client.Span
}

// outcome is that of a pass.
type outcome struct {
	// revision is that of its settings.
	revision int64
	// passed is the earliest time at which one of the node's ranges was last gone through, or zero if one never was.
	passed   time.Time
	obstacle string
}

// New returns a keeper that moves nothing until Run.
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, stores: stores{open: cfg.Open}, changed: make(chan struct{}, 1)}
	k.settings.Store(&settings{RetentionSettings: new(api.RetentionSettings)})
	k.last.Store(new(outcome))
	return k
}

// load reads the settings afresh.
func (k *Keeper) load(ctx context.Context) (*settings, error) {
	s, err := readSettings(ctx, k.cfg.KV)
	if err == nil && k.settings.Swap(s).revision != s.revision {
		select {
		case k.changed <- struct{}{}:
		default:
		}
	}
	return s, err
}

// passEvery keeps an entry in the cluster for little longer than it must stay, at the cost of one write a day for an account in use.
func passEvery(p *api.RetentionPolicy) time.Duration {
	return min(max(time.Duration(p.HotSeconds)*time.Second/16, time.Second), 24*time.Hour)
}

// Run retires entries until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var reminding sync.WaitGroup // A pass can take hours.
	defer reminding.Wait()
	reminding.Go(func() {
		for system.Pause(ctx, lookEvery) {
			k.remind(ctx, rand.IntN)
		}
	})
	for pause := firstLook; ; {
		select {
		case <-ctx.Done():
			return
		case <-k.changed:
		case <-time.After(pause):
		}
		if k.cfg.Allowed() {
			k.Pass(ctx)
		}
		pause = lookEvery
		for _, p := range k.settings.Load().Policies {
			if p.HotSeconds > 0 {
				pause = min(pause, passEvery(p))
			}
		}
	}
}

// remind has one node, which draw picks, read the settings if it knows another revision. The node that changes them tells
// all, so this is for one that was away or has restarted. If each read the key instead, its holder's work would grow with the cluster.
func (k *Keeper) remind(ctx context.Context, draw func(n int) int) {
	revision := k.settings.Load().revision
	if revision == 0 {
		return
	}
	if others := slices.DeleteFunc(k.cfg.Nodes(), func(id ranges.NodeID) bool { return id == k.cfg.Node }); len(others) > 0 {
		ctx, cancel := context.WithTimeout(ctx, askFor)
		defer cancel()
		_, _ = k.cfg.Ask(ctx, others[draw(len(others))], &api.RetentionReportRequest{Revision: revision}) // Its turn will come again.
	}
}

// Blocked reports whether the node's last pass under the present policies has met an obstacle.
func (k *Keeper) Blocked() bool {
	last := k.last.Load()
	return last.obstacle != "" && last.revision != 0 && last.revision == k.settings.Load().revision
}

// hasSettings reports whether a range has the key of the settings.
func hasSettings(desc *ranges.Descriptor) bool {
	return desc.Space == api.Space_SPACE_USER && desc.Span.Contains([]byte(account.RetentionKey))
}

// Pass retires what is due in the ranges that the node holds. Calls must not overlap.
func (k *Keeper) Pass(ctx context.Context) {
	was, held := k.last.Load(), k.cfg.Held()
	// After a restore, or a restart of every node, the key's holder is the first to know the settings.
	if slices.ContainsFunc(held, hasSettings) {
		if _, err := k.load(ctx); err != nil {
			k.last.Store(&outcome{was.revision, was.passed, fmt.Sprintf("cannot read the policies: %v", err)})
			return
		}
	}
	s, now, passed := k.settings.Load(), k.cfg.Now(), map[share]time.Time{}
	next := &outcome{revision: s.revision, passed: now}
	for _, policy := range s.Policies {
		shares, due := sharesOf(policy, held), []client.Span(nil)
		for _, one := range shares {
			if at := k.passed[one]; s.revision == was.revision && now.Sub(at).Abs() < passEvery(policy) {
				passed[one] = at
			} else {
				due = append(due, one.span)
			}
		}
		e := &export{Keeper: k, under: s, policy: policy, before: now.Add(-time.Duration(policy.HotSeconds) * time.Second)}
		done, err := e.run(ctx, due)
		for _, span := range done {
			passed[share{policy.Prefix, span}] = now
		}
		if err != nil {
			next.obstacle = cmp.Or(next.obstacle, err.Error())
		}
		for _, one := range shares {
			if passed[one].Before(next.passed) {
				next.passed = passed[one]
			}
		}
	}
	if next.passed.IsZero() && s.revision == was.revision {
		next.passed = was.passed
	}
	if next.obstacle != "" && was.obstacle == "" && ctx.Err() == nil {
		k.cfg.Logger.Warn("old entries stay in the cluster for now", "why", next.obstacle)
	}
	k.passed = passed
	k.last.Store(next)
}

// sharesOf returns none for a policy that keeps entries for ever.
func sharesOf(policy *api.RetentionPolicy, held []*ranges.Descriptor) (shares []share) {
	for _, desc := range held {
		span := client.Prefix(policy.Prefix)
		span.Start = max(span.Start, string(desc.Span.Start))
		if end := string(desc.Span.End); end != "" {
			span.End = min(cmp.Or(span.End, end), end)
		}
		if policy.HotSeconds > 0 && desc.Space == api.Space_SPACE_USER && (span.End == "" || span.Start < span.End) {
			shares = append(shares, share{policy.Prefix, span})
		}
	}
	return shares
}

// Call is that of ledger.Cold.
func (k *Keeper) Call(ctx context.Context, call *api.RetentionCall) (_ *api.Retention, err error) {
	var s *settings
	if call.GetSet() != nil {
		s, err = k.set(ctx, call.Set)
	} else {
		s, err = k.load(ctx)
	}
	if err != nil || s.revision == 0 {
		return new(api.Retention), err
	}
	reports, silent := k.ask(ctx, &api.RetentionReportRequest{Revision: s.revision})
	reports = append(reports, silent...)
	slices.SortFunc(reports, func(a, b *api.RetentionNode) int { return cmp.Compare(a.Node, b.Node) })
	return &api.Retention{Policies: s.Policies, Nodes: reports}, nil
}

// ask calls every node's Report. Those that do not answer have that as their obstacle.
func (k *Keeper) ask(ctx context.Context, req *api.RetentionReportRequest) (reports, silent []*api.RetentionNode) {
	ctx, end := withinShare(ctx, 0.5)
	defer end()
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	var mu sync.Mutex
	nodes := k.cfg.Nodes()
	fanout.Each(ctx, len(nodes), func(i int) {
		var report *api.RetentionNode
		var err error
		if nodes[i] == k.cfg.Node {
			report, err = k.Report(ctx, req)
		} else {
			report, err = k.cfg.Ask(ctx, nodes[i], req)
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			silent = append(silent, &api.RetentionNode{Node: uint32(nodes[i]), Obstacle: fmt.Sprintf("it does not answer: %v", err)})
		} else {
			reports = append(reports, report)
		}
	})
	return reports, silent
}

// Report implements api.RetentionLocalServer.
func (k *Keeper) Report(ctx context.Context, req *api.RetentionReportRequest) (*api.RetentionNode, error) {
	report := &api.RetentionNode{Node: uint32(k.cfg.Node), Entries: k.entries.Load(), Objects: k.objects.Load(), ObjectBytes: k.objectBytes.Load()}
	if req.Probe != nil {
		if _, err := k.stores.marked(ctx, req.Probe, promptly); err != nil {
			report.Obstacle = err.Error()
		}
		return report, nil
	}
	if k.settings.Load().revision != req.Revision {
		if _, err := k.load(ctx); err != nil {
			return nil, err
		}
	}
	if last := k.last.Load(); last.revision == req.Revision {
		if report.Obstacle = last.obstacle; !last.passed.IsZero() {
			report.PassedUnixMilli = last.passed.UnixMilli()
		}
	}
	return report, nil
}
