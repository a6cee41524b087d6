package router

import (
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
)

// readdressEvery limits how often the directory is asked for the address of a
// node that others can reach and we cannot.
const readdressEvery = time.Second

// answered acts on the response to a pending attempt.
func (r *Router) answered(a *attempt, resp *api.Response, now clock.Mono) {
	c, awaited := a.call, a.call.current == a
	a.settle()
	a.earn(resp, now)
	if r.superseded(a, awaited, resp, now) {
		return
	}
	r.latest = max(r.latest, resp.Timestamp)
	refusal := resp.Error
	if refusal == nil {
		r.earnForResult(a)
		if awaited && !c.oneHop {
			r.served(a, resp, now)
		}
		resp.Tag, resp.Routes = c.req.Tag, c.directions()
		r.finish(c, resp, nil)
		return
	}

	if refusal.Code == api.Code_CODE_OVERLOADED {
		a.dest.refusedAt, a.dest.avoidUntil = now, 0
	}
	switch refusal.Code {
	case api.Code_CODE_OUT_OF_BOUNDS, api.Code_CODE_OVERFLOW, api.Code_CODE_NOT_INTEGER, api.Code_CODE_KEY_NOT_FOUND, api.Code_CODE_ABORTED:
		// These are recorded under the ID, so they are every attempt's answer.
		r.finish(c, nil, &Error{Code: refusal.Code, Message: refusal.Message, Op: refusal.Op, Part: refusal.Part, Timestamp: resp.Timestamp})
		return
	case api.Code_CODE_INVALID, api.Code_CODE_ID_TOO_OLD, api.Code_CODE_DISK_FULL, api.Code_CODE_KEYS_LOST, api.Code_CODE_OVERLOADED,
		api.Code_CODE_DENIED, api.Code_CODE_LEDGER, api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE:
	default:
		// A code from a newer version promises nothing either.
		c.unknown = true
	}
	if awaited {
		r.refused(a, refusal, now)
	}
}

// Observe has every later write follow a timestamp that the caller has seen by another path.
func (r *Router) Observe(timestamp int64) {
	r.mu.Lock()
	defer r.unlock()
	r.latest = max(r.latest, timestamp)
}

// served notes who answered. That is not the attempt's node if it forwarded.
func (r *Router) served(a *attempt, resp *api.Response, now clock.Mono) {
	holder, hint := ranges.NodeID(resp.NodeId), a.hint
	if a.req.Unrouted {
		hint = a.call.follow(resp.Routes)
	}
	if hint != nil {
		if hint.Holder != holder && hint.Holder != 0 {
			if former := r.destination(hint.Holder); former.suspect {
				former.replaced = now
			}
		}
		hint.Set(holder, now)
	}
	if holder == a.dest.node || holder == 0 {
		a.dest.served = now
		return
	}
	dest := r.destination(holder)
	if dest.served = now; !dest.suspect {
		return
	}
	if a.dest.node != r.cfg.Node {
		dest.relay, dest.relayedAt = a.dest.node, now
	}
	if now.Sub(dest.readdressed) > readdressEvery {
		dest.readdressed = now
		r.refresh(a.call)
	}
}

// refused retries the call of an awaited attempt, or fails it.
func (r *Router) refused(a *attempt, refusal *api.Error, now clock.Mono) {
	c, node := a.call, a.dest.node
	c.fault = fault{code: api.Code_CODE_UNAVAILABLE, message: refusal.Message, node: node}
	a.noteEnd(refusal.Code, now)
	switch refusal.Code {
	case api.Code_CODE_OVERLOADED:
		c.fault.code, c.fault.retryAfterMillis = refusal.Code, refusal.RetryAfterMillis
		if c.relayed {
			r.fail(c, nil)
			return
		}
		if a.req.Forward {
			c.noteTried(node) // it may be the detour that is full, and not the holder
		}
		if holder := ranges.NodeID(refusal.Holder); holder != 0 && holder != node && !r.destination(holder).suspect {
			// The request will wait its turn in our own window there, which takes no pause.
			c.redirect = holder
			r.reroute(a, refusal, now)
			r.retry(c, now)
			return
		}
		r.backOff(c, now)
	case api.Code_CODE_NOT_HOLDER, api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OUTCOME_UNKNOWN:
		c.noteTried(node)
		if refusal.Code == api.Code_CODE_NOT_HOLDER {
			c.redirect = ranges.NodeID(refusal.Holder)
			// A request that was parked until the range had a holder has paused for long enough.
			if c.redirect != 0 && now.Sub(a.at) > a.dest.patience()/2 {
				c.retries = min(c.retries, promptRetries-1)
			}
		}
		if !c.oneHop {
			r.reroute(a, refusal, now)
		} else if r.endsHop(a, refusal) {
			r.fail(c, nil)
			return
		}
		r.retry(c, now)
	case api.Code_CODE_INVALID, api.Code_CODE_ID_TOO_OLD, api.Code_CODE_DISK_FULL, api.Code_CODE_KEYS_LOST, api.Code_CODE_DENIED, api.Code_CODE_LEDGER:
		if r.replaceID(c, refusal) {
			r.retry(c, now)
			return
		}
		// If the time of the router's own ID is all that is invalid, the caller has nothing to correct.
		if refusal.Code != api.Code_CODE_INVALID || refusal.IdUnixMilli == 0 || c.req.Id != nil {
			c.fault.code, c.fault.op, c.fault.part, c.fault.idUnixMilli = refusal.Code, refusal.Op, refusal.Part, refusal.IdUnixMilli
		}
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
	rt := c.route()
	// A failover brings thousands of refusals a second, nearly all of which name a known range.
	if refusal.Range.GetGeneration() > rt.Generation() {
		r.learn(ranges.FromProto(refusal.Range))
		rt = c.route()
	}
	outdated := refusal.Range != nil && refusal.Range.Generation < rt.Generation()
	switch hint := rt.Hint(); {
	case !rt.Known(), refusal.Moving:
	case c.redirect != 0 && !outdated:
		hint.Set(c.redirect, now)
	case hint.Holder == a.dest.node && refusal.Code != api.Code_CODE_OUTCOME_UNKNOWN:
		hint.Set(hint.Holder, routes.Denied)
	}
	switch {
	case refusal.Code != api.Code_CODE_WRONG_RANGE:
	case r.onNode():
		r.refresh(c)
	default:
		c.astray = !a.req.Unrouted
	}
}
