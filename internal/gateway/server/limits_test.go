package server_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/gateway/session"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestCallsForAnotherClusterAreRefusedUnread(t *testing.T) {
	kv := serve(t, server.Config{Cluster: "ours", Store: &store{submit: func(*api.Request, func(*api.Response)) { t.Error("a request ran") }}})
	ctx := rpc.ForCluster(t.Context(), "theirs")
	_, doErr := kv.Do(ctx, &api.Request{})
	_, locateErr := kv.Locate(ctx, &api.LocateRequest{})
	stream := must(kv.Stream(ctx))
	_ = stream.Send(&api.Requests{Requests: []*api.Request{{}}})
	_, streamErr := stream.Recv()
	for _, err := range []error{doErr, locateErr, streamErr} {
		if !strings.Contains(rpc.Refusal(err).GetMessage(), `in cluster "ours", not "theirs"`) {
			t.Errorf("got %v", err)
		}
	}
}

func TestStreamsAreBounded(t *testing.T) {
	kv := serve(t, server.Config{Store: &store{submit: succeed}})
	var last api.KV_StreamClient
	for range 32 << 10 {
		last = open(t, kv, 0, api.Space_SPACE_USER)
	}
	if _, err := must(kv.Stream(t.Context())).Recv(); !strings.Contains(rpc.Refusal(err).GetMessage(), "limit of 32768 streams") {
		t.Fatalf("one more got %v", err)
	}
	must(0, last.CloseSend())
	for _, err := last.Recv(); err == nil; _, err = last.Recv() {
	}
	open(t, kv, 0, api.Space_SPACE_USER)
}

func TestUnreadResponsesAreBoundedAcrossStreams(t *testing.T) {
	const large, small = 1 << 20, 1 << 10
	payload, answered := make([]byte, large), make(chan struct{})
	cfg := session.Config{Store: &store{submit: func(req *api.Request, done func(*api.Response)) {
		done(&api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Resume: payload[:req.Tag]}}}})
		answered <- struct{}{}
	}}}
	ask := func(ctx context.Context, size uint64) *session.Session {
		s := session.New(ctx, cfg)
		must(0, s.Send(&api.Requests{Requests: []*api.Request{{Tag: size}}}))
		<-answered
		return s
	}
	refusal := func(size uint64) string {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		return must(ask(ctx, size).Recv()).Responses[0].Error.GetMessage()
	}

	idle, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for range 256 {
		ask(idle, large)
	}
	if got := refusal(large); !strings.Contains(got, "have not read") {
		t.Errorf("a large result got %q", got)
	}
	if got := refusal(small); got != "" {
		t.Errorf("a small result got %q", got)
	}
	hangUp()
	for deadline := time.Now().Add(time.Minute); refusal(large) != ""; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("streams that have ended still count")
		}
	}
}

// A client in another language may keep gRPC's default limit on a message.
func TestFrameOfRefusalsAndALargeResultFitsGRPCsDefault(t *testing.T) {
	const refused, grpcDefault = 1000, 4 << 20
	var answer func(*api.Response)
	submitted := make(chan struct{})
	forbid := func(req *api.Request) (*api.Response, session.Prerequisite) {
		if req.Tag == 0 {
			return nil, nil
		}
		return session.Refusal(api.Code_CODE_INVALID, strings.Repeat("why ", 30)), nil
	}
	s := session.New(t.Context(), session.Config{Forbid: forbid, Store: &store{submit: func(_ *api.Request, done func(*api.Response)) {
		answer = done
		close(submitted)
	}}})
	must(0, s.Send(&api.Requests{Requests: []*api.Request{{}}}))
	<-submitted
	must(0, s.Send(&api.Requests{Requests: slices.Repeat([]*api.Request{{Tag: 1}}, refused)}))
	answer(&api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Resume: make([]byte, batch.MaxResultBytes)}}}})
	for left := refused + 1; left > 0; {
		frame := must(s.Recv())
		if left -= len(frame.Responses); frame.SizeVT() > grpcDefault {
			t.Fatalf("a frame of %d responses has %d bytes", len(frame.Responses), frame.SizeVT())
		}
	}
}

func TestFrameOfMillionsOfRequestsEndsItsStreamUnread(t *testing.T) {
	kv := serve(t, server.Config{Store: &store{submit: func(*api.Request, func(*api.Response)) { t.Error("a request ran") }}})
	if _, err := open(t, kv, 2_000_000, api.Space_SPACE_USER).Recv(); err == nil || !strings.Contains(err.Error(), "limit of 262144 messages") {
		t.Errorf("got %v", err)
	}
	open(t, kv, 0, api.Space_SPACE_USER)
}
