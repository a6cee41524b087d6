package scrub

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/disk"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const rangeBytes = 64_000_000

// fakeNode stands for a node's engine and store. Its tests run on fake time.
type fakeNode struct {
	*Scrubber
	id ranges.NodeID
	fs vfs.FS

	mu             sync.Mutex
	tables         []state.Table
	replicas, held []*ranges.Descriptor
	bad            map[uint64]int
	outcome        func(ranges.ID) *api.CompareRangeResponse
	holder         *fakeNode
	skew           time.Duration
	down           bool
	// checked and compared count how often each table and range was.
	checked  map[uint64]int
	compared map[ranges.ID]int
}

func agree(ranges.ID) *api.CompareRangeResponse {
	return &api.CompareRangeResponse{Agreed: []uint32{1, 2, 3, 4, 5}}
}

// newFakeNode holds every fifth of its replicas, from the one that its ID names.
func newFakeNode(id ranges.NodeID, replicas int) *fakeNode {
	n := &fakeNode{id: id, fs: vfs.NewMem(), outcome: agree, checked: map[uint64]int{}, compared: map[ranges.ID]int{}}
	for i := 1; i <= replicas; i++ {
		desc := &ranges.Descriptor{ID: ranges.ID(i)}
		n.tables, n.replicas = append(n.tables, state.Table{Number: uint64(i), Bytes: rangeBytes}), append(n.replicas, desc)
		if i%5 == int(id)%5 {
			n.held = append(n.held, desc)
		}
	}
	n.restart()
	return n
}

func locked[T any](n *fakeNode, get func() T) T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return get()
}

func (n *fakeNode) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *fakeNode) restart() {
	n.Scrubber = New(Config{
		Node: n.id, Engine: fakeEngine{n}, FS: n.fs, Path: "scrub", Logger: slog.New(slog.DiscardHandler),
		Replicas: func() []*ranges.Descriptor {
			return locked(n, func() []*ranges.Descriptor { return slices.Clone(n.replicas) })
		},
		Held: func() []*ranges.Descriptor {
			return locked(n, func() []*ranges.Descriptor { return slices.Clone(n.held) })
		},
		Now: func() clock.Wall {
			return locked(n, func() clock.Wall { return clock.Wall(time.Now().Add(n.skew).UnixNano()) })
		},
		Compare: func(_ context.Context, id ranges.ID) (*api.CompareRangeResponse, error) {
			return locked(n, func() *api.CompareRangeResponse { n.compared[id]++; return n.outcome(id) }), nil
		},
		CompareAtHolder: func(ctx context.Context, desc *ranges.Descriptor) (*api.CompareRangeResponse, error) {
			if holder := locked(n, func() *fakeNode { return n.holder }); holder != nil {
				return holder.CompareRange(ctx, &api.CompareRangeRequest{RangeId: uint64(desc.ID)})
			}
			return nil, errors.New("no holder")
		},
	})
}

func (n *fakeNode) runFor(d time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	n.Run(ctx)
}

type fakeEngine struct{ *fakeNode }

func (e fakeEngine) Tables(of *ranges.Descriptor) ([]state.Table, error) {
	if of != nil {
		return e.tables[of.ID-1 : of.ID], nil
	}
	return e.tables, nil
}

func (e fakeEngine) CheckTable(number uint64, pace func(int) error) (bad int, err error) {
	if err = pace(rangeBytes); err == nil {
		e.change(func() { e.checked[number]++; bad = e.bad[number] })
	}
	return bad, err
}

func (fakeEngine) CheckManifest(context.Context) (bool, error) { return false, nil }
func (fakeEngine) BadBlocks() uint64                           { return 0 }
func (fakeEngine) Estimate(*ranges.Descriptor) (int64, error)  { return rangeBytes, nil }

func TestFullNodeIsCoveredInADayThroughRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNode(1, 6667)
		for hour := range 24 {
			n.restart()
			n.runFor(time.Hour)
			if rate := n.Status().Bytes / 3600; rate > 6_000_000 || hour == 0 && rate < 5_500_000 {
				t.Fatalf("in hour %d it read %d bytes a second", hour, rate)
			}
			if done := n.Status().TablesDone; hour == 9 && (done < 0.45 || done > 0.5) {
				t.Errorf("after 10 hours it shows %.2f done", done)
			}
		}
		if len(n.checked) != len(n.tables) || len(n.compared) != len(n.held) {
			t.Errorf("it checked %d tables and compared %d ranges", len(n.checked), len(n.compared))
		}
		if status := n.Status(); status.TablesAge > 24*time.Hour || status.RangesAge > 22*time.Hour {
			t.Errorf("got %+v", status)
		}
	})
}

func TestSmallNodeIsCheckedHourlyWhateverItsClockOnceSaid(t *testing.T) {
	for name, mishap := range map[string]func(*fakeNode){
		"none":                 func(*fakeNode) {},
		"a clock a year ahead": func(n *fakeNode) { n.skew = 365 * 24 * time.Hour; n.runFor(20 * time.Minute); n.skew = 0 },
		"a file that is bad":   func(n *fakeNode) { _ = disk.WriteFile(n.fs, "scrub", []byte(`{"ranges": 7`)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNode(1, 5)
			mishap(n)
			clear(n.checked)
			clear(n.compared)
			n.restart()
			n.runFor(150 * time.Minute)
			if n.checked[5] != 3 || n.compared[1] != 3 {
				t.Errorf("after %s it checked %v and compared %v", name, n.checked, n.compared)
			}
		})
	}
}

func TestDivergenceIsShownUntilTheReplicasAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newFakeNode(1, 5), newFakeNode(2, 5)
		expect := func(when string, atFirst, atSecond int) {
			t.Helper()
			first.restart()
			first.runFor(2 * time.Minute)
			if first.Diverged() != atFirst || second.Diverged() != atSecond {
				t.Errorf("%s the nodes show %d and %d", when, first.Diverged(), second.Diverged())
			}
		}
		differ := func(ranges.ID) *api.CompareRangeResponse { return &api.CompareRangeResponse{Differing: []uint32{3}} }
		first.outcome, second.outcome = differ, differ
		expect("once found", 1, 0)
		first.outcome = func(ranges.ID) *api.CompareRangeResponse { return &api.CompareRangeResponse{Unchecked: []uint32{3}} }
		expect("while the odd one is away", 1, 0)
		second.held, first.held = first.held, nil
		expect("while no holder answers", 1, 0)
		first.holder = second
		expect("after the lease has moved", 0, 1)
		second.outcome = agree
		second.runFor(2 * recheckEvery)
		expect("after the repair", 0, 0)
	})
}

// fakeClient calls a node's service directly.
type fakeClient struct{ *fakeNode }

func call[Req, Resp any](ctx context.Context, n *fakeNode, method func(context.Context, *Req) (*Resp, error), req *Req) (*Resp, error) {
	if locked(n, func() bool { return n.down }) {
		return nil, errors.New("connection refused")
	}
	return method(ctx, req)
}

func (c fakeClient) Inventory(ctx context.Context, req *api.InventoryRequest, _ ...grpc.CallOption) (*api.InventoryResponse, error) {
	return call(ctx, c.fakeNode, c.Scrubber.Inventory, req)
}

func (c fakeClient) CheckTables(ctx context.Context, req *api.CheckTablesRequest, _ ...grpc.CallOption) (*api.CheckTablesResponse, error) {
	return call(ctx, c.fakeNode, c.Scrubber.CheckTables, req)
}

func (c fakeClient) CompareRange(ctx context.Context, req *api.CompareRangeRequest, _ ...grpc.CallOption) (*api.CompareRangeResponse, error) {
	return call(ctx, c.fakeNode, c.Scrubber.CompareRange, req)
}

