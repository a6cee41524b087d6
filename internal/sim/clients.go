package sim

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ranges"
	"tallybrook.example/leasekeeper/internal/store"
)

const (
	// attemptTimeout is how long a client waits before it tries another node too.
	attemptTimeout = 500 * time.Millisecond
	maxAttempts    = 12
)

// clients send requests, and keep the history. They can reach every node, however
// the nodes are cut off from each other.
type clients struct {
	*world
	history []*operation
	// caches has, for each region's clients, the node that last served each group.
	caches [len(regions)][allGroups]ranges.NodeID
	// values has each group's as last seen, for swaps to expect.
	values [allGroups]int64
	// generation rises to stop the traffic.
	generation int
}

// call is an operation that a client is waiting for.
type call struct {
	*clients
	op     *operation
	region int
	// patience is how many attempts it may make.
	patience int
	// last is the latest answer, and over means that no more is being waited for.
	last *api.Response
	over bool
}

// begin sends random operations at about the given rate, whatever becomes of them.
func (c *clients) begin(perSecond int) {
	c.end()
	generation, hot := c.generation, group(c.random.IntN(allGroups))
	var next func()
	next = func() {
		if c.generation != generation {
			return
		}
		g := group(c.random.IntN(allGroups))
		if c.chance(0.2) {
			g = hot
		}
		c.sendRandom(g)
		c.after(c.between(0, 2*time.Second/time.Duration(perSecond)), next)
	}
	next()
}

func (c *clients) end() { c.generation++ }

func (c *clients) sendRandom(g group) {
	v := pick(c.world, get, get, get, scanOne, scanOne, scanTwo, put, add, swap, swap)
	if v == scanTwo && (g+1 == userGroups || g+1 == allGroups) {
		v = scanOne
	}
	call := c.newCall(g, v, c.random.Int64N(1000))
	call.patience = pick(c.world, 1, 3, maxAttempts, maxAttempts)
	call.try(c.caches[call.region][g])
}

func (c *clients) newCall(g group, v verb, argument int64) *call {
	op := &operation{id: len(c.history), group: g, verb: v, argument: argument, expected: c.values[g], began: c.now}
	c.history = append(c.history, op)
	return &call{clients: c, op: op, region: c.random.IntN(len(regions)), patience: maxAttempts}
}

// try makes an attempt at node, or with zero at any replica.
func (c *call) try(node ranges.NodeID) {
	attempt := len(c.op.refusals)
	if c.over = c.over || attempt == c.patience; c.over {
		return
	}
	if node == 0 {
		node = pick(c.world, c.operator.rangeOf(c.op.group).Replicas...).Node
	}
	c.op.refusals = append(c.op.refusals, nil)
	c.after(attemptTimeout, func() { c.retry(attempt, 0) })
	c.after(c.network.distance(c.region, c.nodes[node-1].region), func() {
		if p := c.find(node); p != nil {
			c.submit(p, attempt)
		}
	})
}

// retry follows an attempt, unless another already has.
func (c *call) retry(attempt int, node ranges.NodeID) {
	if attempt == len(c.op.refusals)-1 {
		c.try(node)
	}
}

func (c *call) submit(p *process, attempt int) {
	answered := false
	submit := func() {
		p.store.Submit(c.op.request(attempt), func(resp *api.Response) {
			if answered {
				violated(0, "%v answered twice: %v", p, c.op)
			}
			answered = true
			if !p.dead {
				c.after(c.network.distance(c.region, p.region), func() { c.hear(attempt, resp) })
			}
		})
	}
	if !c.op.verb.writes() && (p.stalls[store.ChoreLane] > 0 || p.slowness > 0) {
		p.Go(store.ChoreLane, submit) // A read runs on its caller's goroutine, which the disk holds up.
	} else {
		p.do(submit)
	}
}

func (c *call) hear(attempt int, resp *api.Response) {
	encoded, err := resp.MarshalVT()
	must(err)
	c.record(encoded)
	c.last = resp
	switch resp.Error.GetCode() {
	case api.Code_CODE_UNSPECIFIED:
		c.succeed(resp)
		return
	case api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED:
		c.op.refusals[attempt] = resp.Error
	case api.Code_CODE_OUTCOME_UNKNOWN:
		c.tally.UnknownOutcomes++
	default:
		violated(c.operator.rangeOf(c.op.group).ID, "a good request got the answer %v: %v", resp.Error, c.op)
	}
	if holder := ranges.NodeID(resp.Error.Holder); holder != 0 {
		c.retry(attempt, holder)
	} else {
		c.after(c.between(0, 200*time.Millisecond), func() { c.retry(attempt, 0) })
	}
}

func (c *call) succeed(resp *api.Response) {
	op := c.op
	if op.ended != 0 {
		again := *op
		again.succeed(c.now, resp)
		if op.verb.writes() && again.saw != op.saw {
			violated(ranges.ID(resp.RangeId), "two attempts of one write got different answers: %v, and %v", op, &again)
		}
		return
	}
	op.succeed(c.now, resp)
	c.over, c.caches[c.region][op.group], c.values[op.group] = true, op.servedBy, op.saw.value
	c.tally.Operations++
	if op.verb == scanTwo && len(resp.Result.Results[0].Resume) == 0 {
		second := c.newCall(op.group+1, scanOne, 0).op
		second.began = op.began
		second.succeed(c.now, resp)
	}
}
