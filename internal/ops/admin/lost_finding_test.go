package admin

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestLostKeysAreAFindingForEveryReleasesStatus(t *testing.T) {
	for want, lost := range [][]keys.Span{nil, {{Start: []byte("a"), End: []byte("b")}}} {
		resp := new(api.StatusResponse)
		if (&census{lost: lost}).noteLost(resp); len(resp.Findings) != want {
			t.Errorf("with %v lost, the findings are %v", lost, resp.Findings)
		}
	}
}
