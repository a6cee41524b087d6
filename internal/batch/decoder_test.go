package batch

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"tallybrook.example/leasekeeper/api"
)

func encode(t rapid.TB, req *api.Request) []byte {
	data, err := req.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// One Decoder takes every request, so whatever it fails to reset shows in a later one.
func TestDecoderMatchesTheGeneratedCode(t *testing.T) {
	var d Decoder
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			g := generator{T: t, group: "a}"}
			req := g.request()
			req.Tag, req.Space = uint64(g.upTo(300)), api.Space(g.upTo(1))
			req.Forward, req.Background, req.WantRevision = g.flip(), g.flip(), g.flip()
			if g.flip() {
				req.Id = &api.RequestID{UnixMilli: int64(g.upTo(300)), Nonce: g.value()}
			}
			if g.flip() {
				req.Batch.ThenOps, req.Batch.ElseOps = pointOps(req.Batch.ThenOps), pointOps(req.Batch.ElseOps)
			}
			data := encode(t, req)
			switch pick(g, "whole", "damaged", "whole", "cut", "twice") {
			case "damaged":
				data[g.upTo(len(data)-1)] = byte(g.upTo(255))
			case "cut":
				data = data[:g.upTo(len(data))]
			case "twice":
				data = append(data, data...)
			}
			want := new(api.Request)
			wantErr := want.UnmarshalVT(data)
			got, err := d.Decode(data)
			if (err != nil) != (wantErr != nil) || err == nil && !bytes.Equal(encode(t, got), encode(t, want)) {
				t.Fatalf("%x:\n got %v, %v\nwant %v, %v", data, got, err, want, wantErr)
			}
		}
	})
}

func pointOps(ops []*api.Op) (points []*api.Op) {
	for _, op := range ops {
		if op.GetScan() == nil && op.GetDeleteRange() == nil && op.GetBatch() == nil {
			points = append(points, op)
		}
	}
	return points
}

func TestDecodingPointOperationsAllocatesNothing(t *testing.T) {
	b := then(add("a}1", 1), put("a}2", "v", &api.Splice{}), del("a}3"))
	b.Conditions, b.ElseOps = []*api.Condition{{Key: []byte("a}2")}}, []*api.Op{get("a}2")}
	data := encode(t, &api.Request{Id: &api.RequestID{UnixMilli: 1}, Batch: b})
	var d Decoder
	if n := testing.AllocsPerRun(10, func() { _, _ = d.Decode(data) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
