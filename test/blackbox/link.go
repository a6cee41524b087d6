package main

import (
	"context"
	"errors"
	"io"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// link is the connection to one node.
type link struct {
	conn  *grpc.ClientConn
	kv    api.KVClient
	admin api.AdminClient
	etcd  etcdserverpb.KVClient

	mu     sync.Mutex
	stream *stream // The latest, which may have broken.
}

type stream struct {
	outbox  chan *api.Request
	broken  context.Context
	tags    uint64   // Guarded by the link's mu.
	waiting sync.Map // A tag, to the channel for its response.
}

func (l *link) send(ctx context.Context, req *api.Request) (*api.Response, error) {
	l.mu.Lock()
	if l.stream == nil || l.stream.broken.Err() != nil {
		l.stream = openStream(l.kv)
	}
	s := l.stream
	s.tags++
	req.Tag = s.tags
	l.mu.Unlock()

	answer := make(chan *api.Response, 1)
	s.waiting.Store(req.Tag, answer)
	defer s.waiting.Delete(req.Tag)
	for outbox := s.outbox; ; {
		select {
		case outbox <- req:
			outbox = nil
		case resp := <-answer:
			return resp, nil
		case <-s.broken.Done():
			return nil, errors.New("the stream broke")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// etcdRange calls Range or RangeStream, whose parts must merge into the same answer.
func (l *link) etcdRange(ctx context.Context, req *etcdserverpb.RangeRequest, streamed bool) (*etcdserverpb.RangeResponse, error) {
	if !streamed {
		return l.etcd.Range(ctx, req)
	}
	call, err := l.etcd.RangeStream(ctx, req)
	if err != nil {
		return nil, err
	}
	whole := &etcdserverpb.RangeResponse{}
	for {
		part, err := call.Recv()
		if errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return nil, err
		}
		proto.Merge(whole, part.RangeResponse)
	}
}

// openStream never abandons a silent stream: what a paused node does with the
// requests that queued for it is the point.
func openStream(kv api.KVClient) *stream {
	ctx, fail := context.WithCancel(context.Background())
	s := &stream{outbox: make(chan *api.Request), broken: ctx}
	go func() {
		defer fail()
		call, err := kv.Stream(ctx)
		if err != nil {
			return
		}
		go func() {
			defer fail()
			for {
				frame, err := call.Recv()
				if err != nil {
					return
				}
				for _, resp := range frame.Responses {
					if answer, ok := s.waiting.LoadAndDelete(resp.Tag); ok {
						answer.(chan *api.Response) <- resp
					}
				}
			}
		}()
		for {
			select {
			case <-ctx.Done():
				return
			case req := <-s.outbox:
				if call.Send(&api.Requests{Requests: []*api.Request{req}}) != nil {
					return
				}
			}
		}
	}()
	return s
}
