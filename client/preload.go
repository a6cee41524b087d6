package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/routes"
	"tallybrook.example/leasekeeper/internal/gateway/router"
)

const (
	// A new client loads firstRoutes, which fit in one page and are all that a small cluster has. A busy one loads
	// busyRoutes ahead of need. The rest of a larger cluster's come as keys need them.
	firstRoutes, busyRoutes = 2048, 128 << 10
	// A client is busy once busyMisses requests have had no route within busyWindow. A quieter one learns routes from
	// answers. It goes through one node in any case, since it wants no holder often enough to connect to it.
	busyMisses, busyWindow = 64, 5 * time.Second
	// After a page that failed or was empty the loader rests, twice as long each time.
	firstRest, longestRest = 100 * time.Millisecond, 10 * time.Second
)

// Preload caches the routes for span, so that requests there need go through no other node.
func (c *Client) Preload(ctx context.Context, span Span) error {
	end := []byte(span.End)
	for key := []byte(span.Start); ; {
		page, err := c.loadPage(ctx, &api.LocateRequest{Key: key, End: end, Cached: true}, askNextAfter)
		if errors.Is(err, errNoRoute) {
			page, err = c.loadPage(ctx, &api.LocateRequest{Key: key}, askNextAfter)
		}
		if err != nil {
			return fmt.Errorf("%w: no node could give the route for %q: %w", ErrUnavailable, key, err)
		}
		if key = page.End; len(key) == 0 || len(end) > 0 && bytes.Compare(key, end) >= 0 {
			return nil
		}
	}
}

var errNoRoute = errors.New("the range is not listed yet")

// loadPage caches a page, which has the route of req's key unless there is an error.
func (c *Client) loadPage(ctx context.Context, req *api.LocateRequest, patience time.Duration) (routes.Page, error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	req.Limit = router.PageSize
	answer, err := c.locator.askInTurn(ctx, req, 0, patience)
	if err != nil {
		return routes.Page{}, err
	}
	page, err := c.router.Learn(api.Space_SPACE_USER, answer)
	if err == nil && !covers(page, req.Key) {
		err = errNoRoute
	}
	return page, err
}

func covers(page routes.Page, key []byte) bool {
	return len(page.Routes) > 0 && keys.Span{Start: page.Routes[0].Start, End: page.End}.Contains(key)
}

// loader fetches routes from nodes' caches in the background. It asks for one page at a time,
// which bounds what a client costs a node. Pages that requests have missed come first, so
// a client has the routes of its own region's traffic before any others.
type loader struct {
	ctx    context.Context
	client *Client
	lazy   bool

	mu      sync.Mutex
	running bool
	// misses counts the requests that have had no route since the given time. It is never reset once it shows that the client is busy.
	misses int
	since  clock.Mono
	// wanted is the latest key that had no route, if pending is set.
	wanted  []byte
	pending bool
	// failing means that the last page did not come, so that requests had better go through a node.
	failing bool

	// The rest belongs to the goroutine that is running. Every key before cursor has a route.
	cursor []byte
	loaded int
	// fromEdge means that the next miss loads from the start of its gap. A page from the key itself leaves the part before
	// it, so that each gap would take several. But a large gap may start far from any traffic, so the two take turns.
	fromEdge bool
}

// missed is called under the router's lock, so the loader never calls the router under its own.
func (l *loader) missed(key []byte) (loading bool) {
	l.mu.Lock()
	if now := clock.Monotonic(); l.misses <= busyMisses && now.Sub(l.since) > busyWindow {
		l.misses, l.since = 0, now
	}
	l.misses++
	worthwhile := l.misses > busyMisses
	if worthwhile {
		l.wanted, l.pending = key, true
	}
	loading = worthwhile && !l.failing
	l.mu.Unlock()
	if worthwhile {
		l.start()
	}
	return loading
}

func (l *loader) start() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.running {
		l.running = true
		go l.run()
	}
}

func (l *loader) run() {
	for rest := firstRest; l.ctx.Err() == nil; {
		key, patience, more := l.next()
		if !more {
			return
		}
		page, err := l.client.loadPage(l.ctx, &api.LocateRequest{Key: key, Cached: true}, patience)
		l.mu.Lock()
		l.failing, l.pending = err != nil, l.pending && !covers(page, l.wanted)
		l.mu.Unlock()
		if err != nil {
			select {
			case <-time.After(rest):
			case <-l.ctx.Done():
			}
			rest = min(2*rest, longestRest)
			continue
		}
		rest, l.loaded = firstRest, l.loaded+len(page.Routes)
	}
}

// next returns the key of the page to load, and how long one node has to answer. If there is none, the goroutine must end.
func (l *loader) next() (key []byte, patience time.Duration, more bool) {
	if !l.lazy && l.loaded < busyRoutes {
		if l.cursor, more = l.client.router.NextGap(l.cursor); !more {
			l.loaded = busyRoutes
		}
	}
	l.mu.Lock()
	if wanted, fromEdge := l.wanted, l.fromEdge; l.pending {
		l.pending, l.fromEdge = fromEdge, !fromEdge
		if l.mu.Unlock(); fromEdge {
			wanted = l.client.router.GapStart(wanted)
		}
		return wanted, askNextAfter, true
	}
	defer l.mu.Unlock()
	more = more && (l.loaded < firstRoutes || l.misses > busyMisses)
	l.running = more
	if l.misses > busyMisses {
		return l.cursor, askNextAfter, more // Requests may come to wait behind it.
	}
	return l.cursor, loadNextAfter, more
}
