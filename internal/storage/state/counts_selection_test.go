package state

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestARememberedCountDoesNotHideASelection(t *testing.T) {
	n := newNode(t)
	st := n.create(1, "", "")
	n.fillCounted(st, minRemembered)
	n.firstTen(st, "k", true)
	req := request(nil, scan(&api.Scan{Start: []byte("k"), End: []byte("l"), Count: true, Selection: &api.Selection{MinModRevision: 2}}))
	req.WantRevision = true
	resp, err := n.Read(req, st.Desc)
	must(t, err)
	if got := resp.Result.Results[0]; len(got.Kvs) != 0 || got.Number != minRemembered {
		t.Errorf("got %d keys and a count of %d", len(got.Kvs), got.Number)
	}
}
