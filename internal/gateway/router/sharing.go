package router

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

// A busy key is read many times between two frames, and thousands of times while its node has no room. A client
// sends one request for all such reads, and none of them waits any longer for that.
//
// A read joins only a call that has yet to be sent. Every answer to that call is then read after the joiner
// began, which keeps the joiner linearizable.

// unsentGets has the calls that others may join, by a hash of their key. A collision costs only a request.
type unsentGets map[uint64]*call

// close lets no more calls join c.
func (u unsentGets) close(c *call) {
	if c.joinable {
		c.joinable = false
		delete(u, c.hash)
	}
}

// sharing ties a call to those that share its request.
type sharing struct {
	// joinable means that Router.unsent has it under hash. That ends once an attempt is sent.
	joinable bool
	hash     uint64
	// joiners wait for this call's answer, and joined is the call that this one waits for.
	joiners []*call
	joined  *call
	// borrowed means that other calls have the same response. Each copies it, outside the lock since a value can be large.
	borrowed bool
}

// joinUnsent has c wait for an identical read that has not been sent, and reports whether there is one.
func (r *Router) joinUnsent(c *call) bool {
	if !r.cfg.ShareGets || !isPlainGet(c.req) {
		return false
	}
	c.hash = xxhash.Sum64(c.shape.Key)
	other := r.unsent[c.hash]
	if other == nil {
		r.unsent[c.hash], c.joinable = c, true
	}
	if other == nil || !bytes.Equal(other.shape.Key, c.shape.Key) || !sameKind(other.req.Batch, c.req.Batch) {
		return false
	}
	if len(other.joiners) == cap(other.joiners) {
		// A call with a long deadline can outlast any number of joiners while its node cannot be reached.
		waiting := slices.DeleteFunc(other.joiners, func(joiner *call) bool { return joiner.finished })
		other.joiners = slices.Grow(waiting, len(waiting)+1)
	}
	other.joiners, c.joined, c.wake = append(other.joiners, c), other, clock.Never
	return true
}

// sameKind takes two plain gets.
func sameKind(a, b *api.Batch) bool {
	return a.Overtake == b.Overtake && (a.ThenOps[0].GetGet() == nil) == (b.ThenOps[0].GetGet() == nil)
}

// isPlainGet reports whether req has nothing but one key or one account's balance to get, and perhaps Batch.Overtake.
func isPlainGet(req *api.Request) bool {
	if len(req.Batch.ThenOps) != 1 {
		return false
	}
	// Any other field would add to the size, so a new one needs no change here.
	within := func(size int) int { return 1 + protowire.SizeBytes(size) }
	var batch int
	switch op := req.Batch.ThenOps[0]; {
	case op.GetGet() != nil:
		batch = within(within(within(len(op.GetGet().Key))))
	case op.GetLedger().GetBalance() != nil:
		batch = within(within(within(len(op.GetLedger().Account)) + within(0)))
	default:
		return false
	}
	if req.Batch.Overtake {
		batch += 2
	}
	return req.SizeVT() == within(batch)
}

// leaveSharing is part of finishing c. Its joiners get its result. If it has failed they go on from the next
// sweep: each by itself after a refusal, and behind the youngest if it is c's own time that has ended.
func (r *Router) leaveSharing(c *call) {
	r.unsent.close(c)
	if c.joined = nil; len(c.joiners) == 0 {
		return
	}
	waiting := slices.DeleteFunc(c.joiners, func(joiner *call) bool { return joiner.finished })
	c.joiners = nil
	if failure, _ := errors.AsType[*Error](c.err); failure != nil && failure.Cause != nil {
		waiting = r.handOver(waiting)
	}
	for _, joiner := range waiting {
		if joiner.joined = nil; c.resp != nil {
			joiner.borrowed, c.borrowed = true, true
			r.finish(joiner, c.resp, nil)
		} else {
			joiner.fault, joiner.wake = c.fault, 0
			r.stir(joiner)
		}
	}
}

// handOver has the youngest of some joiners that has time left lead the older ones. It returns those that have no leader.
func (r *Router) handOver(joiners []*call) []*call {
	now := r.monotonic()
	for i, heir := range slices.Backward(joiners) {
		// If one that is about to fail could lead, ending them all would take quadratic time.
		if r.ctx.Err() == nil && heir.ctx.Err() == nil && heir.timeLeft(now) > 0 {
			heir.joiners = joiners[:i:i]
			for _, joiner := range heir.joiners {
				joiner.joined = heir
			}
			return joiners[i:]
		}
	}
	return joiners
}

// awaitedFault returns why c has no result so far, for a joiner that is giving up.
func (c *call) awaitedFault() fault {
	switch a := c.current; {
	case a == nil:
		return c.fault
	case a.stage == held && !a.dest.suspect:
		return fault{code: api.Code_CODE_OVERLOADED, message: heldBack, node: a.dest.node}
	default:
		return fault{code: api.Code_CODE_UNAVAILABLE, message: "no answer yet", node: a.dest.node}
	}
}

// copyOfGet returns the response to a plain get in new memory, since each caller is free to change its own.
func copyOfGet(resp *api.Response) *api.Response {
	all := &struct {
		resp   api.Response
		result api.BatchResult
		op     api.OpResult
		ops    [1]*api.OpResult
		kv     api.KeyValue
		kvs    [1]*api.KeyValue
	}{}
	all.resp = api.Response{
		Result: &all.result, Revision: resp.Revision, RangeId: resp.RangeId, LeaseSequence: resp.LeaseSequence,
		NodeId: resp.NodeId, RecoveryEpoch: resp.RecoveryEpoch, Timestamp: resp.Timestamp,
	}
	all.ops[0], all.result.Results, all.result.Succeeded = &all.op, all.ops[:], resp.Result.GetSucceeded()
	results := resp.Result.GetResults()
	if len(results) > 0 {
		all.op.Number = results[0].Number
	}
	if len(results) > 0 && len(results[0].Kvs) > 0 {
		kv := results[0].Kvs[0]
		data, n := slices.Concat(kv.Key, kv.Value), len(kv.Key)
		all.kv = api.KeyValue{Key: data[:n:n], CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version, Writer: kv.Writer}
		if kv.Value != nil {
			all.kv.Value = data[n:]
		}
		all.kvs[0], all.op.Kvs = &all.kv, all.kvs[:]
	}
	return &all.resp
}
