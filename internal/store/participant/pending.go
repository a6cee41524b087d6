package participant

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

func asksForPendingPuts(op *api.Op) bool { return op.GetScan().GetPendingPuts() }

// unseenBy returns the parts that r is to report. It must come before the read itself,
// or a part could apply in between, and be neither seen nor reported.
func (l *Locks) unseenBy(r *reading) []*txn.Record {
	if !slices.ContainsFunc(r.req.GetBatch().GetThenOps(), asksForPendingPuts) {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.Unseen(&l.table, keys.Group(r.shape.Key))
}

// reportPendingPuts completes the results of the scans that ask for it.
func reportPendingPuts(req *api.Request, resp *api.Response, unseen []*txn.Record) {
	var puts txn.FixedPuts
	for i, op := range req.GetBatch().GetThenOps() {
		if !asksForPendingPuts(op) || !resp.GetResult().GetSucceeded() {
			continue
		}
		found := resp.Result.Results[i]
		if puts == nil && len(found.Kvs) > 0 {
			puts = txn.FixedPutsOf(unseen)
		}
		found.PendingPuts = puts.Among(found.Kvs)
	}
}
