package etcdkv

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/session"
)

// stuck is a node that has sent each write to a range which cannot commit it.
type stuck struct {
	Backend
	sent atomic.Int64
}

func (s *stuck) Do(ctx context.Context, _ *api.Request) (*api.Response, error) {
	s.sent.Add(1)
	<-ctx.Done()
	return session.Refusal(api.Code_CODE_OUTCOME_UNKNOWN, "no answer"), nil
}

func TestWritesAreAnsweredBeforeTheirConnectionsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, put := new(stuck), &pb.PutRequest{Key: []byte("a")}
		s := &service{backend: backend, writes: new(Interrupter)}
		answers := make(chan codes.Code, 3)
		answer := func(_ any, err error) { answers <- status.Code(err) }
		writeEach := func() {
			go func() { answer(s.Put(t.Context(), put)) }()
			go func() { answer(s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: put.Key})) }()
			go func() {
				answer(s.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}))
			}()
			synctest.Wait()
		}
		wantEach := func(when string, want codes.Code) {
			if len(answers) != cap(answers) {
				t.Fatalf("%s, %d writes have an answer", when, len(answers))
			}
			for range cap(answers) {
				if got := <-answers; got != want {
					t.Errorf("%s, a write has %v, want %v", when, got, want)
				}
			}
		}

		writeEach()
		s.writes.Interrupt(func() {
			wantEach("as the connections close", codes.DataLoss)
			writeEach()
		})
		synctest.Wait()
		if wantEach("once they are closed", codes.Unavailable); backend.sent.Load() != 3 {
			t.Errorf("%d writes were sent, though only three came in time", backend.sent.Load())
		}

		s.writes.Resume()
		writeEach()
		s.writes.Interrupt(func() { wantEach("in a second interruption", codes.DataLoss) })
	})
}
