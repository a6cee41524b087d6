package directory

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	maxAsking = 128
	// Nodes are asked in waves that double, each once the last has answered or has
	// had waveEvery.
	firstWave = 8
	waveEvery = 100 * time.Millisecond
	// A search asks at most maxAsked nodes, and the unlikely ones stay the same for sampleLasts. If searches
	// went further whenever replicas were slow, every node would connect to every other, and make them slower.
	maxAsked, sampleLasts = 32, time.Minute
	// askFor bounds how long a silent node keeps one of the maxAsking places.
	askFor = 500 * time.Millisecond
)

// fromReplicas answers without the directory, or returns nil. A cached descriptor
// alone is the last resort: a caller that found it stale would only get it again.
func (d *Directory) fromReplicas(ctx context.Context, req *api.LocateRequest) *api.LocateResponse {
	local := d.local(api.Space_SPACE_USER)
	var first located
	if local(start(req)).desc == nil {
		if first = d.askAround(ctx, start(req)); first.desc != nil {
			d.cache.add(first.desc)
		}
	}
	asked := func(at position) located {
		if first.desc != nil && at.in(first.desc.Span) {
			return first
		}
		return located{}
	}
	if found := walk(req, local, asked, d.cache.find); len(found) > 0 {
		return d.answer(found)
	}
	return nil
}

// askAround returns the first answer from a node with a replica of the range.
func (d *Directory) askAround(ctx context.Context, at position) located {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := d.likeliestFirst(at)
	answers := make(chan located, len(nodes))
	nextWave := time.NewTicker(waveEvery)
	defer nextWave.Stop()
	for wave, waiting := firstWave, 0; len(nodes) > 0 || waiting > 0; wave *= 2 {
		n := min(wave, len(nodes))
		for _, node := range nodes[:n] {
			go func() { answers <- d.ask(ctx, node, at) }()
		}
		nodes, waiting = nodes[n:], waiting+n
		nextWave.Reset(waveEvery)
		for due := false; waiting > 0 && !due; {
			select {
			case l := <-answers:
				waiting--
				if l.desc != nil {
					return l
				}
			case <-nextWave.C:
				due = true
			case <-ctx.Done():
				return located{}
			}
		}
	}
	return located{}
}

// ask treats a failure as "no replica here", since the other nodes are asked anyway.
func (d *Directory) ask(ctx context.Context, node ranges.NodeID, at position) located {
	if d.asking.Acquire(ctx, 1) != nil {
		return located{}
	}
	defer d.asking.Release(1)
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	resp, err := d.cfg.Ask(ctx, node, &api.LocateRequest{Key: at.key, Before: at.before, Limit: 1})
	if err != nil || len(resp.GetRanges()) == 0 {
		return located{}
	}
	d.cfg.Members.Learn(nil, resp.GetNodes())
	return located{ranges.FromProto(resp.Ranges[0].GetRange()), ranges.NodeID(resp.Ranges[0].GetHolder())}
}

// likeliestFirst returns the nodes to ask: those that the mirror or the cache points to, then the
// key's home region, which has two of the five replicas, then the rest.
func (d *Directory) likeliestFirst(at position) []ranges.NodeID {
	view, near := d.cfg.Members.View(), d.cache.around(at)
	preferred := view.Rules.Table.Preferred(&ranges.Descriptor{Span: keys.GroupSpan(at.key)})
	rank, mirrored := map[ranges.NodeID]int{}, d.mirroredVoters(at.key)
	var nodes []ranges.NodeID
	for _, node := range view.Nodes {
		if node.ID == d.cfg.Node || node.Gone() {
			continue
		}
		nodes = append(nodes, node.ID)
		switch {
		case mirrored.Has(node.ID):
			rank[node.ID] = -3
		case slices.ContainsFunc(near, func(desc *ranges.Descriptor) bool { _, on := desc.On(node.ID); return on }):
			rank[node.ID] = -2
		case len(preferred) > 0 && node.Region == preferred[0]:
			rank[node.ID] = -1
		}
	}
	dice := rand.New(rand.NewPCG(uint64(d.cfg.Node), uint64(d.cfg.Clock.Now().Mono)/uint64(sampleLasts)))
	dice.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b ranges.NodeID) int { return cmp.Compare(rank[a], rank[b]) })
	return nodes[:min(len(nodes), maxAsked)]
}
