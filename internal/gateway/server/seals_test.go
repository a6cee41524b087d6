package server_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/server"
)

// askOnce sends one request on a new stream.
func askOnce(t *testing.T, kv api.KVClient, req *api.Request) *api.Response {
	stream := must(kv.Stream(t.Context()))
	must(0, stream.Send(&api.Requests{Requests: []*api.Request{req}}))
	for {
		if responses := must(stream.Recv()).Responses; len(responses) > 0 {
			return responses[0]
		}
	}
}

func TestTheStoreSeesOnlyEpochsThatANodeOfItsClusterHasSealed(t *testing.T) {
	// It answers with the epoch that it was proved as the revision.
	recovered := &store{submit: func(req *api.Request, done func(*api.Response)) {
		span := &api.EpochSpan{Start: []byte("a"), End: []byte("m"), Epoch: 200}
		done(&api.Response{Result: &api.BatchResult{}, EpochSpan: span, Revision: int64(req.ProvedEpoch.GetEpoch())})
	}}
	sealed := askOnce(t, serve(t, server.Config{Cluster: "ours", Store: recovered}), &api.Request{}).EpochSpan
	foreign := askOnce(t, serve(t, server.Config{Cluster: "theirs", Store: recovered}), &api.Request{}).EpochSpan
	other := serve(t, server.Config{Cluster: "ours", Store: recovered})
	for name, change := range map[string]func(*api.EpochSpan){
		"no seal":                func(s *api.EpochSpan) { s.Seal = nil },
		"another cluster's seal": func(s *api.EpochSpan) { s.Seal = foreign.Seal },
		"a higher epoch":         func(s *api.EpochSpan) { s.Epoch++ },
		"an earlier start":       func(s *api.EpochSpan) { s.Start = nil },
		"no end":                 func(s *api.EpochSpan) { s.End = nil },
		"the system space":       func(s *api.EpochSpan) { s.Space = api.Space_SPACE_SYSTEM },
	} {
		forged := proto.CloneOf(sealed)
		change(forged)
		if got := askOnce(t, other, &api.Request{ProvedEpoch: forged}).Revision; got != 0 {
			t.Errorf("a span with %s proved epoch %d", name, got)
		}
	}
	if got := askOnce(t, other, &api.Request{ProvedEpoch: sealed}).Revision; got != 200 {
		t.Errorf("the span as it was sealed proved epoch %d", got)
	}
}
