package directory

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	gossipEvery = 3 * time.Second
	gossipWait  = time.Second
)

// gossip keeps the system descriptors in the node's view current. They cannot be
// in the directory, which they are needed to find.
type gossip struct {
	cfg Config
}

// rounds returns what to repeat. A node's own replicas are always looked at, and its peers then hear of their news.
func (g gossip) rounds() func(context.Context) error {
	ask := g.cfg.Pace.Limit(g.ask)
	return func(ctx context.Context) error {
		var own []*ranges.Descriptor
		for desc := range g.cfg.Store.Descriptors(api.Space_SPACE_SYSTEM) {
			own = append(own, desc)
		}
		g.cfg.Members.Learn(own, nil)
		return ask(ctx)
	}
}

// ask asks a replica of a system range, which knows at first hand and keeps the
// number of connections small. If that one is silent, as after all have been
// replaced, it asks any other node.
func (g gossip) ask(ctx context.Context) error {
	view := g.cfg.Members.View()
	var keepers, everyone []ranges.NodeID
	for _, node := range view.Nodes {
		if node.ID == g.cfg.Node || node.Gone() {
			continue
		}
		everyone = append(everyone, node.ID)
		if slices.ContainsFunc(view.System, func(d *ranges.Descriptor) bool { _, on := d.On(node.ID); return on }) {
			keepers = append(keepers, node.ID)
		}
	}
	if g.askOne(ctx, keepers) == nil {
		return nil
	}
	return g.askOne(ctx, everyone)
}

func (g gossip) askOne(ctx context.Context, nodes []ranges.NodeID) error {
	if len(nodes) == 0 {
		return errors.New("no other node is known")
	}
	ctx, cancel := context.WithTimeout(ctx, gossipWait)
	defer cancel()
	resp, err := g.cfg.Ask(ctx, nodes[rand.N(len(nodes))], &api.LocateRequest{Space: api.Space_SPACE_SYSTEM, Limit: MaxPage})
	if err != nil {
		return err
	}
	descs := make([]*ranges.Descriptor, len(resp.GetRanges()))
	for i, r := range resp.GetRanges() {
		descs[i] = ranges.FromProto(r.GetRange())
	}
	g.cfg.Members.Learn(descs, resp.GetNodes())
	return nil
}
