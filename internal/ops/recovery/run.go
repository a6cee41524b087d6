package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/cluster/system"
)

const (
	// lookEvery spaces the censuses of a recovery that is waiting for the cluster.
	lookEvery = 250 * time.Millisecond
	// perCall bounds the ranges in one call, so that its message stays small.
	perCall = 512
)

// Run carries out the plan, and returns once every rebuilt range has a holder. It gives up
// when it has got no further for as long as patience. It tells report what it is doing, and adds
// to the plan any range that turns out to need rebuilding too.
func Run(ctx context.Context, plan *Plan, opts Options, patience time.Duration, report func(doing string)) error {
	if err := plan.Refusal(); err != nil {
		return err
	}
	opts.announce(plan)
	// Nodes change their IDs as they rejoin, and the first addresses may be of lost ones.
	for _, h := range plan.Hosts {
		opts.Addrs = append(slices.Clip(opts.Addrs), h.Addr)
	}
	confirmed, waiting := plan, waiters{}
	waiting.add(plan)
	// A node that keeps exiting, as on a full disk, takes the count of ranges left back and forth. That is no progress.
	counts, deadline := map[int]bool{len(plan.Ranges): true}, time.Now().Add(patience)
	for err := (&round{plan, opts}).run(ctx); err != nil; {
		if report(err.Error()); !system.Pause(ctx, lookEvery) || time.Now().After(deadline) {
			return fmt.Errorf("the recovery is not finished, and is safe to repeat: %w", err)
		}
		if plan, err = Look(ctx, opts); err != nil {
			continue
		}
		if err = waiting.allIn(plan); err != nil {
			continue
		}
		if plan.Refusal() == nil && plan.fallsBehind(confirmed) {
			return errors.New("a copy that the plan was to use has gone, and its keys have been left as they are: look at the new plan, and confirm it")
		}
		if plan.Refusal() == nil && plan.harmsMoreThan(confirmed) {
			return errors.New("more damage has come to light, and those keys have been left as they are: look at the new plan, and confirm it")
		}
		if plan.Refusal() == nil {
			confirmed.include(plan)
			opts.announce(confirmed)
		}
		began := time.Now()
		err = (&round{plan, opts}).run(ctx)
		if left := len(plan.Ranges) + len(plan.Choices) + plan.starting; !counts[left] {
			counts[left], deadline = true, time.Now().Add(patience)
		} else if errors.Is(err, errRebuilding) && time.Since(began) > patience {
			deadline = time.Now().Add(patience) // Copying large ranges takes as long as it takes.
		}
	}
	return nil
}

func (o Options) announce(p *Plan) {
	if o.Announce != nil {
		o.Announce(p)
	}
}

// harmed returns the keys that damage would drop, or take back to an older copy.
func (r *Rebuild) harmed() []keys.Span {
	if r.Older {
		return append(slices.Clip(r.Damaged), r.Desc.Span)
	}
	return r.Damaged
}

// harmsMoreThan reports whether damage would cost keys that an earlier plan did not list.
func (p *Plan) harmsMoreThan(earlier *Plan) bool {
	listed := func(space api.Space, span keys.Span, harm func(*Rebuild) []keys.Span) bool {
		return slices.ContainsFunc(earlier.Ranges, func(was *Rebuild) bool {
			return was.Desc.Space == space && slices.ContainsFunc(harm(was), func(s keys.Span) bool { return s.Covers(span) })
		})
	}
	return slices.ContainsFunc(p.Ranges, func(r *Rebuild) bool {
		return r.Older && !listed(r.Desc.Space, r.Desc.Span, (*Rebuild).harmed) || slices.ContainsFunc(r.Damaged, func(span keys.Span) bool {
			return !listed(r.Desc.Space, span, func(was *Rebuild) []keys.Span { return was.Damaged })
		})
	})
}

// Look takes a census and plans from it. It changes nothing.
func Look(ctx context.Context, opts Options) (*Plan, error) {
	census, err := TakeCensus(ctx, opts)
	if err != nil {
		return nil, err
	}
	return NewPlan(census, opts)
}

