package ledgerapi

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/fanout"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// maxAnswersBytes is the most that gRPC's clients accept by default.
	maxAnswersBytes = 4 << 20
	// maxBatchEntries and maxFailureBytes keep a response under that: 50,000 receipts, and 10,000 errors with their names and tags.
	maxBatchEntries, maxFailureBytes = 50_000, 256
	receiptBytes, failureBytes       = 24, maxFailureBytes + 40
	// paymentEntries is what a call counts as if its answer has a payment's legs, which usually take under 1 KB.
	paymentEntries = 25
	// holdEntries is the same for each hold that a call may list, which takes up to 150 bytes.
	holdEntries = 4
	// longestMargin is the most of a caller's time that is kept for sending it the answers.
	longestMargin = time.Second
)

// CallCheck says why a caller may not make a call, given the full name of that call's method, or returns nil.
type CallCheck func(method string, req proto.Message) error

type checkKey struct{}

// WithCallCheck returns the context for a call that may lead to others, such as a batch.
func WithCallCheck(ctx context.Context, check CallCheck) context.Context {
	return context.WithValue(ctx, checkKey{}, check)
}

// inBatchKey marks the context of a batch's calls. Their cluster has been checked, and their errors go in their answers.
type inBatchKey struct{}

// Batch makes each call by the method that would take it alone.
func (s *Service) Batch(ctx context.Context, req *api.LedgerBatch) (*api.LedgerAnswers, error) {
	return run(ctx, s, func() (*api.LedgerAnswers, error) {
		resp := &api.LedgerAnswers{Answers: make([]*api.BatchAnswer, len(req.Calls))}
		if err := checkBatch(req); err != nil {
			return nil, err
		}
		timeout := router.DefaultTimeout
		if deadline, set := ctx.Deadline(); set {
			// A call that waited as long as the caller would take all the other answers with it.
			left := time.Until(deadline)
			timeout = left - min(left/4, longestMargin)
		}
		room := newAnswerRoom(req)
		s.runBatch(ctx, req, timeout, func(i int, answer *api.BatchAnswer) { resp.Answers[i] = room.fit(answer) })
		return resp, nil
	})
}

func checkBatch(req *api.LedgerBatch) error {
	if len(req.Calls) > ledger.MaxBatch {
		return fmt.Errorf("%w: a batch has at most %d calls, not %d", ledger.ErrInvalid, ledger.MaxBatch, len(req.Calls))
	}
	entries := 0
	for _, call := range req.Calls {
		entries += entriesOf(call)
	}
	if entries > maxBatchEntries {
		return fmt.Errorf("%w: a batch has at most %d postings and legs, not %d", ledger.ErrInvalid, maxBatchEntries, entries)
	}
	return nil
}

func entriesOf(call *api.BatchCall) int {
	if showsPayment(call) {
		return paymentEntries + len(call.GetReverse().GetTransfer().GetLegs())
	}
	if page := call.GetListHolds(); page != nil {
		return max(1, holdEntries*int(min(page.Limit, ledger.MaxList)))
	}
	return max(1, len(call.GetPostAll().GetPostings())+len(call.GetTransfer().GetLegs())+len(call.GetCapture().GetTransfer().GetLegs()))
}

func showsPayment(call *api.BatchCall) bool {
	return call.GetPayment() != nil || call.GetReverse() != nil
}

// answerRoom is what one response has for the answers that show payments, whose sizes their calls do not tell.
type answerRoom struct {
	mu    sync.Mutex
	bytes int
	used  bool
}

func newAnswerRoom(req *api.LedgerBatch) *answerRoom {
	r := &answerRoom{bytes: maxAnswersBytes - failureBytes*len(req.Calls)}
	for _, call := range req.Calls {
		if !showsPayment(call) {
			r.bytes -= receiptBytes * entriesOf(call)
		}
	}
	return r
}

const noRoomForAnswer = "the answers of this batch have passed 4 MiB, so repeat the call in another"

// fit returns answer, or an error that asks for a repeat. The first always fits, so repeating such calls comes to an end.
func (r *answerRoom) fit(answer *api.BatchAnswer) *api.BatchAnswer {
	if answer.GetPayment() == nil && answer.GetReverse() == nil {
		return answer
	}
	size := answer.SizeVT()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case size <= r.bytes || !r.used:
		r.bytes, r.used = r.bytes-size, true
	case answer.GetReverse() != nil:
		answer.Answer = failureOf(fmt.Errorf("%w: %s", client.ErrOutcomeUnknown, noRoomForAnswer))
	default:
		answer.Answer = failureOf(fmt.Errorf("%w: %s", client.ErrOverloaded, noRoomForAnswer))
	}
	return answer
}

// batchRun is one batch that has passed checkBatch.
type batchRun struct {
	*Service
	calls []*api.BatchCall
	// deliver is called once for each call, from any goroutine.
	deliver func(i int, answer *api.BatchAnswer)
}

// runBatch returns once it has delivered every answer. The calls have the given time, or less if the batch asks for that.
func (s *Service) runBatch(ctx context.Context, req *api.LedgerBatch, timeout time.Duration, deliver func(int, *api.BatchAnswer)) {
	if req.TimeoutMillis > 0 {
		timeout = min(timeout, time.Duration(req.TimeoutMillis)*time.Millisecond)
	}
	b := &batchRun{Service: s, calls: req.Calls, deliver: deliver}
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, inBatchKey{}, true), timeout)
	defer cancel()
	groups := fanout.Groups(req.Calls, func(call *api.BatchCall) (ledger.Merchant, bool) {
		m := call.GetPost().GetMerchant()
		region, number := account.InMessage(m)
		return ledger.Merchant{Region: region, Number: number}, m != nil
	})
	fanout.Each(ctx, len(groups), func(g int) {
		if i := groups[g][0]; len(groups[g]) == 1 {
			answer := new(api.BatchAnswer)
			b.answer(i, answer, b.one(ctx, b.calls[i], answer))
		} else {
			b.posts(ctx, groups[g])
		}
	})
}

