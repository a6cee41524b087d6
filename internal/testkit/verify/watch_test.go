package verify

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func TestEachHealedVictimIsBelievedOnceItIsReady(t *testing.T) {
	unready := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unready.Close()
	clogged, healed := lab.Node{ID: 1, HTTP: unready.Listener.Addr().String()}, holder(t, 2, 1, false)
	w := newRound(t).watch
	w.disbelieve([]lab.NodeID{clogged.ID, healed.ID})
	believes := func(n lab.Node) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return !slices.Contains(w.disbelieved, n.ID)
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- w.believeOnceReady(ctx, []lab.Node{clogged, healed}) }()
	for !believes(healed) {
		if !sleep(ctx, time.Millisecond) {
			t.Fatal("the leases of a node that is ready do not count, because another node is not ready")
		}
	}
	cancel()
	if err := <-ended; err == nil {
		t.Error("the node that never became ready was not reported")
	}
	if believes(clogged) {
		t.Error("the leases of a node that never became ready count")
	}
}
