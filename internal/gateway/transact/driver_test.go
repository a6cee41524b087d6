package transact

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// scripted drives one transaction of the groups a and b, whose steps the test answers.
type scripted struct {
	*testing.T
	*Driver
	now     clock.Wall
	sent    []string
	pending map[string]func(*api.Response)
	request *api.Request
	outcome *api.Response
	// record is what a holder would have of the last prepare.
	record *txn.Record
}

func newScripted(t *testing.T) *scripted {
	s := &scripted{T: t, now: clock.Wall(time.Hour), pending: map[string]func(*api.Response){}}
	send := func(req *api.Request, done func(*api.Response)) {
		step := batch.StepOf(req.Batch)
		name := fmt.Sprintf("%v %s", step.Verb, step.Group)[len("VERB_"):]
		if step.Verb == api.Verb_VERB_PREPARE {
			s.record = &txn.Record{Age: txn.Age{ID: txn.IDOf(req.Id)}, Digest: step.Digest, Groups: step.Groups}
		}
		if step.StillPreparing {
			name = "VOUCH " + string(step.Group)
		}
		s.sent, s.pending[name] = append(s.sent, name), done
	}
	s.Driver = New(Config{Send: send, Now: func() clock.Wall { return s.now }, Logger: slog.Default()})
	return s
}

func begin(t *testing.T, lastWaits bool, valueBytes int) *scripted {
	s, transaction := newScripted(t), &api.Transaction{LastPartWaits: lastWaits}
	for _, key := range []string{"a", "b"} {
		put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: make([]byte, valueBytes)}}}
		transaction.Parts = append(transaction.Parts, &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{put}}})
	}
	s.request = &api.Request{
		Id:    &api.RequestID{UnixMilli: s.now.UnixMilli(), Nonce: make([]byte, batch.NonceBytes)},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: transaction}}}},
	}
	s.submit()
	return s
}

func (s *scripted) submit() {
	s.outcome = nil
	s.Driver.Run(s.request, func(resp *api.Response) { s.outcome = resp })
}

func (s *scripted) expectSent(want string) {
	s.Helper()
	if got := fmt.Sprint(s.sent); got != "["+want+"]" {
		s.Fatalf("it sent %s, want [%s]", got, want)
	}
	s.sent = nil
}

func yes() *api.Response { return &api.Response{Vote: &api.Vote{Standing: txn.Prepared}} }

func declined() *api.Response {
	return &api.Response{Timestamp: 77, Vote: &api.Vote{Standing: txn.Refused, Error: &api.Error{Code: api.Code_CODE_OUT_OF_BOUNDS}}}
}

func TestALastPartThatWaitsIsTriedOnlyWhileTheOthersHoldTheirLocks(t *testing.T) {
	s := begin(t, true, 0)
	s.expectSent("PREPARE a")
	s.pending["PREPARE a"](yes())
	s.expectSent("PREPARE b")
	s.pending["PREPARE b"](declined())
	if s.expectSent("ABORT a"); s.outcome.GetError().GetPart() != 1 || len(s.intake) > 0 {
		t.Errorf("the outcome is %v, and %d groups are awaited", s.outcome, len(s.intake))
	}

	s = begin(t, true, 0)
	s.pending["PREPARE a"](declined())
	s.expectSent("PREPARE a ABORT b")
	s.pending["ABORT b"](&api.Response{Vote: &api.Vote{Standing: txn.Refused}})
	if s.outcome.GetError().GetCode() != api.Code_CODE_OUT_OF_BOUNDS || len(s.intake) > 0 {
		t.Errorf("the outcome is %v, and %d groups are awaited", s.outcome, len(s.intake))
	}
}

func TestACopyJoinsTheRunningTransaction(t *testing.T) {
	s := begin(t, false, 0)
	s.expectSent("PREPARE a PREPARE b")
	var ofCopy *api.Response
	s.Driver.Run(s.request, func(resp *api.Response) { ofCopy = resp })
	s.expectSent("")
	s.pending["PREPARE a"](yes())
	s.pending["PREPARE b"](declined())
	if ofCopy == s.outcome || ofCopy.GetError().GetCode() != api.Code_CODE_OUT_OF_BOUNDS || len(s.intake)+len(s.running) > 0 {
		t.Errorf("the copy got %v, and the original %v", ofCopy, s.outcome)
	}
	s.sent = nil
	s.submit()
	s.expectSent("PREPARE a PREPARE b")
}

