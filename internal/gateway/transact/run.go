package transact

import (
	"bytes"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// run is one attempt to take a transaction to its end. It is over when no step is in flight.
type run struct {
	driver *Driver
	identity
	// epochs is Step.ExpectedEpochs. It never changes, so that all the run's votes are of one history of each range.
	epochs []uint64
	// caller has what the steps take over from the caller's request. It is nil if a leaseholder asked for the run.
	caller *api.Request
	// began is when the caller's prepares were counted in the driver's intake.
	began clock.Wall
	// lastWaits is Transaction.LastPartWaits.
	lastWaits bool
	// ofLegs means that the run is a caller's, and is a transfer: its first part is a leg, and the others are legs or claims.
	ofLegs bool
	// unlessDriven is as in an adoption.
	unlessDriven bool
	// vouched is when the driver last vouched for the run. It belongs to Flush.
	vouched clock.Wall

	mu    sync.Mutex
	poll  txn.Poll
	parts []part
	// awaited counts the steps in flight.
	awaited int
	// answer is nil once the caller has had one. ended means that every part has been resolved.
	answer func(*api.Response)
	ended  bool
}

// part is what a run knows of one part.
type part struct {
	group []byte
	// rangeName is by Config.RangeOf, and is set only in a transfer.
	rangeName string
	// prepare is the caller's part, until it has been sent.
	prepare *api.Step
	// sent is the last step to be sent. Each is sent once, since Config.Send retries.
	sent api.Verb
	// answer has the part's latest vote, or its first final one. failure is the error of the last step that got none.
	answer  *api.Response
	failure *api.Error
}

func (p *part) standing() api.Standing { return p.answer.GetVote().GetStanding() }

func (d *Driver) newRun(who identity, groups [][]byte, epochs []uint64) *run {
	r := &run{driver: d, identity: who, epochs: epochs, poll: txn.NewPoll(len(groups)), parts: make([]part, len(groups))}
	for i, group := range groups {
		r.parts[i].group = group
	}
	return r
}

func (r *run) hear(i int, asked api.Verb, resp *api.Response) {
	if resp.Vote.GetDriven() {
		r.leave()
		return
	}
	if resp.RecoveryEpoch > r.expectedEpoch(i) {
		r.driver.LearnEpoch(ranges.EpochSpan{Span: keys.GroupSpan(r.parts[i].group), Space: api.Space_SPACE_USER, Epoch: ranges.RecoveryEpoch(resp.RecoveryEpoch)})
	}
	if asked == api.Verb_VERB_PREPARE && !r.waits(i) {
		r.driver.mu.Lock()
		r.driver.intake.answered(r.parts[i].group, r.began)
		r.driver.mu.Unlock()
	}
	r.mu.Lock()
	r.awaited--
	if p := &r.parts[i]; resp.Vote == nil {
		p.failure = resp.Error
	} else if r.poll.Hear(i, asked, resp.Vote); p.standing() < txn.Committed {
		p.answer = resp
	}
	r.advanceAndUnlock()
}

// advanceAndUnlock does whatever the answers so far call for.
func (r *run) advanceAndUnlock() {
	verdict := r.poll.Verdict()
	type send struct {
		part int
		req  *api.Request
	}
	sends := make([]send, 0, 4)
	for i := range r.parts {
		if req := r.next(i, verdict); req != nil {
			sends = append(sends, send{i, req})
		}
	}
	r.awaited += len(sends)
	var missing [][]byte
	if !r.ended && (verdict == api.Verb_VERB_FORGET || r.awaited == 0) {
		r.end(verdict)
		missing = r.missing(verdict)
	}
	answer, outcome := r.answer, (*api.Response)(nil)
	if answer != nil {
		if outcome = r.outcome(verdict); outcome != nil {
			// A refusal too tells the caller of writes, which its next must follow.
			r.answer, outcome.Timestamp = nil, r.latest()
		}
	}
	r.mu.Unlock()

	r.driver.noteOutage(r.identity, missing)
	for _, s := range sends {
		verb := batch.StepOf(s.req.Batch).Verb
		r.driver.cfg.Send(s.req, func(resp *api.Response) { r.hear(s.part, verb, resp) })
	}
	if outcome != nil {
		r.driver.count(outcome)
		answer(outcome)
	}
}

// waits reports whether a part is prepared only once all the others have voted yes. None of those can
// then be aborted until this one has voted no, so they all hold their locks while it is tried.
func (r *run) waits(part int) bool { return r.lastWaits && part == len(r.parts)-1 }

// next returns the step that is due for a part, or nil.
func (r *run) next(i int, verdict api.Verb) *api.Request {
	p := &r.parts[i]
	if r.waits(i) && verdict != api.Verb_VERB_INQUIRE {
		p.prepare = nil // The others' votes have decided.
	}
	step := p.prepare
	switch {
	case step != nil && r.waits(i) && r.find(func(v *api.Vote) bool { return v.GetStanding() != txn.Prepared }) < i:
		return nil
	case step != nil:
		step.Verb, p.prepare = api.Verb_VERB_PREPARE, nil
	case i > 0 && r.asksFirst(), verdict == p.sent, verdict == api.Verb_VERB_FORGET, !r.poll.Needs(i, verdict):
		return nil
	case verdict == api.Verb_VERB_INQUIRE && p.sent == api.Verb_VERB_PREPARE && p.failure == nil:
		return nil // An inquiry would abort a prepare that is only waiting for its turn.
	default:
		step = &api.Step{Verb: verdict, UnlessDriven: r.asksFirst()}
		if verdict == api.Verb_VERB_COMMIT || verdict == api.Verb_VERB_SETTLE_COMMIT {
			step.CommitTime, step.CommitDay = int64(r.poll.CommitTime()), r.poll.CommitDay()
		}
	}
	step.Group, step.Digest, p.sent = p.group, r.digest, step.Verb
	step.ExpectedEpochs, step.ExpectedEpoch = r.epochs, r.expectedEpoch(i)
	req := txn.Request(r.id, step)
	if step.Verb == api.Verb_VERB_PREPARE {
		req.After = r.caller.After
	}
	if r.ofLegs {
		r.driver.forgetInPassing(p.rangeName, req)
	}
	if req.Caller = r.caller.GetCaller(); i == 0 && step.Verb == api.Verb_VERB_PREPARE {
		req.RecoveryEpoch, req.ProvedEpoch = r.caller.RecoveryEpoch, r.caller.ProvedEpoch // They are about the first key.
	}
	return req
}

// end follows the last resolution, or else the failure of the last step that could be sent.
func (r *run) end(verdict api.Verb) {
	d, resolved := r.driver, verdict == api.Verb_VERB_FORGET
	r.ended = true
	torn := r.torn()
	if resolved && torn != nil {
		d.cfg.Logger.Error("a transaction has committed, and a recovery or restore may have lost its part in one key group",
			"transaction", r.id.String(), "group", keys.Text(torn.group))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.caller == nil {
		delete(d.adopted, adoption{r.identity, r.unlessDriven})
		d.counters.Adopted++
	}
	if !resolved {
		return
	}
	if torn != nil {
		d.counters.Torn++
	}
	d.forgets.resolvedBy = max(d.forgets.resolvedBy, r.latest())
	for i := range r.parts {
		if r.poll.Needs(i, verdict) {
			d.forgets.add(r, &r.parts[i])
		}
	}
}

// missing returns the groups that a run which has ended could not reach with its verdict.
func (r *run) missing(verdict api.Verb) (groups [][]byte) {
	for i, p := range r.parts {
		if verdict != api.Verb_VERB_FORGET && p.sent == verdict && r.poll.Needs(i, verdict) && unreachable(p.failure) {
			groups = append(groups, bytes.Clone(p.group))
		}
	}
	return groups
}

// torn returns a part that may be missing from a transaction that has committed, or nil. A restored
// range has forgotten its finished parts too, but a backup is of one instant, so it has their writes.
func (r *run) torn() *part {
	if r.find(func(v *api.Vote) bool { return v.GetStanding() == txn.Committed }) < 0 {
		return nil
	}
	i := r.find(func(v *api.Vote) bool {
		standing := v.GetStanding()
		return standing == txn.Refused || standing == txn.Lost && v.RecoveryEpoch != 0 || standing == txn.Committed && v.Error != nil
	})
	if i < 0 {
		return nil
	}
	return &r.parts[i]
}

// find returns the position of the first part whose vote, which may be nil, matches. It returns -1 if none does.
func (r *run) find(matches func(*api.Vote) bool) int {
	for i := range r.parts {
		if matches(r.parts[i].answer.GetVote()) {
			return i
		}
	}
	return -1
}
