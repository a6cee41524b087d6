package sim

import (
	"bytes"
	"context"
	"errors"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/gateway/session"
	"tallybrook.example/leasekeeper/internal/store/replicas"
)

// routedTimeout is shorter than userLimit, so that every call has ended when a run is judged.
const routedTimeout = 8 * time.Second

// routing has clients' calls go through real routers: one for each region's clients, and one in
// each process to forward their requests. Until it is started, it draws no random numbers.
type routing struct {
	clients []*routerHost
	// window caps the spare window that nodes announce, so that a little traffic can fill it. Zero is no cap.
	window uint32
	// streams counts those ever opened, and requests those that clients have sent on them.
	streams, requests int
	// unfinished counts the calls whose routers have yet to end them.
	unfinished int
}

// routerHost implements router.Host.
type routerHost struct {
	*world
	router *router.Router
	region int
	// process is nil for a client.
	process *process
	// site is the machine whose links it uses. A client with none can reach every node.
	site *machine
}

// startRouters gives each region's clients a router that knows the nodes, and only the first range.
// Those in the region of beside, which may be nil, use its links.
func (w *world) startRouters(window uint32, beside *machine) {
	w.routing.window = window
	for region, name := range regions {
		h := &routerHost{world: w, region: region}
		if beside != nil && beside.region == region {
			h.site = beside
		}
		h.router = router.New(router.Config{Host: h, Region: name, ShareGets: true, Timeout: routedTimeout})
		_, err := h.router.Learn(api.Space_SPACE_USER, w.locate(&api.LocateRequest{Key: group(0).key(valueKey)}))
		must(err)
		h.router.Enter(pick(w, w.inRegion(region)...).node)
		w.routing.clients = append(w.routing.clients, h)
	}
}

// forwarder returns the process's router, which is made when it is first needed.
func (p *process) forwarder() *router.Router {
	if p.router == nil {
		p.router = router.New(router.Config{
			Host: &routerHost{world: p.world, region: p.region, process: p, site: p.machine},
			Node: p.node, Region: regions[p.region], InTransit: p.store.Peers.NoteTransit,
			Store: struct {
				session.Store
				*replicas.Set
			}{p.store.Server, p.store.Replicas},
		})
	}
	return p.router
}

// Now implements router.Host.
func (h *routerHost) Now() clock.Time {
	if h.process != nil {
		return h.process.Now()
	}
	return h.trueTime()
}

// Machine implements router.Host.
func (h *routerHost) Machine() clock.Machine {
	if h.process != nil {
		return clock.Machine(h.process.index + 1)
	}
	return clientsMachine
}

// Int64N implements router.Host.
func (h *routerHost) Int64N(n int64) int64 { return h.random.Int64N(n) }

// After implements router.Host.
func (h *routerHost) After(d time.Duration, run func()) { h.after(d, func() { h.do(run) }) }

// do runs input when the router can take it. A node's router pauses and dies with its process.
func (h *routerHost) do(input func()) {
	if h.process != nil {
		h.process.do(input)
	} else {
		input()
	}
}

// Locate implements router.Host.
func (h *routerHost) Locate(req *api.LocateRequest, done func(*api.LocateResponse, error)) {
	answer := h.locate(req)
	h.After(2*h.network.distance(h.region, h.random.IntN(len(regions))), func() { done(answer, nil) })
}

// locate stands for the directory. It lags as the operator's does, and names no holder.
func (w *world) locate(req *api.LocateRequest) *api.LocateResponse {
	answer := &api.LocateResponse{UnixMilli: w.trueTime().Wall.UnixMilli()}
	for g := range everyGroup.all() {
		if bytes.HasPrefix(req.Key, groupNames[g]) {
			answer.Ranges = []*api.LocatedRange{{Range: w.operator.rangeOf(g).Proto()}}
		}
	}
	for _, m := range w.machines {
		answer.Nodes = append(answer.Nodes, &api.NodeAddress{Id: uint32(m.node), Region: regions[m.region]})
	}
	return answer
}

func (r *routing) started() bool { return r.clients != nil }

// route gives the call to its region's router, which makes its ID and all its attempts. The history
// has them as one attempt, which is refused if the router says that none of them had any effect.
func (c *call) route() (cancel func()) {
	req := c.op.request(0)
	req.Id, c.op.refusals, c.patience = nil, []*api.Error{nil}, 1
	if c.op.verb.writes() {
		req.After = c.cause
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.routing.unfinished++
	c.routing.clients[c.region].router.Start(ctx, req, func(resp *api.Response, err error) {
		if c.last != nil {
			violated(0, "a router ended a call twice: %v", c.op)
		}
		c.routing.unfinished--
		c.last = responseOf(resp, err)
		if err == nil {
			c.succeed(resp)
			return
		}
		if !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
			violated(c.operator.rangeOf(c.op.group).ID, "a router gave up on a good request with %q: %v", err, c.op)
		}
		if c.last.Error.Code == api.Code_CODE_OUTCOME_UNKNOWN {
			c.tally.UnknownOutcomes++
		} else {
			c.op.refusals[0] = c.last.Error
		}
	})
	return cancel
}

// responseOf returns a router's answer as a node would send it.
func responseOf(resp *api.Response, err error) *api.Response {
	if failure, ok := errors.AsType[*router.Error](err); ok {
		return failure.Response()
	}
	must(err)
	return resp
}
