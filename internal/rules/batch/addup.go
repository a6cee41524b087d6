package batch

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// addUp runs a scan that returns the sums of the ledger's accounts.
func (e *Evaluator) addUp(scan *api.Scan, out *api.OpResult) error {
	span, edge := e.clip(keys.Span{Start: scan.Start, End: scan.End}, false)
	values := func(span keys.Span, visit func(key, value []byte) bool) error {
		return e.data.scan(span, false, func(key []byte, r Record) bool { return visit(key, r.Value) })
	}
	sums, resume, err := account.AddUp(values, span, scan.AddUp.Through)
	if resume == nil {
		resume = edge
	}
	out.Sums, out.Resume = sums, e.results.resume(boundPast(resume))
	return err
}
