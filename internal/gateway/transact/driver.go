// Package transact drives transactions: it sends each part's leaseholder the steps that
// package txn calls for, and answers the caller.
//
// A driver keeps nothing that matters. Any node can drive any transaction, several can at once,
// and if one dies the leaseholders have their own nodes' drivers finish its work. A Driver has no
// goroutine or clock of its own, so the simulation runs it unchanged.
package transact

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// StepTimeout is how long Config.Send should go on trying. It outlasts a failover.
const StepTimeout = 3 * time.Second

// Config connects a Driver to its node.
type Config struct {
	// Send takes a request to its range's leaseholder, and retries for StepTimeout. It calls done
	// once, perhaps before it returns, with a response that has a vote or an error.
	Send func(req *api.Request, done func(*api.Response))
	// RangeOf returns a name that a key group shares with the others of its range. If it is nil, each group stands alone.
	RangeOf func(group []byte) []byte
	// Now returns the cluster's time. It is only this machine's while KnowsTime reports false.
	Now       func() clock.Wall
	KnowsTime func() bool
	Logger    *slog.Logger
}

// Counters tell what a driver has done since its node started.
type Counters struct {
	// These count the answers to callers. A declined transaction broke a condition or a bound.
	Committed, Declined, Aborted, Unknown uint64
	// Adopted counts the transactions that it has taken over for a leaseholder on this node.
	Adopted uint64
	// Torn counts the committed transactions of which a recovery may have lost a part.
	Torn uint64
}

// Driver is safe for concurrent use.
type Driver struct {
	cfg     Config
	outages outages

	mu sync.Mutex
	// adopted has the transactions that Finish is working on.
	adopted map[adoption]struct{}
	// running has the transactions whose callers have yet to be answered.
	running map[identity]*call
	forgets forgets
	intake  intake
	// large has the runs that the driver vouches for.
	large []*run
	// epochs has the recovery epochs that the driver has heard of.
	epochs   ranges.Epochs
	counters Counters
}

type identity struct {
	id     txn.ID
	digest uint64
}

// New returns a driver, whose Flush the caller must call a few times a second.
func New(cfg Config) *Driver {
	return &Driver{
		cfg: cfg, running: map[identity]*call{}, adopted: map[adoption]struct{}{}, forgets: newForgets(), intake: intake{},
		outages: outages{probing: map[string]bool{}, stuck: map[identity][][]byte{}},
	}
}

// Run runs a request whose batch is a transaction. It calls done once, perhaps before it returns.
// A copy of a request that is still running gets that one's answer.
func (d *Driver) Run(req *api.Request, done func(*api.Response)) {
	if refusal := d.check(req); refusal != nil {
		done(&api.Response{Error: refusal})
		return
	}
	given := batch.TransactionOf(req.Batch)
	// Steps may still be in flight when the caller has its answer, so they get a copy of the parts.
	t := api.Transaction{Parts: make([]*api.Part, len(given.Parts))}
	for i, part := range given.Parts {
		t.Parts[i] = batch.CopyPart(part)
	}
	content, _ := t.MarshalVT()   // It fails only for lack of room.
	groups, _ := batch.Groups(&t) // It has passed the check.
	who := identity{txn.IDOf(req.Id), xxhash.Sum64(content)}
	answer := d.begin(who, req, done)
	if answer == nil {
		return
	}
	if refusal := d.refuseIfDown(groups); refusal != nil {
		answer(&api.Response{Error: refusal})
		return
	}
	r := d.newRun(who, groups, d.expectedEpochs(groups))
	r.caller, r.answer = &api.Request{Caller: req.Caller, After: req.After, RecoveryEpoch: req.RecoveryEpoch, ProvedEpoch: req.ProvedEpoch}, answer
	if batch.OnlyReads(&t) {
		// No feed or backup has it, so it need follow nothing. Its votes would spread a reader's timestamp to others' writes.
		r.caller.After = 0
	}
	r.lastWaits = given.LastPartWaits
	for i, part := range t.Parts {
		r.parts[i].prepare = &api.Step{Part: part, Groups: groups, BeganUnixMilli: req.Id.UnixMilli - int64(given.WaitedMillis)}
	}
	if r.ofLegs = batch.LegOf(t.Parts[0]) != nil; r.ofLegs {
		for i := range r.parts {
			r.parts[i].rangeName = d.rangeOf(groups[i])
		}
	}
	if refusal := d.refuseIfBusy(groups, r.ofLegs); refusal != nil {
		r.answer(&api.Response{Error: refusal})
		return
	}
	d.prepare(r, len(content))
}

// prepare begins the first phase of a caller's run, whose parts have the given size.
func (d *Driver) prepare(r *run, size int) {
	r.began = d.cfg.Now()
	d.mu.Lock()
	for i := range r.parts {
		if !r.waits(i) { // Otherwise its prepare may never be sent.
			d.intake.add(r.parts[i].group, r.began)
		}
	}
	d.mu.Unlock()
	d.vouchIfLarge(r, size)
	r.mu.Lock()
	r.advanceAndUnlock()
}

func (d *Driver) check(req *api.Request) *api.Error {
	_, err := batch.Check(req)
	now, lifetime := d.cfg.Now().UnixMilli(), batch.IDLifetime.Milliseconds()
	switch {
	case err != nil:
		return &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}
	case req.Id == nil:
		return &api.Error{Code: api.Code_CODE_INVALID, Message: "a transaction needs a request ID, so that a retry applies once"}
	case (req.Id.UnixMilli < now-lifetime || req.Id.UnixMilli > now+lifetime) && !d.cfg.KnowsTime():
		// The fault may be this node's, and the caller would go on to make its IDs from the wrong time.
		return &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: "the request ID is far from this node's time, which it has yet to check against its peers'"}
	case req.Id.UnixMilli < now-lifetime:
		return &api.Error{Code: api.Code_CODE_ID_TOO_OLD, IdUnixMilli: now, Message: fmt.Sprintf(
			"the request ID is over %v old, and may no longer be remembered: an earlier attempt may have applied", batch.IDLifetime)}
	case req.Id.UnixMilli > now+lifetime:
		return &api.Error{Code: api.Code_CODE_INVALID, IdUnixMilli: now, Message: "the request ID is from the future: make IDs from the cluster's time"}
	}
	return nil
}

// refuseIfBusy returns the refusal of a new transaction that has a part in a group which can take no more, or nil.
func (d *Driver) refuseIfBusy(groups [][]byte, ofLegs bool) *api.Error {
	now := d.cfg.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if group := d.intake.busy(groups, ofLegs, now); group != nil {
		return &api.Error{Code: api.Code_CODE_OVERLOADED, Message: fmt.Sprintf("too many transactions are waiting for key group %q", group)}
	}
	return nil
}

// Counters returns the counts so far.
func (d *Driver) Counters() Counters {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.counters
}
