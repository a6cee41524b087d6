package session

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

// Cutting an encoded frame must do what cutting the decoded one does.
func FuzzCut(f *testing.F) {
	get := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: []byte("k")}}}}}
	seed, err := proto.Marshal(&api.Requests{SampleClock: true, Requests: []*api.Request{
		{Tag: 1, Batch: get}, {Tag: 2, Urgent: true}, {}, {Tag: 4, Space: api.Space_SPACE_SYSTEM}, {Tag: 1 << 60, Batch: get, Caller: 7},
	}})
	if err != nil {
		f.Fatal(err)
	}
	for room := range uint8(5) {
		f.Add(seed, room, uint8(10))
		f.Add(seed, uint8(0), room)
		f.Add(seed[:len(seed)-1-int(room)], room, uint8(10))
	}
	f.Fuzz(func(t *testing.T, data []byte, room, most uint8) {
		original := bytes.Clone(data)
		kept, tags := cut(data, int(room), int(most))
		if !bytes.Equal(data, original) {
			t.Fatal("the frame was changed")
		}
		var want, got api.Requests
		if proto.Unmarshal(data, &want) != nil {
			return
		}
		var wantTags []uint64
		want.Requests = slices.DeleteFunc(want.Requests, func(req *api.Request) bool {
			switch {
			case !admission.NeedsRoom(req) || len(wantTags) == int(most):
				return false
			case room > 0:
				room--
				return false
			}
			wantTags = append(wantTags, req.Tag)
			return true
		})
		if err := proto.Unmarshal(kept, &got); err != nil || !proto.Equal(&got, &want) || !slices.Equal(tags, wantTags) {
			t.Errorf("kept %v (%v) and cut %v, want %v and %v", &got, err, tags, &want, wantTags)
		}
	})
}
