package transact

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// An inquiry makes a part that has not voted vote no. If every part that stayed open for long brought one, a backlog at
// a busy account would abort all that waited in it, and each abort would add to the backlog. So the holder of an overdue
// leg begins with the first part, whose node is nearly always the driver, and goes on only if that node is not driving.
//
// An open leg holds up only what needs its ID, its hold or its money, and a transfer's claim only another claim
// to the same key. Other parts may have a busy key group locked, so they get no such patience.

// adoption is a run that a leaseholder has asked for.
type adoption struct {
	identity
	unlessDriven bool
}

// Finish takes the transaction of a record to its end, unless it is already doing so. If a part cannot be reached
// it gives up after a while, so the caller must ask again. If the record is only overdue, and
// keeps no older transaction waiting, it may be left to its own driver.
func (d *Driver) Finish(record *txn.Record, onlyOverdue bool) {
	ofTransfer := batch.LegOf(record.Part) != nil || account.IsClaim(record.Group)
	a := adoption{identity{record.ID, record.Digest}, onlyOverdue && ofTransfer}
	if d.isStuck(a.identity) {
		return
	}
	d.mu.Lock()
	_, busy := d.adopted[a]
	if !busy {
		d.adopted[a] = struct{}{}
	}
	if d.mu.Unlock(); busy {
		return
	}
	r := d.newRun(a.identity, record.Groups, record.ExpectedEpochs)
	r.unlessDriven = a.unlessDriven
	r.mu.Lock()
	r.advanceAndUnlock()
}

// Driven returns the answer to a step that is for the store only unless this node drives its transaction, and otherwise nil.
func (d *Driver) Driven(req *api.Request) *api.Response {
	step := batch.StepOf(req.Batch)
	if !step.GetUnlessDriven() {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.running[identity{txn.IDOf(req.Id), step.Digest}] == nil {
		return nil
	}
	return &api.Response{Result: new(api.BatchResult), Vote: &api.Vote{Driven: true}}
}

// asksFirst reports whether the run has yet to hear that it is needed.
func (r *run) asksFirst() bool {
	return r.unlessDriven && r.parts[0].answer == nil && r.parts[0].failure == nil
}

// leave ends a run whose transaction has a driver already.
func (r *run) leave() {
	r.driver.mu.Lock()
	defer r.driver.mu.Unlock()
	delete(r.driver.adopted, adoption{r.identity, r.unlessDriven})
}
