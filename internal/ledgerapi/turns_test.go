package ledgerapi

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// afterDepartures returns turns with 20 calls at work, after the callers of 80 more have left.
func afterDepartures(t *testing.T, short *bool) *turns {
	turns := newTurns(func() bool { return *short })
	gone, leave := context.WithCancel(t.Context())
	for range 100 {
		if err := turns.begin(gone); err != nil {
			t.Fatal(err)
		}
	}
	leave()
	for range 80 {
		turns.end(gone, client.ErrOutcomeUnknown)
	}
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
				turns.end(t.Context(), nil)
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
