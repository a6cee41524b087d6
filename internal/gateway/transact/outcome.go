package transact

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// outcome returns the caller's answer, or nil if it is too early for one.
//
// A commit is reported only once every part has applied, so that even a request which overtakes
// sees it.
func (r *run) outcome(verdict api.Verb) *api.Response {
	switch {
	case r.find(func(v *api.Vote) bool { return v.GetStanding() != txn.Committed || v.Result == nil }) < 0:
		return r.committed()
	case r.hadNoEffect():
		return r.refused()
	case !r.ended:
		return nil
	case verdict == api.Verb_VERB_FORGET && r.missedAnEpoch():
		// A retry under the same ID asks for the votes of the epoch that the driver has now learned.
		return failure(api.Code_CODE_OUTCOME_UNKNOWN, "the transaction has ended, and this node had not heard of a recovery in time to tell how")
	case verdict == api.Verb_VERB_FORGET:
		return r.forgotten()
	}
	return failure(api.Code_CODE_OUTCOME_UNKNOWN, "the transaction is unfinished, and the cluster will finish it when it can"+r.trouble())
}

// hadNoEffect reports whether the votes show that no attempt under this ID has committed, or ever will.
//
// One refusal does not show that. A recovery may have made its range forget a yes, or may yet make it
// forget the refusal. Waiting for every vote also gives each repeat the same reason.
func (r *run) hadNoEffect() bool {
	switch {
	case r.some(api.Standing_STANDING_UNSPECIFIED) || r.some(txn.Committed):
		return false
	case r.find(func(v *api.Vote) bool { return v.Error.GetCode() == api.Code_CODE_ID_TOO_OLD }) >= 0:
		return false // That part may have committed, and forgotten it.
	}
	return r.some(txn.Refused) || r.poll.Untouched()
}

// missedAnEpoch reports whether the outcome is in doubt only because the run has asked some part for a vote of another epoch than its own.
func (r *run) missedAnEpoch() (missed bool) {
	for i := range r.parts {
		answer := r.parts[i].answer
		if answer.Vote.Standing == txn.Committed || answer.Vote.Error.GetCode() == api.Code_CODE_ID_TOO_OLD {
			return false
		}
		missed = missed || answer.RecoveryEpoch > r.expectedEpoch(i)
	}
	return missed
}

func (r *run) some(standing api.Standing) bool {
	return r.find(func(v *api.Vote) bool { return v.GetStanding() == standing }) >= 0
}

func failure(code api.Code, message string) *api.Response {
	return &api.Response{Error: &api.Error{Code: code, Message: message}}
}

// trouble tells of a step that has failed, if any has, as the end of a sentence.
func (r *run) trouble() string {
	for _, p := range r.parts {
		if p.failure != nil {
			return fmt.Sprintf(": key group %q: %s", p.group, p.failure.Message)
		}
	}
	return ""
}

func (r *run) committed() *api.Response {
	result := &api.TransactionResult{Committed: true, CommitTime: int64(r.poll.CommitTime()), Parts: make([]*api.PartResult, len(r.parts))}
	for i := range r.parts {
		result.Parts[i] = r.parts[i].result()
	}
	return r.respond(result)
}

func (p *part) result() *api.PartResult {
	a := p.answer
	return &api.PartResult{
		Result: a.Vote.Result, Revision: a.Vote.Revision,
		RangeId: a.RangeId, LeaseSequence: a.LeaseSequence, NodeId: a.NodeId, RecoveryEpoch: a.RecoveryEpoch,
	}
}

// respond answers in the name of the first part's holder, so the caller sends its next transaction there.
func (r *run) respond(result *api.TransactionResult) *api.Response {
	first := r.parts[0].answer
	return &api.Response{
		Result:   &api.BatchResult{Succeeded: result.Committed, Results: []*api.OpResult{{Transaction: result}}},
		Revision: first.GetVote().GetRevision(),
		RangeId:  first.GetRangeId(), LeaseSequence: first.GetLeaseSequence(), NodeId: first.GetNodeId(), RecoveryEpoch: first.GetRecoveryEpoch(),
	}
}

// latest returns the highest timestamp of the parts' answers.
func (r *run) latest() (timestamp int64) {
	for i := range r.parts {
		timestamp = max(timestamp, r.parts[i].answer.GetTimestamp())
	}
	return timestamp
}

// refused prefers a part's own reason to that of one which only gave way.
func (r *run) refused() *api.Response {
	i := r.find(func(v *api.Vote) bool { return v.GetStanding() == txn.Refused && (v.Result != nil || v.Error != nil) })
	if i < 0 {
		for _, p := range r.parts {
			if code := p.failure.GetCode(); code == api.Code_CODE_DISK_FULL || code == api.Code_CODE_INVALID || code == api.Code_CODE_OLDER_EPOCH {
				return failure(code, "the transaction had no effect"+r.trouble()) // A new ID would fare no better.
			}
		}
		return failure(api.Code_CODE_ABORTED, "the transaction gave way to another or met a fault, and had no effect"+r.trouble())
	}
	if why := r.parts[i].answer.Vote.Error; why != nil {
		return &api.Response{Error: &api.Error{Code: why.Code, Message: why.Message, Op: why.Op, Part: uint32(i)}}
	}
	result := &api.TransactionResult{FailedPart: uint32(i), Parts: make([]*api.PartResult, len(r.parts))}
	for j := range result.Parts {
		result.Parts[j] = new(api.PartResult)
	}
	result.Parts[i] = r.parts[i].result()
	return r.respond(result)
}

// forgotten answers for a transaction that is over, and of which too little is remembered.
func (r *run) forgotten() *api.Response {
	resp := failure(api.Code_CODE_ID_TOO_OLD,
		"the request ID is too old to be remembered, or older than a recovery or restore: the transaction may have applied")
	switch torn := r.torn(); {
	case torn != nil:
		resp.Error.Message = fmt.Sprintf("the transaction has committed, and a recovery or restore may have lost its part in key group %q: read the keys", torn.group)
	case r.find(func(v *api.Vote) bool { return v.GetStanding() != txn.Committed }) < 0:
		resp.Error.Message = "the transaction has applied, and its results are no longer known"
	case r.poll.Untouched() || r.some(txn.Refused):
		// This attempt has done nothing, so a caller that has made no other may take a new ID.
		for _, p := range r.parts {
			resp.Error.IdUnixMilli = max(resp.Error.IdUnixMilli, p.answer.Vote.Error.GetIdUnixMilli())
		}
	}
	return resp
}

func (d *Driver) count(outcome *api.Response) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch code := outcome.Error.GetCode(); {
	case outcome.Result.GetSucceeded():
		d.counters.Committed++
	case code == api.Code_CODE_ABORTED:
		d.counters.Aborted++
	case code == api.Code_CODE_OUTCOME_UNKNOWN, code == api.Code_CODE_ID_TOO_OLD:
		d.counters.Unknown++
	default:
		d.counters.Declined++
	}
}