func (b *batchRun) answer(i int, answer *api.BatchAnswer, err error) {
	if answer.Tag = b.calls[i].GetTag(); err != nil {
		answer.Answer = failureOf(err)
	}
	b.deliver(i, answer)
}

func failureOf(err error) *api.BatchAnswer_Error {
	text := err.Error()
	text = strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "")
	return &api.BatchAnswer_Error{Error: &api.CallError{Name: kindOf(err).name, Message: text}}
}

// checked makes one call, if the caller may.
func checked[Request proto.Message, Response any](
	ctx context.Context, method string, call func(context.Context, Request) (*Response, error), req Request,
) (*Response, error) {
	if err := mayCall(ctx, method, req); err != nil {
		return nil, err
	}
	return call(ctx, req)
}

func (b *batchRun) one(ctx context.Context, call *api.BatchCall, into *api.BatchAnswer) (err error) {
	switch {
	case call.GetBalance() != nil:
		a := new(api.BatchAnswer_Balance)
		a.Balance, err = checked(ctx, api.Ledger_Balance_FullMethodName, b.Balance, call.GetBalance())
		into.Answer = a
	case call.GetPost() != nil:
		a := new(api.BatchAnswer_Post)
		a.Post, err = checked(ctx, api.Ledger_Post_FullMethodName, b.Post, call.GetPost())
		into.Answer = a
	case call.GetTransfer() != nil:
		a := new(api.BatchAnswer_Transfer)
		a.Transfer, err = checked(ctx, api.Ledger_Transfer_FullMethodName, b.Transfer, call.GetTransfer())
		into.Answer = a
	case call.GetOpenAccount() != nil:
		a := new(api.BatchAnswer_OpenAccount)
		a.OpenAccount, err = checked(ctx, api.Ledger_OpenAccount_FullMethodName, b.OpenAccount, call.GetOpenAccount())
		into.Answer = a
	case call.GetGetAccount() != nil:
		a := new(api.BatchAnswer_GetAccount)
		a.GetAccount, err = checked(ctx, api.Ledger_GetAccount_FullMethodName, b.GetAccount, call.GetGetAccount())
		into.Answer = a
	case call.GetPostAll() != nil:
		a := new(api.BatchAnswer_PostAll)
		a.PostAll, err = checked(ctx, api.Ledger_PostAll_FullMethodName, b.PostAll, call.GetPostAll())
		into.Answer = a
	case call.GetHold() != nil:
		a := new(api.BatchAnswer_Hold)
		a.Hold, err = checked(ctx, api.Ledger_Hold_FullMethodName, b.Hold, call.GetHold())
		into.Answer = a
	case call.GetCapture() != nil:
		a := new(api.BatchAnswer_Capture)
		a.Capture, err = checked(ctx, api.Ledger_Capture_FullMethodName, b.Capture, call.GetCapture())
		into.Answer = a
	case call.GetVoid() != nil:
		a := new(api.BatchAnswer_Void)
		a.Void, err = checked(ctx, api.Ledger_Void_FullMethodName, b.Void, call.GetVoid())
		into.Answer = a
	case call.GetPayment() != nil:
		a := new(api.BatchAnswer_Payment)
		a.Payment, err = checked(ctx, api.Ledger_GetTransfer_FullMethodName, b.GetTransfer, call.GetPayment())
		into.Answer = a
	case call.GetReverse() != nil:
		a := new(api.BatchAnswer_Reverse)
		a.Reverse, err = checked(ctx, api.Ledger_Reverse_FullMethodName, b.Reverse, call.GetReverse())
		into.Answer = a
	case call.GetAdjustHold() != nil:
		a := new(api.BatchAnswer_AdjustHold)
		a.AdjustHold, err = checked(ctx, api.Ledger_AdjustHold_FullMethodName, b.AdjustHold, call.GetAdjustHold())
		into.Answer = a
	case call.GetListHolds() != nil:
		a := new(api.BatchAnswer_ListHolds)
		a.ListHolds, err = checked(ctx, api.Ledger_ListHolds_FullMethodName, b.ListHolds, call.GetListHolds())
		into.Answer = a
	default:
		err = fmt.Errorf("%w: the call is empty, or of a kind that this release does not know", ledger.ErrInvalid)
	}
	return err
}

// posts makes the calls at the given positions, which are posts to one account.
func (b *batchRun) posts(ctx context.Context, positions []int) {
	sent, posts := make([]int, 0, len(positions)), make([]ledger.MerchantPosting, 0, len(positions))
	for _, i := range positions {
		req := b.calls[i].GetPost()
		var p ledger.MerchantPosting
		err := mayCall(ctx, api.Ledger_Post_FullMethodName, req)
		if err == nil {
			p.Merchant, err = merchantOf(req.Merchant)
			p.Posting = posting(req.Posting)
		}
		if err != nil {
			b.answer(i, new(api.BatchAnswer), err)
		} else {
			sent, posts = append(sent, i), append(posts, p)
		}
	}
	outcomes, _ := b.books.PostEach(ctx, posts) // It has passed checkBatch.
	for n, outcome := range outcomes {
		b.answer(sent[n], &api.BatchAnswer{Answer: &api.BatchAnswer_Post{Post: receipt(outcome.Value)}}, outcome.Err)
	}
}
