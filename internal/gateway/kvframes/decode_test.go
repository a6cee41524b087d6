package kvframes

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

func encodedFrame(results ...*api.OpResult) []byte {
	data, err := (&api.Responses{UnixMilli: 5, Stalled: true, Clock: &api.ClockSample{Process: 9}, Responses: []*api.Response{
		{Tag: 1, Revision: -2, RangeId: 3, LeaseSequence: 4, NodeId: 5, Result: &api.BatchResult{Succeeded: true, FailedCondition: 2, Results: results}},
		{Tag: 2, Error: &api.Error{Code: api.Code_CODE_NOT_HOLDER, Holder: 3}},
		{Tag: 3, Result: &api.BatchResult{}, Routes: []byte("way")},
	}}).MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

var stored = &api.KeyValue{Key: []byte("key"), Value: []byte("value"), CreateRevision: 1, ModRevision: 2, Version: 3}

// The generated decoder is the oracle.
func FuzzDecodeResponses(f *testing.F) {
	one := &api.OpResult{Kvs: []*api.KeyValue{stored}}
	nested := &api.OpResult{Batch: &api.BatchResult{Results: []*api.OpResult{one}}}
	for _, whole := range [][]byte{
		encodedFrame(one),
		encodedFrame(nested),
		encodedFrame(&api.OpResult{Kvs: []*api.KeyValue{stored, {}, stored}, Number: -1, Resume: []byte("next")}, one, nested, one),
		encodedFrame(&api.OpResult{CountResume: []byte("rare")}),
	} {
		for i := range whole {
			flipped := slices.Clone(whole)
			flipped[i] ^= 0x0a
			f.Add(flipped)
			f.Add(whole[:i+1])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want := &api.Responses{}
		wantErr := want.UnmarshalVT(data)
		borrowed := slices.Clone(data)
		got, err := decodeResponses(borrowed)
		clear(borrowed)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Errorf("got %v, %v\nwant %v, %v", got, err, want, wantErr)
		}
	})
}

func TestAppendingToAKeyLeavesItsValueAlone(t *testing.T) {
	frame, err := decodeResponses(encodedFrame(&api.OpResult{Kvs: []*api.KeyValue{stored}}))
	if err != nil {
		t.Fatal(err)
	}
	kv := frame.Responses[0].Result.Results[0].Kvs[0]
	if kv.Key = append(kv.Key, "/and/more"...); string(kv.Value) != "value" {
		t.Errorf("after making %q the value is %q", kv.Key, kv.Value)
	}
}
