// Package statetest runs writes on an engine with no log, for tests that stand in for a cluster.
package statetest

import (
	"cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// Write evaluates req in the range st, commits its effects and moves st past it. now is the
// cluster's time.
func Write(engine *state.Engine, st *replica.State, req *api.Request, now clock.Wall) (*api.Response, error) {
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	if t := batch.TransactionOf(req.Batch); t != nil {
		return transact(engine, st, t, now)
	}
	out, err := engine.NewEvaluator(st).Evaluate(req, shape, now)
	if err != nil {
		return nil, err
	}
	st.Revision, st.Importing = out.Command.Revision, st.Importing && out.Command.Import
	st.Lost, st.Books = out.Command.Loss.Apply(st.Lost), cmp.Or(out.Command.Books, st.Books)
	st.Mark = max(st.Mark, out.Command.Mark)
	w := engine.NewWriter()
	w.Store(out.Command.Data)
	w.SaveProgress(st)
	return out.Response, w.Commit()
}