// Begun reports whether an earlier run may have left work to finish: it has barred one of
// the lost nodes or, if there are none, rebuilt a range.
func (p *Plan) Begun() bool {
	if len(p.Lost) == 0 {
		return slices.ContainsFunc(p.healthy, wasRebuilt)
	}
	return slices.ContainsFunc(p.Lost, p.barred)
}

var errRebuilding = errors.New("rebuilding")

// round takes the next step that one plan allows.
type round struct {
	*Plan
	opts Options
}

// run returns nil if the recovery is finished. Any other result says what it is waiting for.
func (r *round) run(ctx context.Context) error {
	if err := r.Refusal(); err != nil {
		return err
	}
	// Until every node refuses the lost ones, a survivor's log could still grow, and the
	// copy that was chosen would not be the newest.
	lost := r.lost()
	unbarred := slices.ContainsFunc(r.members(), func(h *Host) bool {
		return slices.ContainsFunc(lost, func(id uint32) bool { return !slices.Contains(h.GetBarred(), id) })
	})
	if err := r.bar(ctx); err != nil {
		return err
	} else if unbarred {
		return errors.New("barring the lost nodes")
	}
	if waiting := len(r.Hosts) - len(r.members()); waiting > 0 && len(r.Ranges) > 0 && hasLiveness(r.Ranges[0].Desc) {
		return errors.Join(fmt.Errorf("giving new IDs to the %d nodes that wait for one", waiting), r.enlist(ctx))
	}
	if slices.ContainsFunc(r.Ranges, func(next *Rebuild) bool { return len(next.Patches) > 0 }) {
		return r.patch(ctx)
	}
	if len(r.Ranges) > 0 {
		return r.rebuild(ctx)
	}
	if len(r.Choices) > 0 {
		return r.chooseOne(ctx)
	}
	if r.starting > 0 {
		return fmt.Errorf("waiting for holders, which %d of the rebuilt ranges lack%s", r.starting, r.shortOfRoom())
	}
	return r.settle(ctx)
}

// shortOfRoom is a sentence about the nodes whose disks may be what holds the recovery up, if there are any.
func (r *round) shortOfRoom() string {
	var full []string
	for _, h := range r.Hosts {
		if h.GetDiskFull() {
			full = append(full, fmt.Sprintf("node %d at %s", h.Node(), h.Addr))
		}
	}
	if len(full) == 0 {
		return ""
	}
	return ". If this lasts, make room on the nearly full disk of " + strings.Join(full, ", and of ")
}

func hasLiveness(desc *ranges.Descriptor) bool {
	return desc.System() && desc.Span.Contains([]byte(system.Liveness))
}

// call names the node in any error.
func (r *round) call(h *Host, use func(api.RecoveryClient) error) error {
	node, err := r.opts.Dial(h.Addr)
	if err == nil {
		err = use(node)
	}
	if err != nil {
		return fmt.Errorf("the node at %s: %s", h.Addr, status.Convert(err).Message())
	}
	return nil
}

// callMembers calls all the members at once.
func (r *round) callMembers(use func(*Host, api.RecoveryClient) error) error {
	var calls errgroup.Group
	calls.SetLimit(maxCalling)
	for _, h := range r.members() {
		calls.Go(func() error { return r.call(h, func(node api.RecoveryClient) error { return use(h, node) }) })
	}
	return calls.Wait()
}

// lost includes the nodes that earlier recoveries barred, of which newer nodes know nothing.
func (r *round) lost() (ids []uint32) {
	for _, node := range r.View.Nodes {
		if slices.Contains(r.Lost, node.ID) || r.barred(node.ID) && r.host(node.ID) == nil {
			ids = append(ids, uint32(node.ID))
		}
	}
	return ids
}

func (r *round) bar(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.opts.Timeout)
	defer cancel()
	req := &api.BarRequest{ClusterId: r.View.Cluster, Lost: r.lost(), View: r.View.Encode()}
	return r.callMembers(func(_ *Host, node api.RecoveryClient) error {
		_, err := node.Bar(ctx, req)
		return err
	})
}

