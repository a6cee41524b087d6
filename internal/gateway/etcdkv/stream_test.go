package etcdkv

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// sendingTo is a stream that hands each chunk to a function.
type sendingTo struct {
	grpc.ServerStream
	send func() error
}

func (sendingTo) Context() context.Context             { return context.Background() }
func (s sendingTo) Send(*pb.RangeStreamResponse) error { return s.send() }

func TestAnUnreadStreamCountsAgainstMemory(t *testing.T) {
	_, s := newFake(make([]byte, batch.MaxValueBytes), numbered("%02d", 30)...)
	s.controller = admission.New(admission.Config{Memory: admission.Budget(0)})
	everything, read := &pb.RangeRequest{Key: first, RangeEnd: noEnd}, sendingTo{send: func() error { return nil }}
	meanwhile := s.RangeStream(everything, sendingTo{send: func() error { return s.RangeStream(everything, read) }})
	if !errors.Is(meanwhile, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("beside one that is unread, a stream got %v", meanwhile)
	}
	if err := s.RangeStream(everything, read); err != nil {
		t.Errorf("afterwards, one got %v", err)
	}
}
