package router

import (
	"cmp"
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A router remembers the highest recovery epoch that it has seen for each key. Once it has
// seen the history that an operator chose, it never again takes an answer from an older one,
// and its requests stop any replica of an older one that they reach. A replica stops only on
// proof, which for a client is a span that some node has sealed. That is a few hundred bytes
// long, so it is sent only to a node that has turned out to be in an older epoch.

// seals has the spans that nodes have sealed for a client.
type seals struct {
	all []*api.EpochSpan
	// covered has the highest epoch that they prove for each key.
	covered ranges.Epochs
}

// addEpoch puts what is known of c's epoch in an attempt. A reverse scan has no first key for
// an epoch to be about, so only its answer is checked.
func (r *Router) addEpoch(c *call, attempt *api.Request) {
	if c.shape.Before {
		return
	}
	known := r.epochs.At(c.req.Space, c.shape.Key, false).Epoch
	attempt.RecoveryEpoch = max(c.req.RecoveryEpoch, uint64(known))
	attempt.ProvedEpoch = cmp.Or(c.provedEpoch, c.req.ProvedEpoch)
	// An epoch that was learned from a descriptor came with no seal.
	attempt.WantEpochSpan = c.req.WantEpochSpan ||
		known != 0 && !r.onNode() && r.seals.covered.At(c.req.Space, c.shape.Key, false).Epoch < known
}

// proof returns what will convince a node of the epoch that is known for c's key, or nil.
func (r *Router) proof(c *call, known ranges.EpochSpan) *api.EpochSpan {
	if r.onNode() && known.Epoch != 0 {
		return known.Proto() // Nodes believe each other.
	}
	for _, sealed := range r.seals.all {
		if span := ranges.EpochSpanFromProto(sealed); span.Epoch == known.Epoch && span.Space == known.Space && span.Span.Contains(c.shape.Key) {
			return sealed
		}
	}
	return nil
}

// metOlderEpoch follows a node's answer that it has the key only in a lower epoch than the attempt named.
func (r *Router) metOlderEpoch(a *attempt, known ranges.EpochSpan, message string, now clock.Mono) {
	c := a.call
	switch proof := r.proof(c, known); {
	case proof.GetEpoch() > a.req.ProvedEpoch.GetEpoch():
		c.provedEpoch = proof
		r.send(c, a.dest, a.hint, pathOf(&a.req), now)
	case c.req.RecoveryEpoch > max(uint64(known.Epoch), c.req.ProvedEpoch.GetEpoch()):
		// Only the caller says that there is such an epoch, which is no reason to change the routes that others use.
		c.fault = fault{code: api.Code_CODE_OLDER_EPOCH, message: message, node: a.dest.node}
		r.fail(c, nil)
	default:
		r.refused(a, &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: message}, now)
	}
}

func pathOf(attempt *api.Request) path {
	switch {
	case attempt.Unrouted:
		return unrouted
	case attempt.Forward:
		return throughReplica
	}
	return direct
}

// superseded takes in what resp shows of its epoch. If a holder has given it in a lower one than
// is known, the call goes on as after a refusal, and superseded reports true.
func (r *Router) superseded(a *attempt, awaited bool, resp *api.Response, now clock.Mono) bool {
	c := a.call
	if resp.EpochSpan != nil {
		news := ranges.EpochSpanFromProto(resp.EpochSpan)
		r.epochs.Raise(news)
		if len(resp.EpochSpan.Seal) > 0 && r.seals.covered.Raise(news) {
			r.seals.all = append(r.seals.all, resp.EpochSpan)
		}
	}
	known := r.epochs.At(c.req.Space, c.shape.Key, c.shape.Before)
	if resp.Error.GetCode() == api.Code_CODE_OLDER_EPOCH {
		if awaited {
			r.metOlderEpoch(a, known, resp.Error.Message, now)
		}
		return true
	}
	if resp.RangeId == 0 || uint64(known.Epoch) <= resp.RecoveryEpoch {
		if c.relayed && uint64(known.Epoch) > c.req.RecoveryEpoch {
			resp.EpochSpan = known.Proto() // The holder did not say, if this router knew.
		}
		return false
	}
	// The higher epoch may have continued from after the write.
	c.unknown = c.unknown || c.shape.Writes
	if awaited {
		message := fmt.Sprintf("range %d answered in recovery epoch %d, and its keys have gone on in epoch %d", resp.RangeId, resp.RecoveryEpoch, known.Epoch)
		r.refused(a, &api.Error{Code: api.Code_CODE_WRONG_RANGE, Message: message}, now)
	}
	return true
}
