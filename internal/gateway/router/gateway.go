package router

import (
	"cmp"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

// A gateway is a node through which a client sends a request without a route. Nodes keep every
// route, so no request waits for the directory, and a quiet client needs few connections.
// A busy client waits for its routes instead, or each node that it went through would connect to every holder.
const (
	// A holder gets a connection of its own once it is wanted connectAfter times in demandWindow.
	connectAfter = 4
	demandWindow = 10 * time.Second
)

type gateways struct {
	// all is every node whose address has been learned. Its order is random, since a search
	// of a list by region would favour each region's first node.
	all []*destination
	// region is the one that the client is in, or is nearest to.
	region  string
	current *destination
	// busy is set once a request has waited for its route.
	busy bool
	// connected has the node of each region that was last connected to.
	connected map[string]*destination
}

func (r *Router) addGateway(dest *destination) {
	if dest.gateway {
		return
	}
	g := &r.gateways
	dest.gateway, g.all = true, slices.Insert(g.all, randomBelow(r, len(g.all)+1), dest)
}

// keep forgets the nodes that are not wanted.
func (g *gateways) keep(wanted func(*destination) bool) {
	g.all = slices.DeleteFunc(g.all, func(dest *destination) bool { return !wanted(dest) })
	if g.current != nil && !wanted(g.current) {
		g.current = nil
	}
}

func (g *gateways) noteConnected(dest *destination) {
	if g.connected == nil {
		g.connected = map[string]*destination{}
	}
	g.connected[dest.region] = dest
}

// Enter connects a client to a node that it has learned of, and makes that its first gateway.
// Unless Config.Region says otherwise, later ones are from the same region.
func (r *Router) Enter(node ranges.NodeID) {
	r.mu.Lock()
	defer r.unlock()
	dest := r.destination(node)
	r.gateways.region, r.gateways.current = cmp.Or(r.cfg.Region, dest.region), dest
	r.gateways.noteConnected(dest)
	r.probe(dest, r.monotonic())
}

// dispatchUnrouted makes a client's attempt without a route.
func (r *Router) dispatchUnrouted(c *call, now clock.Mono) {
	// The page that is being loaded starts with the key's range, so a request for the one before waits no longer than it takes.
	if r.cfg.Missed != nil && r.cfg.Missed(c.shape.Key) && !c.route().Known() && !c.dir.Find(c.shape.Key, false).Known() {
		r.gateways.busy, c.wake = true, now.Add(max(sweepEvery, c.restByAge(now)/2))
		return
	}
	gateway := r.gateway(c, now)
	if gateway == nil || gateway.suspect {
		r.refresh(c)
	}
	if gateway == nil {
		c.astray, c.wake = false, now.Add(r.jitter(c.longestPause(now)))
		return
	}
	r.send(c, gateway, nil, unrouted, now)
}

// gateway returns the node to send c through, or nil. A suspect is chosen only if they all are.
func (r *Router) gateway(c *call, now clock.Mono) *destination {
	g := &r.gateways
	rank := func(dest *destination) [4]int {
		return [4]int{penalty(!r.heard(dest, now)), slices.Index(c.tried, dest.node) + 1, penalty(dest.region != g.region), penalty(dest.slow())}
	}
	if dest := g.current; dest != nil && c.mayTry(dest, now) && rank(dest) == [4]int{} {
		return dest
	}
	var best *destination
	var bestRank [4]int
	for i, first := 0, randomBelow(r, len(g.all)+1); i < len(g.all) && (best == nil || bestRank != [4]int{}); i++ {
		dest := g.all[(first+i)%len(g.all)]
		if !c.mayTry(dest, now) {
			continue
		}
		if rank := rank(dest); best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = dest, rank
		}
	}
	g.current = best
	return best
}

// demand counts the requests for a holder that has no connection.
type demand struct {
	requests int
	since    clock.Mono
}

// standIn returns a connected node of the holder's region for a client's first attempt to go
// through, or nil if it should go to the holder itself.
func (r *Router) standIn(c *call, holder *destination, now clock.Mono) *destination {
	if holder.open || r.onNode() || r.gateways.busy || c.first.call != nil {
		return nil
	}
	d := &holder.demand
	if now.Sub(d.since) > demandWindow {
		*d = demand{since: now}
	}
	d.requests++
	neighbour := r.gateways.connected[holder.region]
	if d.requests >= connectAfter || neighbour == nil || !neighbour.open || neighbour.suspect || neighbour.slow() {
		return nil
	}
	return neighbour
}

// directions returns the route for the sender of an unrouted request, and otherwise nil.
func (c *call) directions() []byte {
	if !c.relayed || c.oneHop {
		return nil
	}
	return c.dir.Encode(c.route().Start(), nil, 0)
}

// follow caches a gateway's directions, and returns the hint of c's route, or nil if there is none.
func (c *call) follow(directions []byte) *routes.Hint {
	rt := c.route()
	if page, err := routes.Decode(directions); err == nil && len(page.Routes) > 0 && page.Routes[0].Generation > rt.Generation() {
		c.dir.Merge(page)
		rt = c.route()
	}
	if !rt.Known() {
		return nil
	}
	return rt.Hint()
}
