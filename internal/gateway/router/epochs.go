package router

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// A router remembers the highest recovery epoch that it has seen for each key. Once it has
// seen the history that an operator chose, it never again takes an answer from an older one,
// and its requests stop any replica of an older one that they reach.

// epochToSend returns the epoch for an attempt of c. A reverse scan has no first key for one
// to be about, so only its answer is checked.
func (r *Router) epochToSend(c *call) uint64 {
	if c.shape.Before {
		return 0
	}
	return max(c.req.RecoveryEpoch, uint64(r.epochs.At(c.req.Space, c.shape.Key, false).Epoch))
}

// superseded takes in what resp shows of its epoch. If a holder has given it in a lower one than
// is known, the call goes on as after a refusal, and superseded reports true.
func (r *Router) superseded(a *attempt, awaited bool, resp *api.Response, now clock.Mono) bool {
	c := a.call
	if resp.EpochSpan != nil {
		r.epochs.Raise(ranges.EpochSpanFromProto(resp.EpochSpan))
	}
	known := r.epochs.At(c.req.Space, c.shape.Key, c.shape.Before)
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
