package scrub

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// comparingAtOnce, on each holder, hides the round trips of small ranges.
	comparingAtOnce = 4
	// roundPause gives a repair, or a lease on the move, time to finish.
	roundPause = 500 * time.Millisecond
	// checkTimeout bounds one call's tables, which several operators may be queueing for.
	checkTimeout = time.Minute
)

// Options say what Run scrubs.
type Options struct {
	// Nodes are all that have replicas, by ID.
	Nodes map[uint32]api.ScrubClient
	// Refresh, if set, returns them as they are now. One that has joined since may hold leases.
	Refresh func() (map[uint32]api.ScrubClient, error)
	// Range is zero for all.
	Range uint64
	// Timeout is how long a node may take to list what it has. MaxWait is how long Run goes on
	// while nothing more is found sound.
	Timeout, MaxWait time.Duration
}

// Progress may be read while Run works.
type Progress struct {
	Bytes, TotalBytes, Ranges, TotalRanges atomic.Int64
}

// Report is what Run found.
type Report struct {
	// Bytes counts the tables that were checked, on all nodes.
	Bytes int64 `json:"bytes"`
	// Ranges counts those whose replicas all agreed in the end.
	Ranges int `json:"ranges"`
	// Nodes lists those that had bad blocks, or could not be checked.
	Nodes []NodeFinding `json:"nodes"`
	// Findings lists the ranges whose replicas differed, or could not be compared.
	Findings []RangeFinding `json:"findings"`
	// MissingSpans counts the spans of keys that have no replica. No node lists those, so it is for the caller to set.
	MissingSpans uint64 `json:"missing_spans,omitempty"`
}

// NodeFinding is what came of checking one node's tables.
type NodeFinding struct {
	Node      uint32 `json:"node"`
	BadBlocks uint32 `json:"bad_blocks"`
	// Problem says why not all were checked.
	Problem string `json:"problem,omitempty"`
}

// RangeFinding is what came of comparing one range.
type RangeFinding struct {
	Range uint64 `json:"range"`
	// Differed has the nodes whose replicas differed from the others at any time.
	Differed []uint32 `json:"differed,omitempty"`
	// Problem says why the range is not known to be sound now. Without one it has been repaired.
	Problem string `json:"problem,omitempty"`
}

// Sound reports whether everything was checked, and all damage has been repaired.
func (r *Report) Sound() bool {
	return r.MissingSpans == 0 && !slices.ContainsFunc(r.Nodes, func(n NodeFinding) bool { return n.Problem != "" }) &&
		!slices.ContainsFunc(r.Findings, func(f RangeFinding) bool { return f.Problem != "" })
}

// run is one call of Run.
type run struct {
	Options
	progress *Progress

	mu sync.Mutex
	// findings has every range that is known. Those that are not in settled have a Problem.
	findings map[uint64]*RangeFinding
	settled  map[uint64]bool
	// original has the ranges that were known before any was compared. Only those count as
	// progress, or a cluster that keeps splitting would never let MaxWait run out.
	original map[uint64]*RangeFinding
	// away has the nodes that did not answer for as long as MaxWait.
	away       map[uint32]bool
	progressed time.Time
}

// Run has every node check its tables, and then compares each range until its replicas
// agree, which waits for any repair. It fails only if ctx ends, or no node has the range.
func Run(ctx context.Context, opts Options, progress *Progress) (*Report, error) {
	r := &run{Options: opts, progress: progress, findings: map[uint64]*RangeFinding{}, settled: map[uint64]bool{}, away: map[uint32]bool{}}
	report := &Report{Nodes: []NodeFinding{}, Findings: []RangeFinding{}}
	r.atEachNode(func(node uint32) {
		found := NodeFinding{Node: node}
		err := r.checkTables(ctx, &found)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err != nil {
			found.Problem, r.away[node] = status.Convert(err).Message(), true
		}
		if err != nil || found.BadBlocks > 0 {
			report.Nodes = append(report.Nodes, found)
		}
	})
	if len(r.findings) == 0 && len(r.away) == 0 && ctx.Err() == nil {
		return nil, fmt.Errorf("no node has a replica of range %d: 'leasekeeper range list' shows the ranges", opts.Range)
	}
	for r.original, r.progressed = maps.Clone(r.findings), time.Now(); ; r.addNewNodes() {
		r.atEachNode(func(node uint32) { r.compareHeld(ctx, node) })
		if len(r.settled) == len(r.findings) || time.Since(r.progressed) > opts.MaxWait || !system.Pause(ctx, roundPause) {
			break
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.findings)) {
		f := r.findings[id]
		if f.Problem == "" {
			report.Ranges++
		}
		if f.Problem != "" || len(f.Differed) > 0 {
			report.Findings = append(report.Findings, *f)
		}
	}
	slices.SortFunc(report.Nodes, func(a, b NodeFinding) int { return cmp.Compare(a.Node, b.Node) })
	report.Bytes = progress.Bytes.Load()
	return report, ctx.Err()
}

