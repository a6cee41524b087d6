package admin

import (
	"fmt"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
	"tallybrook.example/leasekeeper/internal/store/loop"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

func TestStatusNamesEachWaitingRangeOnceAndNoneThatIsServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, 9)
	if resp := must(c.Status(t.Context(), nil)); resp.GetWaiting() != nil {
		t.Fatalf("a sound cluster reports %v", resp.GetWaiting())
	}
	c.stop(3, 4)
	third := stats.Waiting{Range: 3, Unproved: []ranges.NodeID{6, 5}, Silent: []ranges.NodeID{3, 4}}
	c.stores[5].ailing.Waiting = []stats.Waiting{third, {Range: 4, Unproved: []ranges.NodeID{5}, Silent: []ranges.NodeID{4}}}
	c.stores[6].ailing.Waiting = []stats.Waiting{third, {Range: 5, Unproved: []ranges.NodeID{9}, Silent: []ranges.NodeID{7}}}
	w := must(c.Status(t.Context(), nil)).GetWaiting()
	equal(t, "the ranges", fmt.Sprint(w.GetUser(), w.GetSystem()), "[3 4] []")
	equal(t, "the silent nodes", fmt.Sprint(w.GetSilent()), "[3 4]")
	equal(t, "the command", explain.ConfirmCommand(w), "leasekeeper node confirm 5 6")
}

func TestConfirmReachesEveryNodeOrNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	c.systemDown = loop.ErrStopped
	c.stop(5)
	for refusal, ids := range map[string][]uint32{"name the nodes": nil, "there is no node 9": {2, 9}, "node 5 does not answer": {2, 5}} {
		if _, err := c.Confirm(t.Context(), &api.ConfirmRequest{NodeIds: ids}); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("confirming %v gave %v", ids, err)
		}
	}
	must(c.Confirm(t.Context(), &api.ConfirmRequest{NodeIds: []uint32{3, 1, 3}}))
	for id, want := range map[ranges.NodeID]int{1: 1, 2: 0, 3: 1, 4: 0, 5: 0} {
		equal(t, fmt.Sprint("confirmations of node ", id), c.stores[id].confirmations, want)
	}
}
