package sim

import (
	"log/slog"
	"math"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/store/participant"
)

// routerTimeout is how long the stand-in for a router waits before it tries another node too.
const routerTimeout = 250 * time.Millisecond

// startDriver gives the process the real driver of transactions.
func (p *process) startDriver() {
	send := func(req *api.Request, done func(*api.Response)) {
		p.route(req, p.region, transact.StepTimeout, func() bool { return p.stopped }, func(resp *api.Response) { p.do(func() { done(resp) }) })
	}
	// The operator's directory lags behind splits, as a router's routes do.
	rangeOf := func(key []byte) []byte { return p.operator.rangeOf(groupAtOrBefore(key)).Span.Start }
	p.driver = transact.New(transact.Config{Send: send, RangeOf: rangeOf, Now: p.store.Server.Now, KnowsTime: p.store.Peers.KnowsTime, Logger: slog.New(logHandler{p.machine})})
	p.store.Server.Locks.Finish = func(record *txn.Record, onlyOverdue bool) {
		p.tally.Adoptions++
		p.driver.Finish(record, onlyOverdue)
	}
	p.tendTransactions()
}

func (p *process) tendTransactions() {
	p.store.Server.Locks.Tend(p.Now().Mono)
	p.driver.Flush()
	p.after(participant.TendEvery, func() { p.do(p.tendTransactions) })
}

// routed stands in for a router with one request. Its attempts may be lost, repeated and held
// up, so a step can arrive long after its transaction has ended.
type routed struct {
	*world
	encoded  []byte
	group    group
	region   int
	deadline time.Duration
	// gone reports whether the sender has stopped.
	gone func() bool
	// done is nil once it has been called.
	done     func(*api.Response)
	attempts int
	// unanswered counts the attempts that may yet have an effect.
	unanswered int
}

// route sends req from the given region to its leaseholder, and retries for the given time.
func (w *world) route(req *api.Request, region int, patience time.Duration, gone func() bool, done func(*api.Response)) {
	shape, err := batch.Check(req)
	must(err)
	encoded, err := req.MarshalVT()
	must(err)
	g := groupAtOrBefore(shape.Key)
	r := &routed{world: w, encoded: encoded, group: g, region: region, deadline: w.now + patience, gone: gone, done: done}
	if holder := w.leases.latest[g].holder; holder != nil {
		r.try(holder.node)
	} else {
		r.try(0)
	}
}

// try makes an attempt at node, or with zero at any replica.
func (r *routed) try(node ranges.NodeID) {
	if r.now >= r.deadline {
		r.finish(&api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN, Message: "no answer in time"}})
		return
	}
	if node == 0 {
		node = pick(r.world, r.operator.rangeOf(r.group).Replicas...).Node
	}
	r.attempts++
	r.unanswered++
	attempt, way := r.attempts, r.network.distance(r.region, r.nodes[node-1].region)
	r.after(routerTimeout+2*way, func() { r.retry(attempt, 0) })
	delay := way
	if len(r.faults) > 0 && r.bank.stragglers && r.chance(0.03) {
		delay += r.between(0, 4*time.Second)
	}
	r.after(delay, func() {
		p := r.find(node)
		if p == nil {
			r.after(way, func() { r.retry(attempt, 0) }) // The connection is refused.
			return
		}
		p.do(func() {
			p.serve(r.encoded, func(resp *api.Response) {
				if !p.dead {
					r.after(way, func() { r.hear(attempt, resp) })
				}
			})
		})
	})
}

// serve does what a node does with a request.
func (p *process) serve(encoded []byte, done func(*api.Response)) {
	req := new(api.Request)
	must(req.UnmarshalVT(encoded))
	if batch.TransactionOf(req.Batch) != nil {
		p.driver.Run(req, done)
	} else if driven := p.driver.Driven(req); driven != nil {
		done(driven)
	} else {
		p.store.Server.Submit(req, done)
	}
}

// retry follows an attempt, unless another already has.
func (r *routed) retry(attempt int, node ranges.NodeID) {
	if attempt == r.attempts && r.done != nil && !r.gone() {
		r.try(node)
	}
}

func (r *routed) hear(attempt int, resp *api.Response) {
	encoded, err := resp.MarshalVT()
	must(err)
	r.record(encoded)
	code := resp.Error.GetCode()
	if code != api.Code_CODE_OUTCOME_UNKNOWN {
		r.unanswered--
	}
	switch code {
	case api.Code_CODE_NOT_HOLDER:
		r.retry(attempt, ranges.NodeID(resp.Error.Holder))
	case api.Code_CODE_WRONG_RANGE, api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED, api.Code_CODE_OUTCOME_UNKNOWN:
		r.after(r.between(0, 40*time.Millisecond), func() { r.retry(attempt, 0) })
	case api.Code_CODE_INVALID, api.Code_CODE_ID_TOO_OLD, api.Code_CODE_DISK_FULL:
		if r.unanswered > 0 {
			resp.Error.Code, resp.Error.IdUnixMilli = api.Code_CODE_OUTCOME_UNKNOWN, 0 // These speak only for their own attempt.
		}
		r.finish(resp)
	default:
		r.finish(resp)
	}
}

func (r *routed) finish(resp *api.Response) {
	if done := r.done; done != nil {
		r.done = nil
		done(resp)
	}
}

// parts returns the records of transactions that p's engine has for a range.
func (p *process) parts(desc *ranges.Descriptor) []*txn.Record {
	records, err := p.engine.NewEvaluator(&replica.State{Desc: desc, Parts: math.MaxInt}).Parts()
	must(err)
	return records
}
