package ledgerapi

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// eagerCaller sends batches of balances for as long as they are read, and takes answers only when the test does.
type eagerCaller struct {
	grpc.ServerStream
	ctx     context.Context
	left    int
	sent    atomic.Int64
	answers chan int
}

const eagerBatch = 1000

func (c *eagerCaller) Context() context.Context { return c.ctx }

func (c *eagerCaller) Recv() (*api.LedgerBatch, error) {
	if c.left--; c.left < 0 {
		return nil, io.EOF
	}
	req := new(api.LedgerBatch)
	for range eagerBatch {
		req.Calls = append(req.Calls, &api.BatchCall{Call: &api.BatchCall_Balance{Balance: &api.BalanceRequest{Merchant: &api.Merchant{Region: "east", Number: 1}}}})
	}
	c.sent.Add(eagerBatch)
	return req, nil
}

func (c *eagerCaller) Send(resp *api.LedgerAnswers) error {
	select {
	case c.answers <- len(resp.Answers):
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func TestAStreamReadsNoFurtherThanItsCallerDoes(t *testing.T) {
	const batches = 30
	for _, leaves := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := New("", func(context.Context, *api.Request) (*api.Response, error) {
				return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{}}}}, nil
			}, nil)
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			caller, ended := &eagerCaller{ctx: ctx, left: batches, answers: make(chan int)}, make(chan error)
			go func() { ended <- s.BatchStream(caller) }()
			// The answers that are being sent, of which there are at most as many, no longer count.
			if synctest.Wait(); caller.sent.Load() < ledger.MaxBatch || caller.sent.Load() > 2*(ledger.MaxBatch+eagerBatch) {
				t.Errorf("it has read %d calls", caller.sent.Load())
			}
			if leaves {
				if leave(); !errors.Is(<-ended, context.Canceled) {
					t.Error("the stream has ended for another reason")
				}
				return
			}
			for answered := 0; answered < batches*eagerBatch; {
				answered += <-caller.answers
			}
			if err := <-ended; err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAStreamThatOwesAnswersDoesNotEndWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New("", func(context.Context, *api.Request) (*api.Response, error) {
			<-t.Context().Done()
			return nil, context.Canceled
		}, nil)
		ctx, leave := context.WithCancel(context.Background())
		ended := make(chan error)
		go func() { ended <- s.BatchStream(&eagerCaller{ctx: ctx, left: 1}) }()
		synctest.Wait()
		leave()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("a stream that has answered nothing ended with %v", err)
		}
	})
}
