package allocator

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/rules/placement"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// fake is node 1's store, engine and clock. Each step applies at once.
type fake struct {
	*world
	began time.Time

	mu           sync.Mutex
	descs        map[ranges.ID]*ranges.Descriptor
	lastID       ranges.ID
	acquisitions uint64
	// Nodes in slow never catch up. Ranges in refused take no step, and those in
	// followed are not held here and have no lease.
	slow              map[ranges.NodeID]bool
	refused, followed map[ranges.ID]bool
	// published is the directory, and huge a key whose group is over any limit.
	published *ranges.Descriptor
	huge      []byte
	attempts  map[ranges.ID]int
	measured  int
	compacted []string
	// guessed has the ranges whose size is not known, and passes for zero.
	guessed map[ranges.ID]bool
}

func newFake(w *world) *fake {
	return &fake{
		world: w, began: time.Now(), descs: map[ranges.ID]*ranges.Descriptor{}, attempts: map[ranges.ID]int{},
		slow: map[ranges.NodeID]bool{}, refused: map[ranges.ID]bool{}, followed: map[ranges.ID]bool{}, guessed: map[ranges.ID]bool{},
	}
}

func (f *fake) lock() func() {
	f.mu.Lock()
	return f.mu.Unlock
}

func (f *fake) acquire(replicas string) ranges.ID {
	defer f.lock()()
	f.lastID++
	f.acquisitions++
	f.descs[f.lastID] = held(f.lastID, replicas).Desc
	return f.lastID
}

// nodes returns where a range's replicas are.
func (f *fake) nodes(id ranges.ID) string {
	defer f.lock()()
	var nodes []string
	for _, r := range f.descs[id].Replicas {
		nodes = append(nodes, fmt.Sprint(r.Node, map[api.Role]string{api.Role_ROLE_LEARNER: "L", api.Role_ROLE_INCOMING: "+", api.Role_ROLE_OUTGOING: "-"}[r.Role]))
	}
	return fmt.Sprint(nodes)
}

type fakeClock struct{ began time.Time }

func (c fakeClock) Now() clock.Time {
	return clock.Time{Wall: clock.Wall(time.Now().UnixNano()), Mono: clock.Mono(time.Since(c.began) + 1)}
}

func (f *fake) config() Config {
	cfg := Config{
		Node: 1, Store: fakeStore{f}, Engine: f, Sampler: new(Sampler), Blockages: new(Blockages), Clock: fakeClock{f.began}, Logger: slog.New(slog.DiscardHandler),
		Places:       func(usual int) int { return usual },
		View:         func() *membership.View { return f.view },
		RefreshView:  func(context.Context) bool { return true },
		ReadLiveness: func(context.Context, []ranges.NodeID) (membership.Liveness, error) { return f.live, nil },
		NextRangeID: func(context.Context) (ranges.ID, error) {
			defer f.lock()()
			f.lastID++
			return f.lastID, nil
		},
		Locate: func(context.Context, *api.LocateRequest) (*api.LocateResponse, error) {
			defer f.lock()()
			return &api.LocateResponse{Ranges: []*api.LocatedRange{{Range: f.published.Proto()}}}, nil
		},
	}
	if err := cfg.Limits.Settle(); err != nil {
		panic(err)
	}
	return cfg
}

func (f *fake) run(t *testing.T, cfg Config) {
	var running sync.WaitGroup
	running.Go(func() { Run(t.Context(), cfg) })
	t.Cleanup(running.Wait)
}

func (f *fake) Now() clock.Wall { return fakeClock{f.began}.Now().Wall }

func (f *fake) Status() stats.Status {
	defer f.lock()()
	return stats.Status{Vetted: true, Peers: f.peers, Counters: stats.Counters{Acquisitions: f.acquisitions}}
}

func (f *fake) Descriptors(space api.Space) iter.Seq2[*ranges.Descriptor, ranges.NodeID] {
	return func(yield func(*ranges.Descriptor, ranges.NodeID) bool) {
		defer f.lock()()
		for _, desc := range slices.SortedFunc(maps.Values(f.descs), func(a, b *ranges.Descriptor) int { return slices.Compare(a.Span.Start, b.Span.Start) }) {
			if desc.Space == space && !yield(desc, 1) {
				return
			}
		}
	}
}

func (f *fake) report(id ranges.ID) stats.Report {
	if f.followed[id] {
		return stats.Report{Desc: f.descs[id], LeaderFor: time.Since(f.began)}
	}
	r := heldAs(f.descs[id], func(node ranges.NodeID) bool { return !f.slow[node] })
	if r.Unmeasured = f.guessed[id]; !r.Unmeasured {
		r.Size, _ = f.Estimate(r.Desc)
	}
	return r
}

