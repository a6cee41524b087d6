package server

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

func TestAnEpochIsCutToTheCallersRights(t *testing.T) {
	who := &auth.Caller{Rights: auth.NewRights([]auth.Grant{{Right: auth.Read, Prefix: "b"}, {Right: auth.LedgerWrite, Prefix: "e"}})}
	for _, c := range []struct{ start, end, wantStart, wantEnd string }{
		{"", "", "b", "f"},
		{"a1", "d1", "b", "c"},
		{"b1", "e", "b1", "c"},
		{"c", "e1", "e", "e1"},
		{"c", "e", "", ""},
	} {
		resp := &api.Response{EpochSpan: &api.EpochSpan{Start: []byte(c.start), End: []byte(c.end), Epoch: 7}}
		cutResponse(who, resp)
		if got := resp.EpochSpan; string(got.GetStart()) != c.wantStart || string(got.GetEnd()) != c.wantEnd || (got.GetEpoch() == 7) != (c.wantEnd != "") {
			t.Errorf("%+v became %v", c, got)
		}
	}
}
