package participant

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestAScanReportsAPutUntilReadsSeeIt(t *testing.T) {
	h := newHolder(t)
	expect := func(when string, locks *Locks, meanwhile func(), want ...uint32) {
		t.Helper()
		req := h.request(`overtake:true then_ops{get{key:"a}n"}} then_ops{scan{start:"a}d" end:"a}e" pending_puts:true}}`)
		shape, _ := batch.Check(req)
		resp, err := locks.Read(req, shape, func() (*api.Response, error) {
			defer meanwhile()
			return h.engine.Read(req, &ranges.Descriptor{ID: 1})
		})
		if err != nil || resp.Error != nil {
			t.Fatal(when, resp, err)
		}
		if got := resp.Result.Results[1].PendingPuts; got == nil || !slices.Equal(got.Positions, want) {
			t.Errorf("%s: got %v, want %v", when, got, want)
		}
	}
	h.runs(h.request(`then_ops{put{key:"a}d0"}} then_ops{put{key:"a}d1"}}`))
	h.apply()
	expect("with no locks", nil, func() {})
	h.vote(1, 2, true, `then_ops{put{key:"a}d1" value:"0"}} then_ops{put{key:"a}x"}}`)
	expect("while the part is open", h.locks, func() {}, 1)
	h.runs(commit(1))
	expect("when it applies just after the scan", h.locks, h.apply, 1)
	expect("once it has applied", h.locks, func() {})
}
