package ledgerapi

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// afterDepartures returns turns with 20 calls at work, after the callers of 80 more have left.
func afterDepartures(t *testing.T, short *bool) *turns {
	turns := newTurns(func() bool { return *short })
	gone, leave := context.WithCancel(t.Context())
	turns.wary = waryAnswers
	for n := range 100 {
		ctx := gone
		if n < 20 {
			ctx = t.Context()
		}
		go func() {
			_ = turns.run(ctx, func() error { return nil }, func() error {
				<-ctx.Done()
				return client.ErrOutcomeUnknown
			})
		}()
	}
	synctest.Wait()
	leave()
	synctest.Wait()
	return turns
}

func TestCallsWaitOnlyWhileCallersLeaveANodeThatIsShortOfCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short := false
		turns := afterDepartures(t, &short)
		if short = true; turns.begin(t.Context()) != nil {
			t.Error("callers that left a node with CPU to spare have kept a call out")
		}
		turns, began := afterDepartures(t, &short), time.Now()
		if err := turns.begin(t.Context()); !errors.Is(err, client.ErrOverloaded) || time.Since(began) != maxTurnWait {
			t.Errorf("after %v, a call beyond the limit got %v", time.Since(began), err)
		}
		if short = false; turns.begin(t.Context()) != nil {
			t.Error("calls that are stuck keep others out, though the node has CPU again")
		}
	})
}

func TestCallersThatLeaveARangeThatIsDownKeepNoCallOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New("", func(ctx context.Context, _ *api.Request) (*api.Response, error) {
			<-ctx.Done()
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
		}, nil)
		s.Short = func() bool { return true }
		for n := range 100 {
			go func() {
				ctx, leave := context.WithTimeout(t.Context(), time.Duration(1+n/80*9)*time.Second)
				defer leave()
				_, _ = s.Post(ctx, &api.PostRequest{Merchant: &api.Merchant{Region: "west", Number: 1}, Posting: &api.Posting{Id: "a"}})
			}()
		}
		time.Sleep(2 * time.Second)
		if err := s.turns.begin(t.Context()); err != nil {
			t.Errorf("a call for another range got %v", err)
		}
		time.Sleep(10 * time.Second)
	})
}

// The node is short of CPU, the west is down, and callers leave after a second.
func TestTransfersToARangeThatIsDownKeepNoOtherCallOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New("", func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if bytes.HasPrefix(req.Batch.ThenOps[0].GetLedger().GetAccount(), []byte("west")) {
				<-ctx.Done()
				return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}, nil
			}
			return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{}}}}, nil
		}, nil)
		s.Short = func() bool { return true }
		var calls sync.WaitGroup
		var refused atomic.Int64
		for n := range 1000 {
			payee := ledger.Merchant{Region: []string{"east", "west"}[n%2], Number: 2}
			calls.Go(func() {
				ctx, leave := context.WithTimeout(t.Context(), time.Second)
				defer leave()
				legs := []ledger.Leg{{Merchant: ledger.Merchant{Region: "east", Number: 1}}, {Merchant: payee}}
				_, err := s.inTurn(ctx, ledger.Transfer{Legs: legs}, func() ([]ledger.Receipt, error) {
					if payee.Region == "west" {
						<-ctx.Done()
						return nil, client.ErrOutcomeUnknown
					}
					time.Sleep(200 * time.Millisecond)
					return nil, nil
				})
				if err != nil && payee.Region == "east" {
					refused.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if calls.Wait(); refused.Load() > 0 {
			t.Errorf("%d of 500 transfers within the east failed", refused.Load())
		}
	})
}

func TestTransfersTakeTurnsFromADepartureUntilCallersStay(t *testing.T) {
	turns, reached := newTurns(func() bool { return true }), 0
	run := func(ctx context.Context) {
		_ = turns.run(ctx, func() error { reached++; return nil }, ctx.Err)
	}
	gone, leave := context.WithCancel(t.Context())
	leave()
	run(t.Context())
	if run(gone); reached > 0 {
		t.Error("accounts were read before any caller had left")
	}
	for range 2 * waryAnswers {
		run(t.Context())
	}
	if reached != waryAnswers {
		t.Errorf("%d transfers took turns", reached)
	}
}

func TestTheNewestCallWhoseCallerIsStillThereGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := afterDepartures(t, new(true))
		turns.limit = 19 // Calls then start one at a time.
		leaving, leave := context.WithCancel(t.Context())
		started := make(chan int, 3)
		for i, ctx := range []context.Context{t.Context(), t.Context(), leaving} {
			go func() {
				if turns.begin(ctx) == nil {
					started <- i
				}
			}()
			synctest.Wait()
		}
		leave()
		var order []int
		for synctest.Wait(); len(order) < 2; order = append(order, <-started) {
			for len(started) == 0 {
				turns.limit -= 1.0 / answersPerLoss
				turns.end(true, false)
				synctest.Wait()
			}
		}
		if !slices.Equal(order, []int{1, 0}) {
			t.Errorf("the calls started in the order %v", order)
		}
	})
}

func TestACopySharesReceiptsAndNotErrors(t *testing.T) {
	for _, failure := range []error{nil, context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			var joined copies
			call := func(id string, seq int64, err error) *api.Receipt {
				resp, _ := joined.join(t.Context(), &api.LedgerTransferRequest{Id: id}, func() (*api.LedgerTransferResponse, error) {
					time.Sleep(time.Second)
					return &api.LedgerTransferResponse{Receipts: []*api.Receipt{{Seq: seq}}}, err
				})
				return resp.Receipts[0]
			}
			first, other := make(chan *api.Receipt), make(chan *api.Receipt)
			go func() { first <- call("a", 1, failure) }()
			go func() { other <- call("b", 3, nil) }()
			synctest.Wait()
			if got := call("a", 2, nil); (got.Seq == 1) != (failure == nil) || got.Repeat != (failure == nil) {
				t.Errorf("after the error %v, the copy got %v", failure, got)
			}
			if first, other := <-first, <-other; first.Repeat || other.Seq != 3 || len(joined.running) > 0 {
				t.Errorf("the original got %v, and another transfer %v", first, other)
			}
		})
	}
}