// enlist goes from one host to the next, so that each takes an ID that the others have not.
// The order is fixed, so that of two runs at once, one stops at the first host that the other has reached.
func (r *round) enlist(ctx context.Context) error {
	req := &api.EnlistRequest{ClusterId: r.View.Cluster, View: r.View.Encode()}
	waiting := slices.Clone(r.Hosts[:len(r.Hosts)-len(r.members())])
	slices.SortFunc(waiting, func(a, b *Host) int { return cmp.Compare(a.Addr, b.Addr) })
	for _, h := range waiting {
		err := r.call(h, func(node api.RecoveryClient) error {
			ctx, cancel := context.WithTimeout(ctx, r.opts.Timeout)
			defer cancel()
			resp, err := node.Enlist(ctx, req)
			req.View = resp.GetView()
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// rebuild starts each range whose source is ready. All the sources apply their logs before
// any range starts, because a new range's first snapshot replaces the stale replicas that it
// overlaps, and one of those may be the source of the keys next door.
func (r *round) rebuild(ctx context.Context) error {
	work, postponed := map[ranges.NodeID][]*api.RebuiltRange{}, ""
	for _, next := range r.Ranges {
		switch {
		case len(next.Desc.Replicas) == 0:
			postponed = fmt.Sprintf(", and waiting for the source of range %d to rejoin", next.Desc.ID)
		case next.CatchingUp:
			postponed = fmt.Sprintf(", and waiting for node %d to catch up with a split of range %d", next.Source.Host.Node(), next.Source.GetApplied().GetId())
		default:
			rebuilt := &api.RebuiltRange{Range: next.Desc.Proto(), Term: r.outset.term, Revision: r.outset.revision}
			if r.outset.books != nil && !next.Desc.System() {
				rebuilt.Books = r.outset.books.Terms()
			}
			if next.Source != nil {
				rebuilt.Source = next.Source.RangeCopy
			}
			var err error
			if rebuilt.Parts, err = r.gatherParts(ctx, next); err != nil {
				return err
			}
			on := next.Desc.Replicas[0].Node
			work[on] = append(work[on], rebuilt)
		}
	}
	view := r.View.Encode()
	for _, prepare := range []bool{true, false} {
		err := r.callMembers(func(h *Host, node api.RecoveryClient) error {
			together := perCall
			if slices.ContainsFunc(work[h.Node()], func(b *api.RebuiltRange) bool { return len(b.Parts) > 0 }) {
				together = 1 // Records can be large.
			}
			for some := range slices.Chunk(work[h.Node()], together) {
				req := &api.RebuildRequest{ClusterId: r.View.Cluster, Ranges: some, View: view, LastRangeId: uint64(r.lastRange), Prepare: prepare}
				if _, err := node.Rebuild(ctx, req); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w ranges, of which %d are left%s", errRebuilding, len(r.Ranges), postponed)
}

// settle has the lost nodes' other replicas replaced at once, and corrects the directory.
// If that was rebuilt itself, any of its entries may be stale or missing.
func (r *round) settle(ctx context.Context) error {
	everything := slices.ContainsFunc(r.healthy, func(d *ranges.Descriptor) bool { return d.System() && wasRebuilt(d) })
	var descs []*api.Range
	for _, d := range r.healthy {
		if !d.System() && (everything || wasRebuilt(d)) {
			descs = append(descs, d.Proto())
		}
	}
	requests := []*api.SettleRequest{{ClusterId: r.View.Cluster, Lost: r.lost()}}
	for some := range slices.Chunk(descs, perCall) {
		requests = append(requests, &api.SettleRequest{ClusterId: r.View.Cluster, Ranges: some})
	}
	return r.call(r.members()[0], func(node api.RecoveryClient) error {
		for _, req := range requests {
			ctx, cancel := context.WithTimeout(ctx, r.opts.Timeout)
			_, err := node.Settle(ctx, req)
			if cancel(); err != nil {
				return err
			}
		}
		return nil
	})
}
