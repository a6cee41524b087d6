package sim

import (
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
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
	// seen is the highest timestamp that any answer has had.
	seen int64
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
	// unstamped makes it like a call through the etcd API, or on a new connection.
	unstamped bool
	// cause is the highest timestamp that had been seen when it began.
	cause int64
	// last is the latest answer, and over means that no more is being waited for.
	last *api.Response
	over bool
	// Each attempt stores its own number, to show which one applied. Once the store has said
	// that the ID was used for another batch, the call instead repeats those in suspects by turns.
	suspects []int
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
	if c.routing.started() {
		if cancel := call.route(); c.chance(0.25) {
			c.after(c.between(0, attemptTimeout), cancel)
		}
		return
	}
	call.patience = pick(c.world, 1, 3, maxAttempts, maxAttempts)
	call.unstamped = c.chance(0.5)
	call.try(c.caches[call.region][g])
}

func (c *clients) newCall(g group, v verb, argument int64) *call {
	op := &operation{id: len(c.history), group: g, verb: v, argument: argument, expected: c.values[g], began: c.now}
	c.history = append(c.history, op)
	return &call{clients: c, op: op, cause: c.seen, region: c.random.IntN(len(regions)), patience: maxAttempts}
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
	content := attempt
	if len(c.suspects) > 0 {
		content = c.suspects[attempt%len(c.suspects)]
	}
	c.op.refusals = append(c.op.refusals, nil)
	stamp := c.stampFor(node)
	c.after(attemptTimeout, func() { c.retry(attempt, 0) })
	c.after(c.network.distance(c.region, c.nodes[node-1].region), func() {
		if p := c.find(node); p != nil {
			c.submit(p, attempt, content, stamp)
		}
	})
}

// retry follows an attempt, unless another already has.
func (c *call) retry(attempt int, node ranges.NodeID) {
	if attempt == len(c.op.refusals)-1 {
		c.try(node)
	}
}

func (c *call) submit(p *process, attempt, content int, stamp *api.Stamp) {
	answered := false
	p.do(func() {
		req := c.op.request(content)
		req.Stamp, req.After = stamp, c.cause
		p.admit(c.region, req, func(resp *api.Response) {
			if answered {
				violated(0, "%v answered twice: %v", p, c.op)
			}
			answered = true
			if !p.dead {
				c.after(c.network.distance(c.region, p.region), func() { c.hear(attempt, content, resp) })
			}
		})
	})
}

func (c *call) hear(attempt, content int, resp *api.Response) {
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
	case api.Code_CODE_INVALID:
		// The ID's record never changes, so the attempt that was repeated has not applied either.
		c.op.refusals[attempt], c.op.refusals[content] = resp.Error, resp.Error
		c.suspectOthers(resp.Error)
		c.retry(attempt, ranges.NodeID(resp.NodeId))
		return
	default:
		violated(c.operator.rangeOf(c.op.group).ID, "a good request got the answer %v: %v", resp.Error, c.op)
	}
	if holder := ranges.NodeID(resp.Error.Holder); holder != 0 {
		c.retry(attempt, holder)
	} else {
		c.after(c.between(0, 200*time.Millisecond), func() { c.retry(attempt, 0) })
	}
}

// suspectOthers follows a refusal that is right only if another attempt has applied.
func (c *call) suspectOthers(refusal *api.Error) {
	if c.suspects == nil {
		for attempt := range c.op.refusals {
			c.suspects = append(c.suspects, attempt)
		}
	}
	c.suspects = slices.DeleteFunc(c.suspects, func(attempt int) bool { return c.op.refusals[attempt] != nil })
	if len(c.suspects) == 0 || !strings.Contains(refusal.Message, "already used") {
		violated(c.operator.rangeOf(c.op.group).ID, "a good request got the answer %v: %v", refusal, c.op)
	}
}

func (c *call) succeed(resp *api.Response) {
	op := c.op
	if c.seen = max(c.seen, resp.Timestamp); op.verb.writes() && op.group < userGroups && resp.Timestamp != 0 && resp.Timestamp <= c.cause {
		violated(ranges.ID(resp.RangeId), "a write has the timestamp %d, and its client had seen %d: %v", resp.Timestamp, c.cause, op)
	}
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