// addNewNodes leaves their tables unchecked, since those were written while the scrub ran.
func (r *run) addNewNodes() {
	if r.Refresh == nil {
		return
	}
	if now, err := r.Refresh(); err == nil { // Otherwise the next round asks again.
		r.Nodes = now
	}
}

func (r *run) atEachNode(do func(node uint32)) {
	var all sync.WaitGroup
	away := maps.Clone(r.away)
	for node := range r.Nodes {
		if !away[node] {
			all.Go(func() { do(node) })
		}
	}
	all.Wait()
}

// inventory also takes note of ranges that are new, as after a split.
func (r *run) inventory(ctx context.Context, node uint32) (*api.InventoryResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	has, err := r.Nodes[node].Inventory(ctx, &api.InventoryRequest{RangeId: r.Range})
	if err != nil {
		return nil, err
	}
	if has.NodeId != node {
		return nil, fmt.Errorf("its address is now that of node %d", has.NodeId)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range has.Replicas {
		if r.findings[id] == nil {
			r.findings[id] = &RangeFinding{Range: id, Problem: "no node holds its lease"}
		}
	}
	r.progress.TotalRanges.Store(int64(len(r.findings)))
	return has, nil
}

// persist repeats a call until it succeeds or MaxWait has passed. A node may be restarting.
func persist[T any](ctx context.Context, r *run, call func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		result, err := call()
		if err == nil || time.Since(began) > r.MaxWait || !system.Pause(ctx, roundPause) {
			return result, err
		}
	}
}

func (r *run) checkTables(ctx context.Context, found *NodeFinding) error {
	has, err := persist(ctx, r, func() (*api.InventoryResponse, error) { return r.inventory(ctx, found.Node) })
	if err != nil {
		return err
	}
	r.progress.TotalBytes.Add(has.TableBytes)
	left := has.TableBytes
	for req := (&api.CheckTablesRequest{RangeId: r.Range, Last: has.LastTable}); req.After < req.Last; {
		resp, err := persist(ctx, r, func() (*api.CheckTablesResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, checkTimeout)
			defer cancel()
			return r.Nodes[found.Node].CheckTables(ctx, req)
		})
		if err != nil {
			return err
		}
		req.After, found.BadBlocks, left = resp.Through, found.BadBlocks+resp.BadBlocks, left-resp.Bytes
		r.progress.Bytes.Add(resp.Bytes)
	}
	r.progress.TotalBytes.Add(-left) // Compactions have read and replaced the rest.
	return nil
}

// compareHeld tries once each unsettled range that the node holds.
func (r *run) compareHeld(ctx context.Context, node uint32) {
	has, _ := r.inventory(ctx, node) // If it is down, its leases move to others.
	var comparing errgroup.Group
	comparing.SetLimit(comparingAtOnce)
	for _, id := range has.GetHeld() {
		r.mu.Lock()
		due := r.findings[id] != nil && !r.settled[id]
		r.mu.Unlock()
		if due && ctx.Err() == nil {
			comparing.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, compareTimeout+r.Timeout)
				defer cancel()
				outcome, err := r.Nodes[node].CompareRange(ctx, &api.CompareRangeRequest{RangeId: id})
				r.note(id, outcome, err)
				return nil
			})
		}
	}
	_ = comparing.Wait() // Failures are in the findings.
}

func (r *run) note(id uint64, c *api.CompareRangeResponse, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.findings[id]
	if err != nil {
		f.Problem = status.Convert(err).Message()
		return
	}
	f.Differed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Differed, c.Differing))))
	final := false
	switch {
	case len(c.Differing) > 0 && !c.Outvoted:
		f.Problem = fmt.Sprintf("nodes %v differ from nodes %v, and no three voters agree", c.Differing, c.Agreed)
	case len(c.Differing) > 0:
		f.Problem = fmt.Sprintf("nodes %v have yet to be refilled", c.Differing)
	case len(c.Unchecked) > 0:
		f.Problem = fmt.Sprintf("nodes %v gave no checksum: they are away, behind or damaged", c.Unchecked)
		final = !slices.ContainsFunc(c.Unchecked, func(node uint32) bool { return !r.away[node] })
	default:
		f.Problem, final = "", true
	}
	if final {
		if r.settled[id] = true; r.original[id] != nil {
			r.progressed = time.Now()
		}
		r.progress.Ranges.Store(int64(len(r.settled)))
	}
}
