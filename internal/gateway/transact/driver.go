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
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

const (
	// StepTimeout is how long Config.Send should go on trying. It outlasts a failover.
	StepTimeout = 3 * time.Second
	// maxForgotten bounds the records that one step forgets.
	maxForgotten = 1024
)

// Config connects a Driver to its node.
type Config struct {
	// Send takes a request to its range's leaseholder, and retries for StepTimeout. It calls done
	// once, perhaps before it returns, with a response that has a vote or an error.
	Send func(req *api.Request, done func(*api.Response))
	// RangeOf returns a name that a key group shares with the others of its range. If it is nil, each group stands alone.
	RangeOf func(group []byte) []byte
	// Now returns the cluster's time.
	Now    func() clock.Wall
	Logger *slog.Logger
}

// Counters tell what a driver has done since its node started.
type Counters struct {
	// These count the answers to callers. A declined transaction broke a condition or a bound.
	Committed, Declined, Aborted, Unknown uint64
	// Adopted counts the transactions that a leaseholder on this node has asked it to finish.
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
	adopted map[identity]struct{}
	// running has the transactions whose callers have yet to be answered.
	running map[copyKey][]func(*api.Response)
	// forgets has a step for each group with records to forget, and forgetting finds it.
	forgets    []*api.Step
	forgetting map[string]*api.Step
	// resolvedBy is at least the timestamp of every resolution of those transactions. Records are
	// forgotten above it, or a restore to some moment could have an open part and no sign of its commit.
	resolvedBy int64
	intake     intake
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
		cfg: cfg, running: map[copyKey][]func(*api.Response){}, adopted: map[identity]struct{}{}, forgetting: map[string]*api.Step{}, intake: intake{},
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
	given, now := batch.TransactionOf(req.Batch), d.cfg.Now()
	// Steps may still be in flight when the caller has its answer, so they get a copy of the parts.
	var t api.Transaction
	content, err := (&api.Transaction{Parts: given.Parts}).MarshalVT()
	if err != nil || t.UnmarshalVT(content) != nil {
		panic(fmt.Sprintf("transaction %v cannot be copied", txn.IDOf(req.Id)))
	}
	groups, _ := batch.Groups(&t) // It has passed the check.
	who := identity{txn.IDOf(req.Id), xxhash.Sum64(content)}
	if d.join(who, req, done) {
		return
	}
	if refusal := d.admit(given, now); refusal != nil {
		done(&api.Response{Error: refusal})
		return
	}
	r := d.newRun(who, groups, d.expectedEpochs(groups))
	r.caller, r.answer = &api.Request{Caller: req.Caller, After: req.After, RecoveryEpoch: req.RecoveryEpoch, ProvedEpoch: req.ProvedEpoch}, d.expectCopies(who, req, done)
	if batch.OnlyReads(&t) {
		// No feed or backup has it, so it need follow nothing. Its votes would spread a reader's timestamp to others' writes.
		r.caller.After = 0
	}
	r.began, r.lastWaits = now, given.LastPartWaits
	for i, part := range t.Parts {
		r.parts[i].prepare = &api.Step{Part: part, Groups: groups, BeganUnixMilli: req.Id.UnixMilli - int64(given.WaitedMillis)}
	}
	d.vouchIfLarge(r, len(content))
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
	case req.Id.UnixMilli < now-lifetime:
		return &api.Error{Code: api.Code_CODE_ID_TOO_OLD, IdUnixMilli: now, Message: fmt.Sprintf(
			"the request ID is over %v old, and may no longer be remembered: an earlier attempt may have applied", batch.IDLifetime)}
	case req.Id.UnixMilli > now+lifetime:
		return &api.Error{Code: api.Code_CODE_INVALID, IdUnixMilli: now, Message: "the request ID is from the future: make IDs from the cluster's time"}
	}
	return nil
}

// admit counts t's prepares as sent, unless one of its groups is too busy, or down.
func (d *Driver) admit(t *api.Transaction, now clock.Wall) *api.Error {
	groups, _ := batch.Groups(t) // It has passed the check.
	if refusal := d.refuseIfDown(groups); refusal != nil {
		return refusal
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if group := d.intake.busy(groups, now); group != nil {
		return &api.Error{Code: api.Code_CODE_OVERLOADED, Message: fmt.Sprintf("too many transactions are waiting for key group %q", group)}
	}
	if t.LastPartWaits {
		groups = groups[:len(groups)-1] // Its prepare may never be sent.
	}
	d.intake.sent(groups, now)
	return nil
}

// Finish takes the transaction of a record to its end, unless it is already doing so. If a
// part cannot be reached it gives up after a while, so the caller must ask again.
func (d *Driver) Finish(record *txn.Record) {
	who := identity{record.ID, record.Digest}
	if d.isStuck(who) {
		return
	}
	d.mu.Lock()
	_, busy := d.adopted[who]
	if !busy {
		d.adopted[who] = struct{}{}
		d.counters.Adopted++
	}
	d.mu.Unlock()
	if !busy {
		r := d.newRun(who, record.Groups, record.ExpectedEpochs)
		r.mu.Lock()
		r.advanceAndUnlock()
	}
}

// forgetLater has a committed part's record deleted at the next Flush. The caller holds mu.
func (d *Driver) forgetLater(group []byte, id txn.ID) {
	step := d.forgetting[string(group)]
	if step == nil || len(step.Forget) == maxForgotten {
		step = &api.Step{Verb: api.Verb_VERB_FORGET, Group: slices.Clone(group)}
		d.forgets, d.forgetting[string(group)] = append(d.forgets, step), step
	}
	step.Forget = append(step.Forget, id[:])
}

// Flush deletes the records of the transactions that have ended since the last call, with one
// write for each key group. If that fails, the leaseholders will have it done again.
// It also vouches for the large transactions that are still being prepared.
func (d *Driver) Flush() {
	d.vouch()
	d.mu.Lock()
	steps, resolvedBy := d.forgets, d.resolvedBy
	d.forgets = nil
	clear(d.forgetting)
	d.mu.Unlock()
	for _, step := range steps {
		req := txn.Request(txn.ID(step.Forget[0]), step)
		req.Background, req.After = true, resolvedBy
		d.cfg.Send(req, func(*api.Response) {})
	}
}

// Counters returns the counts so far.
func (d *Driver) Counters() Counters {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.counters
}