func TestRun(t *testing.T) {
	// until gives range 6 the outcome c for the given time.
	until := func(d time.Duration, c *api.CompareRangeResponse) func([]*fakeNode) {
		return func(nodes []*fakeNode) {
			end := time.Now().Add(d)
			nodes[0].outcome = func(id ranges.ID) *api.CompareRangeResponse {
				if id == 6 && time.Now().Before(end) {
					return c
				}
				return agree(id)
			}
		}
	}
	for name, c := range map[string]struct {
		prepare func([]*fakeNode)
		only    uint64
		// The report should have this many ranges agree, these many findings, and this problem.
		ranges, findings int
		problem          string
	}{
		"all is sound": {prepare: func([]*fakeNode) {}, ranges: 10},
		"one range":    {prepare: until(time.Hour, &api.CompareRangeResponse{Differing: []uint32{3}}), only: 7, ranges: 1},
		"a bad block":  {prepare: func(nodes []*fakeNode) { nodes[2].bad = map[uint64]int{4: 2} }, ranges: 10, findings: 1},
		"a repair that finishes": {
			prepare: until(time.Minute, &api.CompareRangeResponse{Differing: []uint32{3}, Outvoted: true}), ranges: 10, findings: 1,
		},
		"a repair that does not": {
			prepare: until(time.Hour, &api.CompareRangeResponse{Unchecked: []uint32{3}}), ranges: 9, findings: 1, problem: "gave no checksum",
		},
		"no majority": {
			prepare: until(time.Hour, &api.CompareRangeResponse{Differing: []uint32{3, 4}}), ranges: 9, findings: 1, problem: "no three voters agree",
		},
		"a node that restarts": {prepare: func(nodes []*fakeNode) {
			nodes[4].down = true
			time.AfterFunc(30*time.Second, func() { nodes[4].change(func() { nodes[4].down = false }) })
		}, ranges: 10},
		"a holder that stays down": {prepare: func(nodes []*fakeNode) { nodes[4].down = true }, ranges: 8, findings: 3, problem: "no node holds its lease"},
	} {
		synctest.Test(t, func(t *testing.T) {
			opts := Options{Nodes: map[uint32]api.ScrubClient{}, Range: c.only, Timeout: time.Second, MaxWait: time.Minute}
			var nodes []*fakeNode
			for id := range uint32(5) {
				nodes = append(nodes, newFakeNode(ranges.NodeID(id+1), 10))
				opts.Nodes[id+1] = fakeClient{nodes[id]}
			}
			c.prepare(nodes)
			report, err := Run(t.Context(), opts, new(Progress))
			if err != nil {
				t.Fatal(err)
			}
			if report.Ranges != c.ranges || len(report.Nodes)+len(report.Findings) != c.findings || report.Sound() != (c.problem == "") ||
				c.problem != "" && !strings.Contains(report.Findings[0].Problem, c.problem) {
				t.Errorf("%s: got %+v", name, report)
			}
			if want := map[bool]int{true: 10, false: 1}[c.only == 0]; len(nodes[1].checked) != want {
				t.Errorf("%s: a node checked the tables %v", name, nodes[1].checked)
			}
			if opts.Range = 11; !nodes[4].down {
				if _, err := Run(t.Context(), opts, new(Progress)); err == nil {
					t.Errorf("%s: a range that does not exist was scrubbed", name)
				}
			}
		})
	}
}

// One holder is not among the nodes that the run starts with, and another keeps gaining ranges.
func TestRunEndsWhileNodesJoinAndRangesSplit(t *testing.T) {
	for _, refreshes := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			all, splitting := map[uint32]api.ScrubClient{}, newFakeNode(1, 10)
			all[1] = fakeClient{splitting}
			for id := uint32(2); id <= 5; id++ {
				all[id] = fakeClient{newFakeNode(ranges.NodeID(id), 10)}
			}
			opts := Options{Nodes: maps.Clone(all), Timeout: time.Second, MaxWait: time.Minute}
			if delete(opts.Nodes, 5); refreshes {
				opts.Refresh = func() (map[uint32]api.ScrubClient, error) { return all, nil }
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			go func() {
				for id := ranges.ID(11); system.Pause(ctx, 10*time.Second); id++ {
					desc := &ranges.Descriptor{ID: id}
					splitting.change(func() {
						splitting.replicas, splitting.held = append(splitting.replicas, desc), append(splitting.held, desc)
					})
				}
			}()
			if report, err := Run(ctx, opts, new(Progress)); err != nil || report.Sound() != refreshes {
				t.Errorf("refreshes %t: got %+v and %v", refreshes, report, err)
			}
		})
	}
}
