package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// mark is an etcd put to a key of its own, whose version so counts how often it applied.
type mark struct {
	key      string
	err      error
	fromNode bool // The error is the node's, and not the gRPC library's.
}

func etcdMarks(ctx context.Context, r *run) func(context.Context) {
	var marks []*mark
	var running sync.WaitGroup
	for i := 0; sleep(ctx, 50*time.Millisecond); i++ {
		m := &mark{key: fmt.Sprint(merchant(i%3, 10*markMerchant), i)}
		marks = append(marks, m)
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, time.Duration(1+i%5)*time.Second)
			defer cancel()
			var trailer metadata.MD
			_, m.err = r.client.at(anyNode()).etcd.Put(ctx, &pb.PutRequest{Key: []byte(m.key)}, grpc.Trailer(&trailer))
			m.fromNode = len(trailer) > 0
		})
	}
	running.Wait()
	return func(ctx context.Context) {
		versions := map[string]int64{}
		for region := range regions {
			group := merchant(region, 10*markMerchant)
			kvs, err := r.client.scanAll(ctx, group, after(group), false, 0)
			r.etcdOnce.check(err == nil, func() string { return err.Error() })
			for _, kv := range kvs {
				versions[string(kv.Key)] = kv.Version
			}
		}
		for _, m := range marks {
			m.check(r.etcdOnce, versions[m.key])
		}
	}
}

func (m *mark) check(p *promise, applied int64) {
	ok := applied <= 1
	switch code := status.Code(m.err); {
	case code == codes.OK:
		ok = applied == 1
	case m.fromNode && (code == codes.Unavailable || code == codes.ResourceExhausted):
		ok = applied == 0
	}
	p.check(ok, func() string {
		return fmt.Sprintf("%s applied %d times, and the answer was: %v", m.key, applied, m.err)
	})
}
