package router

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/ranges"
)

// readdressEvery limits how often the directory is asked for the address of a
// node that others can reach and we cannot.
const readdressEvery = time.Second

// answered acts on the response to a pending attempt.
func (r *Router) answered(a *attempt, resp *api.Response, now clock.Mono) {
	c, awaited := a.call, a.call.current == a
	a.settle()
	refusal := resp.Error
	if refusal == nil {
		r.earnForResult(a)
		if awaited && a.route != nil {
			r.served(a, ranges.NodeID(resp.NodeId), now)
		}
		resp.Tag = c.req.Tag
		r.finish(c, resp, nil)
		r.recall(a.dest, now)
		return
	}

	switch refusal.Code {
	case api.Code_CODE_OUT_OF_BOUNDS, api.Code_CODE_OVERFLOW, api.Code_CODE_NOT_INTEGER, api.Code_CODE_KEY_NOT_FOUND:
		// These are recorded under the ID, so they are every attempt's answer.
		r.finish(c, nil, &Error{Code: refusal.Code, Message: refusal.Message, Op: refusal.Op})
		return
	case api.Code_CODE_INVALID, api.Code_CODE_DISK_FULL, api.Code_CODE_OVERLOADED,
		api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE:
	default:
		// A code from a newer version promises nothing either.
		c.unknown = true
	}
	if awaited {
		r.refused(a, refusal, now)
	}
}

// served notes who answered. That is not the attempt's node if it forwarded.
func (r *Router) served(a *attempt, holder ranges.NodeID, now clock.Mono) {
	a.route.holder, a.route.confirmed = holder, now
	if holder == a.dest.node || holder == 0 {
		return
	}
	if dest := r.destination(holder); dest.suspect && now.Sub(dest.readdressed) > readdressEvery {
		dest.readdressed = now
		r.refresh(a.call)
	}
}

// refused retries the call of an awaited attempt, or fails it.
func (r *Router) refused(a *attempt, refusal *api.Error, now clock.Mono) {
	c, node := a.call, a.dest.node
	c.fault = fault{code: api.Code_CODE_UNAVAILABLE, message: refusal.Message, node: node}
	switch refusal.Code {
	case api.Code_CODE_OVERLOADED:
		c.fault.code = refusal.Code
		if c.oneHop {
			r.fail(c, nil)
			return
		}
		if a.req.Forward {
			c.noteTried(node) // it may be the detour that is full, and not the holder
		}
		c.backOff(a.dest, now)
	case api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OUTCOME_UNKNOWN:
		c.noteTried(node)
		if refusal.Code == api.Code_CODE_NOT_HOLDER {
			c.redirect = ranges.NodeID(refusal.Holder)
		}
		if !c.oneHop {
			r.reroute(a, refusal, now)
		} else if r.endsHop(a, refusal) {
			r.fail(c, nil)
			return
		}
		r.retry(c, now)
	case api.Code_CODE_INVALID, api.Code_CODE_DISK_FULL:
		c.fault.code, c.fault.op = refusal.Code, refusal.Op
		r.fail(c, nil)
	default:
		r.fail(c, nil)
	}
}

// endsHop reports whether a forwarded call is best given back to its sender.
func (r *Router) endsHop(a *attempt, refusal *api.Error) bool {
	if a.dest.node == r.cfg.Node {
		return a.call.redirect == 0 // The store has waited for a holder already.
	}
	// A holder that works and has lost its majority is probably cut off together with
	// us. The store would go on naming it, and only the sender can reach the other side.
	return !a.dest.suspect && (refusal.Code == api.Code_CODE_UNAVAILABLE || refusal.Code == api.Code_CODE_OUTCOME_UNKNOWN)
}

// reroute corrects the cache from a refusal.
func (r *Router) reroute(a *attempt, refusal *api.Error, now clock.Mono) {
	c := a.call
	outdated := refusal.Range != nil && r.learn(ranges.FromProto(refusal.Range)) == nil
	switch rt, _ := c.dir.find(c.shape); {
	case rt == nil:
	case c.redirect != 0 && !outdated:
		rt.holder, rt.confirmed = c.redirect, now
	case rt.holder == a.dest.node && refusal.Code != api.Code_CODE_OUTCOME_UNKNOWN:
		rt.confirmed = denied
	}
	if refusal.Code == api.Code_CODE_WRONG_RANGE {
		r.refresh(c)
	}
}