func TestADeclineHasTheTimestampOfWhatItSaw(t *testing.T) {
	s := begin(t, false, 0)
	s.pending["PREPARE a"](yes())
	if s.pending["PREPARE b"](declined()); s.outcome.GetTimestamp() != 77 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestADriverVouchesForALargeTransactionUntilItsPreparesAreAnswered(t *testing.T) {
	for valueBytes, want := range map[int]string{0: "", largeBytes / 2: "VOUCH a VOUCH b"} {
		s := begin(t, false, valueBytes)
		flushAfter := func(d time.Duration, want string) {
			t.Helper()
			s.now, s.sent = s.now.Add(d), nil
			s.Flush()
			s.expectSent(want)
		}
		flushAfter(vouchEvery-1, "")
		flushAfter(1, want)
		s.pending["PREPARE a"](yes())
		flushAfter(vouchEvery, want)
		s.pending["PREPARE b"](failure(api.Code_CODE_UNAVAILABLE, ""))
		flushAfter(vouchEvery, "")
	}
}

func TestARangeThatIsDownCostsOneStepAtATimeHoweverManyTransactionsNeedIt(t *testing.T) {
	s, timedOut := begin(t, false, 0), failure(api.Code_CODE_UNAVAILABLE, "")
	s.pending["PREPARE a"](yes())
	s.pending["PREPARE b"](timedOut)
	s.pending["INQUIRE b"](timedOut)
	s.expectSent("PREPARE a PREPARE b INQUIRE b")
	for _, probed := range []*api.Response{timedOut, {Vote: new(api.Vote)}} {
		for range 3 {
			s.Finish(s.record, true)
			if s.submit(); s.outcome.GetError().GetCode() != api.Code_CODE_UNAVAILABLE {
				t.Fatalf("a new transaction got %v", s.outcome)
			}
		}
		s.expectSent("FORGET b")
		s.pending["FORGET b"](probed)
	}
	s.Finish(s.record, true)
	s.submit()
	s.expectSent("INQUIRE a INQUIRE b PREPARE a PREPARE b")
}

func TestOnlyATransactionThatWritesFollowsItsCallersTimestamp(t *testing.T) {
	s := begin(t, false, 1)
	s.request.After = 99
	var passedOn int64
	s.cfg.Send = func(req *api.Request, _ func(*api.Response)) { passedOn = max(passedOn, req.After) }
	for i, want := range []int64{s.request.After, 0} {
		op := batch.TransactionOf(s.request.Batch).Parts[i].Batch.ThenOps[0]
		op.Op, passedOn = &api.Op_Get{Get: &api.Get{Key: op.GetPut().Key}}, 0
		if s.submit(); passedOn != want || s.outcome != nil {
			t.Errorf("with %d of 2 parts that only read, the holders were given the timestamp %d, and the outcome is %v", i+1, passedOn, s.outcome)
		}
	}
}

func TestOnlyANodeThatKnowsTheTimeBlamesAnID(t *testing.T) {
	for _, c := range []struct {
		off       time.Duration
		knowsTime bool
		want      api.Code
	}{
		{3 * time.Hour, true, api.Code_CODE_ID_TOO_OLD},
		{-3 * time.Hour, true, api.Code_CODE_INVALID},
		{3 * time.Hour, false, api.Code_CODE_UNAVAILABLE},
		{-3 * time.Hour, false, api.Code_CODE_UNAVAILABLE},
	} {
		s := begin(t, false, 0)
		s.now, s.cfg.KnowsTime = s.now.Add(c.off), func() bool { return c.knowsTime }
		s.submit()
		if got := s.outcome.GetError(); got.GetCode() != c.want || (got.IdUnixMilli != 0) != c.knowsTime {
			t.Errorf("%+v: the answer is %v", c, got)
		}
	}
}
