package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/gateway/server"
)

func TestRequestsBeyondAWindowAreRefusedWithoutBeingDecoded(t *testing.T) {
	const sent = 4 * admission.SpareWindow
	var started atomic.Int64
	full := make(chan struct{})
	kv := serve(t, server.Config{Store: &store{submit: func(*api.Request, func(*api.Response)) {
		if started.Add(1) == sent {
			close(full)
		}
	}}})
	stream := open(t, kv, sent, api.Space_SPACE_USER)
	<-full
	time.Sleep(admission.WindowTime)

	// Decoding this batch would end the stream.
	malformed := new(api.Batch)
	malformed.ProtoReflect().SetUnknown([]byte{0xff})
	must(0, stream.Send(&api.Requests{Requests: []*api.Request{{Tag: sent, Batch: malformed}}}))
	if got := collect(stream, 1); got[api.Code_CODE_OVERLOADED] != 1 {
		t.Errorf("got %v", got)
	}
}

func TestOnlyANodeMayCallARequestUrgent(t *testing.T) {
	for _, fromNode := range []bool{false, true} {
		var urgent atomic.Bool
		s := &store{submit: func(req *api.Request, done func(*api.Response)) {
			urgent.Store(req.Urgent)
			succeed(req, done)
		}}
		stream := must(serve(t, server.Config{Store: s, System: fromNode}).Stream(t.Context()))
		must(0, stream.Send(&api.Requests{Requests: []*api.Request{{Urgent: true}}}))
		if collect(stream, 1); urgent.Load() != fromNode {
			t.Errorf("with System %v, the store saw urgent %v", fromNode, urgent.Load())
		}
	}
}
