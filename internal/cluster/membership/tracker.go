package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

// refreshEvery costs a node two small reads while nothing changes, and fewer as system.Pace spaces them.
const refreshEvery = time.Second

// Tracker keeps one node's View current, and makes changes to what it shows. It
// is safe for concurrent use.
type Tracker struct {
	do      system.Do
	mu      sync.Mutex // orders updates of current
	current atomic.Pointer[watched]
	// readAt is when the list of nodes was last read or had no need to be, or the tracker was made.
	readAt atomic.Pointer[time.Time]
	// read is closed by noteRead, once the list has been read.
	read     chan struct{}
	noteRead func()

	nodesCompared, rulesCompared comparison
	// keptListed is the node that KeepListed was given, or zero.
	keptListed atomic.Uint32
}

type watched struct {
	view     *View
	outdated chan struct{}
}

// NewTracker starts from a view that was saved, planned or received on joining.
func NewTracker(view *View, do system.Do) *Tracker {
	t := &Tracker{do: do, read: make(chan struct{})}
	t.noteRead = sync.OnceFunc(func() { close(t.read) })
	t.current.Store(&watched{view, make(chan struct{})})
	t.readAt.Store(new(time.Now()))
	return t
}

// Stale reports whether the list of nodes has been out of reach for several refreshes.
func (t *Tracker) Stale() bool { return time.Since(*t.readAt.Load()) > 3*refreshEvery }

// Read returns a channel that is closed once the list of nodes has been read, and is no mere cache.
func (t *Tracker) Read() <-chan struct{} { return t.read }

// Merge takes in another member's view. That has every change up to its own version,
// so the merged view has too.
func (t *Tracker) Merge(other *View) {
	t.update(func(v *View) *View { return v.withNodes(other.Nodes) })
	t.Learn(other.System, nil)
}

// View returns the latest view. It never waits.
func (t *Tracker) View() *View { return t.current.Load().view }

// Watch returns the latest view, and a channel that closes when there is a later one.
func (t *Tracker) Watch() (*View, <-chan struct{}) {
	w := t.current.Load()
	return w.view, w.outdated
}

func (t *Tracker) update(change func(*View) *View) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.current.Load()
	if next := change(old.view); next != old.view {
		t.current.Store(&watched{next, make(chan struct{})})
		close(old.outdated)
	}
}

// Run follows changes until ctx ends. Nodes and rules are in different ranges,
// and are followed apart so that one's outage does not hide the other's news.
func (t *Tracker) Run(ctx context.Context, logger *slog.Logger, pace system.Pace) {
	var wg sync.WaitGroup
	refreshNodes := pace.Limit(t.RefreshNodes)
	wg.Go(func() {
		system.Repeat(ctx, logger, "following the list of nodes", refreshEvery, func(ctx context.Context) error {
			err := refreshNodes(ctx)
			if err == nil {
				t.readAt.Store(new(time.Now()))
			}
			return err
		})
	})
	wg.Go(func() {
		system.Repeat(ctx, logger, "following placement policies", refreshEvery, pace.Limit(t.RefreshRules))
	})
	wg.Wait()
}

// RefreshNodes brings the view's nodes up to date.
func (t *Tracker) RefreshNodes(ctx context.Context) error {
	cached, current := t.View(), false
	if !t.nodesCompared.due(cached) {
		latest, err := readRecords(ctx, t.do, cached.Version)
		if err != nil {
			return err
		}
		if current = cached.leadsTo(latest); current {
			changed := slices.DeleteFunc(latest, cached.has)
			t.update(func(v *View) *View { return v.withNodes(changed) })
		}
	}
	if !current {
		stored, err := t.reconcile(ctx, cached)
		if err != nil {
			return err
		}
		// A copied directory must not get back the addresses of the cluster that it was copied from.
		// One that has lost its cache cannot tell whether it is such a copy.
		if len(cached.Nodes) == 0 {
			stored = stored.WithoutAddresses()
		}
		changed := slices.DeleteFunc(stored.Nodes, cached.has)
		t.update(func(v *View) *View { return v.withNodes(changed) })
		t.nodesCompared.done()
	}
	t.readAt.Store(new(time.Now()))
	t.noteRead()
	return nil
}

// readRecords returns the stored records of that version and later ones.
func readRecords(ctx context.Context, do system.Do, from uint64) ([]Node, error) {
	span := keys.Prefix([]byte(recordPrefix))
	span.Start = recordKey(from)
	kvs, err := do.Scan(ctx, span, 0)
	if err != nil {
		return nil, fmt.Errorf("reading the liveness range: %w", err)
	}
	records := make([]Node, len(kvs))
	for i, kv := range kvs {
		if err := json.Unmarshal(kv.Value, &records[i]); err != nil {
			return nil, fmt.Errorf("node record %q: %w", kv.Key, err)
		}
	}
	return records, nil
}

// RefreshRules brings the view's placement rules up to date.
func (t *Tracker) RefreshRules(ctx context.Context) error {
	cached := t.View().Rules
	believed, compare := cached, t.rulesCompared.due(t.View())
	if compare {
		same, err := areStored(ctx, t.do, cached)
		if err != nil {
			return err
		}
		if same {
			t.rulesCompared.done()
			return nil
		}
		believed = placement.Rules{}
	}
	rules, err := refreshRules(ctx, t.do, believed)
	if err != nil || rules.Version == believed.Version {
		return err
	}
	t.update(func(v *View) *View {
		// Rules that were cached before the read give way whatever their version, since
		// their history may have lost. Any that came meanwhile may be from a later read.
		if v.Rules.Version != cached.Version && rules.Version <= v.Rules.Version {
			return v
		}
		next := new(*v)
		next.Rules = rules
		return next
	})
	if compare {
		t.rulesCompared.done()
	}
	return nil
}

// SetPolicy stores p, or removes its prefix's policy if p has no regions. On
// success the view shows the change.
func (t *Tracker) SetPolicy(ctx context.Context, p placement.Policy) error {
	// A region's first node may have joined within the last second.
	if t.View().checkPolicy(p) != nil {
		if err := t.RefreshNodes(ctx); err != nil {
			return err
		}
	}
	if err := t.View().checkPolicy(p); err != nil {
		return err
	}
	if err := storePolicy(ctx, t.do, t.View().Rules, p); err != nil {
		return err
	}
	return t.RefreshRules(ctx)
}

// Learn takes in system descriptors, and the addresses of nodes that it has no
// record of. Without those, a node that slept through a move of the liveness range
// could not reach it to read them.
func (t *Tracker) Learn(descs []*ranges.Descriptor, addrs []*api.NodeAddress) {
	hearsay := make([]Node, len(addrs))
	for i, a := range addrs {
		hearsay[i] = Node{ID: ranges.NodeID(a.GetId()), Addr: a.GetAddr(), Region: a.GetRegion()}
	}
	t.update(func(v *View) *View {
		for _, d := range descs {
			v = v.withSystem(d)
		}
		return v.withNodes(hearsay)
	})
}
