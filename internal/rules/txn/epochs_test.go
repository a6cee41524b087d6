package txn_test

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/testkit/books"
)

// These epochs were started on clocks that were an hour wrong.
const (
	slowEpoch = ranges.RecoveryEpoch(modelUnixMilli*1000 - time.Hour/time.Microsecond)
	fastEpoch = ranges.RecoveryEpoch(modelUnixMilli*1000 + time.Hour/time.Microsecond)
)

var someID = &api.RequestID{UnixMilli: modelUnixMilli, Nonce: make([]byte, batch.NonceBytes)}

// ask takes one step of a transaction with one part, for a driver that expects the given epoch.
func (r *modelRange) ask(verb api.Verb, expected ranges.RecoveryEpoch) api.Standing {
	group := []byte("0}")
	step := &api.Step{Verb: verb, Group: group, Groups: [][]byte{group}, ExpectedEpoch: uint64(expected)}
	step.Part = &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Put{Put: &api.Put{Key: group}}}}}}
	if expected != 0 {
		step.ExpectedEpochs = []uint64{uint64(expected)}
	}
	return r.step(txn.Request(txn.IDOf(someID), step)).Vote.Standing
}

func TestARebuiltRangeAnswersByEpochsAndNotByTheirDates(t *testing.T) {
	const nothing, prepare, inquire, commit = api.Verb_VERB_UNSPECIFIED, api.Verb_VERB_PREPARE, api.Verb_VERB_INQUIRE, api.Verb_VERB_COMMIT
	type step struct {
		verb api.Verb
		// knows means that the driver knows of the recovery.
		knows bool
		want  api.Standing
	}
	for _, c := range []struct {
		name   string
		before api.Verb
		after  []step
	}{
		{"a new transaction commits at once", nothing, []step{{prepare, true, txn.Prepared}, {commit, true, txn.Committed}, {inquire, false, txn.Committed}}},
		{"a missing vote is lost for good", nothing, []step{{inquire, false, txn.Lost}, {prepare, true, txn.Lost}}},
		{"a late prepare gets no second vote", nothing, []step{{prepare, false, txn.Lost}}},
		{"an earlier yes is fenced", prepare, []step{{inquire, false, txn.Fenced}, {commit, false, txn.Fenced}}},
		{"an earlier no is not believed", inquire, []step{{inquire, false, txn.Lost}, {inquire, true, txn.Lost}}},
		{"a new no is not the earlier vote", nothing, []step{{inquire, true, txn.Refused}, {inquire, false, txn.Lost}}},
		{"a new yes is not the earlier vote", nothing, []step{{prepare, true, txn.Prepared}, {inquire, false, txn.Fenced}, {commit, true, txn.Fenced}}},
	} {
		for _, epoch := range []ranges.RecoveryEpoch{slowEpoch, fastEpoch} {
			r := newModel(1, recovery).ranges[0]
			if c.before != nothing {
				r.ask(c.before, 0)
			}
			r.holder.Epoch = epoch
			for i, s := range c.after {
				var expected ranges.RecoveryEpoch
				if s.knows {
					expected = epoch
				}
				if got := r.ask(s.verb, expected); got != s.want {
					t.Errorf("%s: in epoch %d, step %d got %v, want %v", c.name, epoch, i, got, s.want)
				}
			}
		}
	}
}

func TestARefusalByARebuiltRangeDoesNotHideACommit(t *testing.T) {
	m := newModel(1, recovery)
	var answer *api.Response
	req := &api.Request{Id: someID, Batch: m.books.Batch(&books.Op{Legs: []books.Leg{{Account: 0, Amount: -1}, {Account: 1, Amount: 1}}})}
	m.newDriver().Run(req, func(resp *api.Response) { answer = resp })
	for len(m.inFlight) > 0 {
		m.deliver(true)
	}
	if !answer.Result.GetSucceeded() {
		t.Fatalf("the first attempt got %v", answer)
	}

	// The first range goes back to a balance that cannot pay, and the second cannot be reached.
	m.survivor.holder.Epoch, m.survivor.keys["0}head"] = slowEpoch, batch.Record{Value: []byte("0 -100 0"), Version: 1}
	d := m.newDriver()
	d.LearnEpoch(ranges.EpochSpan{Space: api.Space_SPACE_USER, Span: m.books.Span(0), Epoch: slowEpoch})
	d.Run(req, func(resp *api.Response) { answer = resp })
	for i := 0; i < len(m.inFlight); i++ {
		if msg := m.inFlight[i]; m.rangeOf(msg.req) == m.ranges[0] {
			msg.done(m.survivor.step(msg.req))
		} else {
			msg.done(&api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}})
		}
	}
	if vote := m.survivor.memory[txn.IDOf(someID)].Vote; vote.GetStanding() != txn.Refused || answer.Error.GetCode() != api.Code_CODE_OUTCOME_UNKNOWN {
		t.Errorf("the rebuilt range voted %v, and the retry got %v: want a refusal, and an unknown outcome", vote, answer)
	}
}

// A range that has lost request IDs to damage takes none from the next ten minutes.
func TestACallerLearnsWhichIDsARescuedRangeTakes(t *testing.T) {
	m := newModel(1, messagesOnly)
	m.ranges[1].mark = modelUnixMilli + (9 * time.Minute).Milliseconds()
	send := func(unixMilli int64) (answer *api.Response) {
		b := m.books.Batch(&books.Op{Legs: []books.Leg{{Account: 0, Amount: -1}, {Account: 1, Amount: 1}}})
		m.newDriver().Run(&api.Request{Id: &api.RequestID{UnixMilli: unixMilli, Nonce: someID.Nonce}, Batch: b}, func(resp *api.Response) { answer = resp })
		for len(m.inFlight) > 0 {
			m.deliver(true)
		}
		return answer
	}
	first := send(modelUnixMilli)
	if second := send(first.Error.GetIdUnixMilli()); !second.Result.GetSucceeded() {
		t.Errorf("the first ID got %v, and one of the time that it named got %v", first, second)
	}
}

// The first driver's prepare of one part arrives, and then the caller turns to a driver that has not heard of the recovery.
func TestADriverThatHadNotHeardOfARecoveryGivesTheRetryADefiniteAnswer(t *testing.T) {
	m := newModel(1, messagesOnly)
	informed, other := m.newDriver(), m.newDriver()
	for i, r := range m.ranges {
		r.holder.Epoch = slowEpoch
		informed.LearnEpoch(ranges.EpochSpan{Space: api.Space_SPACE_USER, Span: m.books.Span(i), Epoch: slowEpoch})
	}
	req := &api.Request{Id: someID, Batch: m.books.Batch(&books.Op{Legs: []books.Leg{{Account: 0, Amount: -1}, {Account: 1, Amount: 1}}})}
	informed.Run(req, func(*api.Response) {})
	first := m.inFlight[0].req
	m.rangeOf(first).step(first)
	m.inFlight = nil

	for _, want := range []api.Code{api.Code_CODE_OUTCOME_UNKNOWN, api.Code_CODE_ABORTED} {
		var answer *api.Response
		other.Run(req, func(resp *api.Response) { answer = resp })
		for ; len(m.inFlight) > 0; m.inFlight = m.inFlight[1:] {
			msg := m.inFlight[0]
			m.rangeOf(msg.req).step(msg.req) // The answer to each step's first copy is lost.
			msg.done(m.rangeOf(msg.req).step(msg.req))
		}
		if answer.GetError().GetCode() != want {
			t.Fatalf("got %v, want %v, of which a router retries only an unknown outcome", answer, want)
		}
	}
}
