package transact

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// The legs of a transfer that share a range need no votes, since one entry can post them all. Whatever keeps it
// from doing so is left to the two phases, which can wait for other parts and tell which leg has failed.

// together reports whether the run's parts are legs that seem to be in one range. The holder makes sure.
func (r *run) together() bool {
	return r.ofLegs && len(r.parts) > 1 && !slices.ContainsFunc(r.parts[1:], func(p part) bool { return !p.leg || p.rangeName != r.parts[0].rangeName })
}

// postTogether sends all the legs to the first one's holder, and calls otherwise unless that answers the caller.
func (r *run) postTogether(otherwise func()) {
	first, c := &r.parts[0], r.caller
	step := &api.Step{
		Verb: api.Verb_VERB_PREPARE, Group: first.group, Groups: first.prepare.Groups[:1], Part: first.prepare.Part, BeganUnixMilli: first.prepare.BeganUnixMilli,
		Digest: r.digest, ExpectedEpochs: r.epochs, ExpectedEpoch: r.expectedEpoch(0), Together: make([]*api.Part, len(r.parts)-1),
	}
	for i := range step.Together {
		step.Together[i] = r.parts[i+1].prepare.Part
	}
	req := txn.Request(r.id, step)
	req.Caller, req.After, req.RecoveryEpoch, req.ProvedEpoch = c.Caller, c.After, c.RecoveryEpoch, c.ProvedEpoch
	r.driver.cfg.Send(req, func(resp *api.Response) {
		outcome := &api.Response{Error: resp.Error}
		switch {
		case len(resp.Vote.GetTogether()) > 0:
			first.answer = resp
			outcome = r.postedTogether()
		case resp.Vote != nil:
			otherwise()
			return
		}
		outcome.Timestamp = resp.Timestamp
		r.driver.count(outcome)
		r.answer(outcome)
	})
}

// postedTogether returns the caller's answer if the first part has said that this or an earlier attempt has posted all the legs.
func (r *run) postedTogether() *api.Response {
	vote := r.parts[0].answer.GetVote()
	if len(vote.GetTogether()) != len(r.parts) {
		return nil
	}
	result := &api.TransactionResult{Committed: true, CommitTime: vote.Time, Parts: make([]*api.PartResult, len(r.parts))}
	for i := range r.parts {
		result.Parts[i] = r.parts[0].result()
		result.Parts[i].Result = vote.Together[i]
	}
	return r.respond(result)
}
