package transact

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// willing has holders that do whatever a step asks. Each region is a range, and votes for the day that is the length of its name.
type willing struct {
	*testing.T
	*Driver
	sent      []string
	transfers int
}

func newWilling(t *testing.T) *willing {
	w := &willing{T: t}
	regionOf := func(group []byte) []byte { return group[:len(group)-len("/{00000000}")] }
	send := func(req *api.Request, done func(*api.Response)) {
		step, result := batch.StepOf(req.Batch), &api.BatchResult{Succeeded: true}
		name, vote := fmt.Sprintf("%v %s", step.Verb, regionOf(step.Group))[len("VERB_"):], &api.Vote{Standing: txn.Prepared, Day: int64(len(regionOf(step.Group)))}
		switch {
		case step.Verb == api.Verb_VERB_COMMIT:
			name, vote = fmt.Sprint(name, " on ", step.CommitDay), &api.Vote{Standing: txn.Committed, Result: result}
		case len(step.AlsoForget) > 0:
			name = fmt.Sprint(name, " forgetting ", len(step.AlsoForget))
		}
		w.sent = append(w.sent, name)
		done(&api.Response{Vote: vote})
	}
	w.Driver = New(Config{Send: send, RangeOf: regionOf, Now: func() clock.Wall { return clock.Wall(time.Hour) }, Logger: slog.Default()})
	return w
}

// transferOf returns a request for a transfer between two regions.
func transferOf(number int, from, to string) *api.Request {
	transaction := new(api.Transaction)
	for i, region := range []string{from, to} {
		leg := &api.LegOp{Post: &api.Post{Id: []byte("t"), Data: fmt.Appendf(nil, "%032d ", 0)}}
		op := &api.LedgerOp{Account: fmt.Appendf(nil, "%s/{%08d}", region, i), Call: &api.LedgerOp_Leg{Leg: leg}}
		transaction.Parts = append(transaction.Parts, &api.Part{Commuting: true, Batch: batch.Calling(op)})
	}
	return &api.Request{
		Id:    &api.RequestID{UnixMilli: time.Hour.Milliseconds(), Nonce: fmt.Appendf(nil, "%0*d", batch.NonceBytes, number)},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: transaction}}}},
	}
}

func (w *willing) transfer(from, to string) {
	w.Helper()
	w.transfers++
	var outcome *api.Response
	w.Driver.Run(transferOf(w.transfers, from, to), func(resp *api.Response) { outcome = resp })
	if !outcome.GetResult().GetSucceeded() {
		w.Fatalf("the transfer got %v", outcome)
	}
}

func (w *willing) expectSent(want string) {
	w.Helper()
	if got := strings.Join(w.sent, ", "); got != want {
		w.Fatalf("it sent %q, want %q", got, want)
	}
	w.sent = nil
}

// A recovery can apply an entry that never committed, and to only some of a range's accounts. So none may both vote and post.
func TestLegsInOneRangeAllVoteBeforeAnyIsPosted(t *testing.T) {
	w := newWilling(t)
	w.transfer("east", "east")
	w.expectSent("PREPARE east, PREPARE east, COMMIT east on 4, COMMIT east on 4")
}

func TestLegsShareTheLatestDayAndAreForgottenInPassing(t *testing.T) {
	w := newWilling(t)
	w.transfer("east", "central")
	w.expectSent("PREPARE east, PREPARE central, COMMIT east on 7, COMMIT central on 7")
	w.transfer("west", "east")
	w.expectSent("PREPARE west, PREPARE east forgetting 1, COMMIT west on 4, COMMIT east on 4")
	for range passingFlushes - 1 {
		w.Flush()
	}
	w.expectSent("")
	w.Flush()
	w.expectSent("FORGET east forgetting 1, FORGET central forgetting 1, FORGET west forgetting 1")
}
