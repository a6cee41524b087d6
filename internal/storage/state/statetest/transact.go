package statetest

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// transact runs a transaction whose parts are all in one range. Nothing else runs meanwhile, so it needs no locks.
func transact(engine *state.Engine, st *replica.State, t *api.Transaction, now clock.Wall) (*api.Response, error) {
	outcome := new(api.TransactionResult)
	for range t.Parts {
		outcome.Parts = append(outcome.Parts, new(api.PartResult))
	}
	answer := &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Transaction: outcome}}}}
	for i, part := range t.Parts {
		req := &api.Request{Batch: part.Batch}
		shape, err := batch.Check(req)
		if err != nil {
			return nil, err
		}
		switch trial, err := engine.NewEvaluator(st).Evaluate(req, shape, now); {
		case err != nil:
			return nil, err
		case trial.Response.Error != nil:
			trial.Response.Error.Part = uint32(i)
			return trial.Response, nil
		case trial.Response.Result.Succeeded == part.Otherwise:
			outcome.FailedPart, outcome.Parts[i].Result = uint32(i), trial.Response.Result
			return answer, nil
		}
	}
	for i, part := range t.Parts {
		resp, err := Write(engine, st, &api.Request{Batch: part.Batch}, now)
		if err != nil {
			return nil, err
		}
		outcome.Parts[i].Result = resp.Result
	}
	outcome.Committed = true
	return answer, nil
}
