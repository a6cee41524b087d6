package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/api"
)

// batcher makes many of the ledger's calls at once. It is safe for concurrent use.
type batcher struct {
	books api.LedgerClient
	// lacking means that a node has not known the call Batch, as in release 0.4.
	lacking atomic.Bool
	// singles has a place for each call that is being made alone.
	singles chan struct{}
}

func newBatcher(books api.LedgerClient) *batcher {
	return &batcher{books: books, singles: make(chan struct{}, accountsAtOnce)}
}

// call returns an answer or an error for each of calls. One that fails in the batch is made again
// alone, and so is repeated and reported as any command's call is.
func (b *batcher) call(ctx context.Context, calls []*api.BatchCall) ([]*api.BatchAnswer, []error) {
	answers, failures := make([]*api.BatchAnswer, len(calls)), make([]error, len(calls))
	// stop is an error that the rest would only meet again, each after the whole timeout.
	var stop atomic.Pointer[error]
	if len(calls) > 1 && !b.lacking.Load() {
		resp, err := b.books.Batch(ctx, &api.LedgerBatch{Calls: calls})
		if errors.Is(err, errLacksCall) {
			b.lacking.Store(true)
		} else if err != nil && ledgerErrorName(err) == "" {
			stop.Store(&err)
		}
		copy(answers, resp.GetAnswers())
	}
	var alone sync.WaitGroup
	for i, answer := range answers {
		if answer != nil && answer.GetError() == nil {
			continue
		}
		b.singles <- struct{}{}
		alone.Go(func() {
			defer func() { <-b.singles }()
			if earlier := stop.Load(); earlier != nil {
				failures[i] = *earlier
			} else if answers[i], failures[i] = b.alone(ctx, calls[i]); failures[i] != nil && ledgerErrorName(failures[i]) == "" {
				stop.Store(&failures[i])
			}
		})
	}
	alone.Wait()
	return answers, failures
}

func (b *batcher) alone(ctx context.Context, call *api.BatchCall) (*api.BatchAnswer, error) {
	switch call := call.Call.(type) {
	case *api.BatchCall_GetAccount:
		resp, err := b.books.GetAccount(ctx, call.GetAccount)
		return &api.BatchAnswer{Answer: &api.BatchAnswer_GetAccount{GetAccount: resp}}, err
	case *api.BatchCall_PostAll:
		resp, err := b.books.PostAll(ctx, call.PostAll)
		return &api.BatchAnswer{Answer: &api.BatchAnswer_PostAll{PostAll: resp}}, err
	case *api.BatchCall_Transfer:
		resp, err := b.books.Transfer(ctx, call.Transfer)
		return &api.BatchAnswer{Answer: &api.BatchAnswer_Transfer{Transfer: resp}}, err
	}
	panic(fmt.Sprintf("no command sends %T in a batch", call.Call))
}
