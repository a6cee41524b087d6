package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

// The cluster has 1,305,000 ranges. The client sends 16,000 requests a second to the middle third, and a page takes 10 ms.
func TestABusyClientLoadsEachPageAtMostTwice(t *testing.T) {
	const region, perPage, requestsPerPage = 435_000, 3000, 160
	key := func(i int) []byte { return fmt.Appendf(nil, "%07d", i) }
	voters := routes.Voters(nil).With(ranges.NodeID(1))
	type request struct{ to, since int }
	var waiting []request
	random, known, pages, longest := rand.New(rand.NewPCG(1, 2)), make([]bool, 3*region), 0, 0
	c := &Client{timeout: time.Hour, router: router.New(router.Config{})}
	defer c.router.Close()
	l := &loader{ctx: t.Context(), client: c, misses: busyMisses + 1}
	send := func() {
		for range requestsPerPage {
			waiting = append(waiting, request{region + random.IntN(region), pages})
		}
		if waiting = slices.DeleteFunc(waiting, func(r request) bool { return known[r.to] }); len(waiting) > 0 {
			longest = max(longest, pages-waiting[0].since)
			l.missed(key(waiting[random.IntN(len(waiting))].to))
		}
	}
	c.locator = newLocator(func(_ context.Context, _, _ string, req *api.LocateRequest) (*api.LocateResponse, error) {
		first := 0
		_, _ = fmt.Sscanf(string(req.Key), "%d", &first) // The empty key is the first.
		page := routes.Page{End: key(first + perPage)}
		for i := first; i < first+perPage; i++ {
			page.Routes, known[i] = append(page.Routes, routes.Route{Start: key(i), Generation: 1, Voters: voters}), true
		}
		if first == 0 {
			page.Routes[0].Start = nil
		}
		pages++
		send()
		return &api.LocateResponse{Routes: page.Encode()}, nil
	}, []string{"node:1"}, "")
	l.running = true // The test runs it.
	send()
	l.run()
	t.Logf("%d pages were loaded where %d would do, and a request waited for %d", pages, region/perPage, longest)
	if len(waiting) > 0 || pages > 2*region/perPage {
		t.Errorf("%d requests are still waiting", len(waiting))
	}
}
