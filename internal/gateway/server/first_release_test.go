package server_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestThePostOfTheFirstLedgerIsRefused(t *testing.T) {
	const post = `conditions{key:"east/{00000042}/id/a" target:TARGET_VERSION comparison:COMPARISON_EQUAL}
		conditions{key:"east/{00000042}/archived" target:TARGET_VERSION comparison:COMPARISON_EQUAL}
		then_ops{add{key:"east/{00000042}/seq" delta:1}} then_ops{add{key:"east/{00000042}/balance" delta:5}}
		then_ops{put{key:"east/{00000042}/e/"}} then_ops{put{key:"east/{00000042}/id/a"}} else_ops{get{key:"east/{00000042}/id/a"}}`
	kv := serve(t, server.Config{Store: &store{submit: succeed}})
	for _, renamed := range []string{"", "/archived", "/seq", "/balance", "/e/"} {
		text, req := post, &api.Request{Batch: new(api.Batch), Id: &api.RequestID{Nonce: make([]byte, batch.NonceBytes)}}
		if renamed != "" {
			text = strings.Replace(post, renamed, "/other", 1) // That is another program's batch.
		}
		must(0, prototext.Unmarshal([]byte(text), req.Batch))
		stream := must(kv.Stream(t.Context()))
		must(0, stream.Send(&api.Requests{Requests: []*api.Request{req}}))
		frame := must(stream.Recv())
		for len(frame.Responses) == 0 {
			frame = must(stream.Recv())
		}
		if got := frame.Responses[0].Error; (got != nil) != (renamed == "") || got != nil && !strings.Contains(got.Message, "rebuild") {
			t.Errorf("with %q renamed, got %v", renamed, got)
		}
	}
}