// fakeStore gives the store's Measure a name apart from the engine's.
type fakeStore struct{ *fake }

func (f fakeStore) Measure(id ranges.ID, done func(int64, error)) {
	defer f.lock()()
	f.attempts[id]++
	delete(f.guessed, id)
	done(f.Estimate(f.descs[id]))
}

func (f *fake) Survey(done func([]stats.Report)) {
	defer f.lock()()
	var reports []stats.Report
	for _, id := range slices.Sorted(maps.Keys(f.descs)) {
		reports = append(reports, f.report(id))
	}
	done(reports)
}

func (f *fake) Report(id ranges.ID, done func(stats.Report, bool)) {
	defer f.lock()()
	done(f.report(id), true)
}

func (f *fake) Reconfigure(id ranges.ID, generation uint64, step ranges.Step, done func(error)) {
	defer f.lock()()
	f.attempts[id]++
	next, err := f.descs[id].After(step)
	if f.refused[id] || generation != f.descs[id].Generation {
		err = ranges.ErrBadChange
	} else if err == nil {
		f.descs[id] = next
	}
	done(err)
}

func (f *fake) SplitProvisionally(id ranges.ID, key []byte, right ranges.ID, done func(error)) {
	defer f.lock()()
	l, r, err := f.descs[id].Split(key, right)
	if err == nil {
		f.descs[id], f.descs[right] = l, r
	}
	done(err)
}

func (f *fake) Forget(proofs ...*ranges.Descriptor) {
	defer f.lock()()
	for _, proof := range proofs {
		delete(f.descs, proof.ID)
	}
}

func (f *fake) Leftovers(done func(stats.Leftovers)) { done(stats.Leftovers{}) }

func (f *fake) Estimate(desc *ranges.Descriptor) (int64, error) {
	if f.huge != nil && !desc.System() && desc.Span.Contains(f.huge) {
		return 1 << 30, nil
	}
	return 0, nil
}

func (f *fake) Measure(desc *ranges.Descriptor) (int64, []byte, error) {
	defer f.lock()()
	size, err := f.Estimate(desc)
	if size > 0 {
		f.measured++
	}
	return size, nil, err
}

func (f *fake) Compact(_ context.Context, desc *ranges.Descriptor) error {
	defer f.lock()()
	f.compacted = append(f.compacted, desc.Span.String())
	return nil
}

func (f *fake) Read(*api.Request, *ranges.Descriptor) (*api.Response, error) {
	return &api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Key: f.huge}}}}}}, nil
}

func TestRepairsGoOnWithoutTheLivenessRangeAndPastAStuckRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		leaving(4)(f.world)
		for range 100 {
			f.acquire("1 4 2 5 3")
		}
		f.refused[50] = true
		cfg := f.config()
		cfg.ReadLiveness = func(context.Context, []ranges.NodeID) (membership.Liveness, error) {
			return membership.Liveness{}, errors.New("down")
		}
		f.run(t, cfg)
		time.Sleep(time.Second)
		for id := ranges.ID(1); id <= 100; id++ {
			if got := f.nodes(id); id != 50 && got != "[1 2 5 3 7]" {
				t.Fatalf("range %d is on %s", id, got)
			}
		}
		time.Sleep(time.Minute)
		defer f.lock()()
		// After 0, 1, 3, 7, 15 and 31 s.
		if f.attempts[50] != 6 || f.attempts[1] != 3 {
			t.Errorf("the stuck range had %d attempts, and another %d", f.attempts[50], f.attempts[1])
		}
	})
}

func TestSlowLearnersAreBoundedAndHoldUpNothingUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		leaving(4)(f.world)
		f.slow[7] = true
		for range 100 {
			f.acquire("1 4 2 5 3")
		}
		f.run(t, f.config())
		time.Sleep(time.Minute + time.Millisecond)
		inherited := f.acquire("1 7 2- 5 3 8+")
		time.Sleep(glanceEvery)
		if got := f.nodes(inherited); got != "[1 7 5 3 8]" {
			t.Errorf("a joint configuration is still %s", got)
		}
		defer f.lock()()
		if started := len(f.attempts) - 1; started != laneLimits[repairing].places {
			t.Errorf("%d learners wait for a snapshot", started)
		}
	})
}

func TestABusyNodeMovesFewerReplicasAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		leaving(4)(f.world)
		f.slow[7] = true
		for range 100 {
			f.acquire("1 4 2 5 3")
		}
		cfg := f.config()
		cfg.Places = func(int) int { return 2 }
		f.run(t, cfg)
		time.Sleep(time.Minute)
		defer f.lock()()
		if len(f.attempts) != 2 {
			t.Errorf("%d learners wait for a snapshot", len(f.attempts))
		}
	})
}

func TestRangesNearestToLosingTheirMajorityGoFirst(t *testing.T) {
	w := newWorld(9)
	dead(4)(w)
	d := newDriver(newFake(w).config())
	d.cluster = w.cluster()
	system := held(3, "1 4? 2 5 3")
	system.Desc.Space = api.Space_SPACE_SYSTEM
	d.survey([]stats.Report{held(1, "1 4? 2 5 3"), held(2, "1 4? 2 5? 3"), system}, 1)
	var order []ranges.ID
	for _, c := range slices.Concat(d.queues[urgent], d.queues[repairing]) {
		order = append(order, c.report.Desc.ID)
	}
	if !slices.Equal(order, []ranges.ID{3, 2, 1}) {
		t.Errorf("got %v", order)
	}
}

func TestHugeGroupIsSetApartAndThenLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		f.acquire("1 4 2 5 3")
		f.huge = []byte("00001{big}/key")
		f.run(t, f.config())
		time.Sleep(time.Hour)
		defer f.lock()()
		if got := f.descs[2].Span.String(); len(f.descs) != 3 || got != `["00001{big}", "00001{big~")` || f.measured != 2 {
			t.Errorf("the group is in %s, of %d ranges, after %d measurements", got, len(f.descs), f.measured)
		}
	})
}

func TestOnlyGuessedSizesAreMeasuredAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		known, guessed := f.acquire("1 4 2 5 3"), f.acquire("1 4 2 5 3")
		f.guessed[guessed], f.huge = true, []byte("00002{big}/key")
		f.run(t, f.config())
		time.Sleep(time.Hour)
		defer f.lock()()
		if f.attempts[known] != 0 || f.attempts[guessed] != 1 || len(f.descs) != 4 {
			t.Errorf("the measurements were %v, and left %d ranges", f.attempts, len(f.descs))
		}
	})
}

func TestForsakenReplicaGoesOnlyOnProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		id := f.acquire("4 7 2 5 3 1L")
		f.followed[id], f.published = true, f.descs[id]
		f.run(t, f.config())
		time.Sleep(time.Minute)
		unlock := f.lock()
		if f.descs[id] == nil {
			t.Error("a replica that the directory lists was forgotten")
		}
		f.published, _ = f.published.After(ranges.Step{Kind: ranges.RemoveLearner, Node: 1})
		unlock()
		time.Sleep(time.Minute)
		defer f.lock()()
		if f.descs[id] != nil {
			t.Error("a removed replica is still there")
		}
	})
}

func TestRemovedReplicasSpaceIsCompactedABoundedNumberOfTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(newWorld(9))
		for range 3 {
			f.acquire("1 4 2 5 3")
		}
		f.huge = []byte("00002{big}")
		go reclaim(t.Context(), f.config())
		time.Sleep(time.Minute)
		f.Forget(&ranges.Descriptor{ID: 2})
		time.Sleep(time.Hour)
		defer f.lock()()
		if want := slices.Repeat([]string{`["00002", "00003")`}, reclaimPasses); !slices.Equal(f.compacted, want) {
			t.Errorf("compacted %v", f.compacted)
		}
	})
}

// BenchmarkIdleSurvey is the allocator's own part of a survey, on one of 90 nodes.
func BenchmarkIdleSurvey(b *testing.B) {
	for _, nodes := range []int{30, 90, 300, 999} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) { surveyIdly(b, newWorld(nodes)) })
	}
}

func surveyIdly(b *testing.B, w *world) {
	for id := range w.live.Heartbeats {
		room(id, 1<<40)(w)
	}
	f := newFake(w)
	d, dealer := newDriver(f.config()), w.cluster().topology.NewDealer()
	var reports []stats.Report
	for id := ranges.ID(1); len(reports) < 6667; id++ {
		desc := held(id, "").Desc
		desc.Replicas = dealer.Deal([]string{"east"})
		if _, here := desc.On(1); here {
			r := heldAs(desc, func(ranges.NodeID) bool { return true })
			r.Serving, r.Size = len(reports)%5 == 0, DefaultRangeBytes/2
			reports = append(reports, r)
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		d.cluster = w.cluster()
		d.cluster.limits = placement.Weight{Bytes: DefaultRangeBytes, Load: DefaultSplitLoad}
		if d.survey(reports, 1) {
			b.Fatal("the node is not idle")
		}
	}
}
