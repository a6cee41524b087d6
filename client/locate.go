package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/router"
	"tallybrook.example/leasekeeper/internal/rpc"
)

const (
	// askNextAfter is how long one node has to answer before another is asked too.
	askNextAfter = 300 * time.Millisecond
	// maxAsked bounds the nodes that one lookup asks, besides those given to Dial.
	maxAsked = 8
)

// locator reads the directory through whichever node answers.
type locator struct {
	conns *rpc.Pool
	seeds int

	mu sync.Mutex
	// addrs is every node heard of. One that is asked and is not the one to
	// answer goes to the back.
	addrs []string
	// cluster never changes once Dial has returned.
	cluster string
}

func (l *locator) locate(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	ctx, cancel := context.WithCancel(rpc.ForCluster(ctx, l.clusterID()))
	defer cancel()
	type answer struct {
		addr string
		page *api.LocateResponse
		err  error
	}
	addrs := l.candidates()
	answers := make(chan answer, len(addrs))
	var failures []error
	for asked := 0; len(failures) < len(addrs); {
		var next <-chan time.Time
		if asked < len(addrs) {
			addr := addrs[asked]
			asked++
			next = time.After(askNextAfter)
			go func() {
				page, err := l.ask(ctx, addr, req)
				answers <- answer{addr, page, err}
			}()
		}
		select {
		case <-next:
		case a := <-answers:
			if a.err == nil {
				l.update(slices.DeleteFunc(addrs[:asked], func(addr string) bool { return addr == a.addr }), a.page)
				return a.page, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", a.addr, a.err))
		}
	}
	l.update(addrs, nil)
	return nil, errors.Join(append(failures, ctx.Err())...)
}

func (l *locator) ask(ctx context.Context, addr string, req *api.LocateRequest) (*api.LocateResponse, error) {
	conn, err := l.conns.Conn(addr)
	if err != nil {
		return nil, err
	}
	return api.NewKVClient(conn).Locate(ctx, req)
}

func (l *locator) clusterID() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cluster
}

func (l *locator) candidates() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.addrs[:min(len(l.addrs), l.seeds+maxAsked)])
}

// update takes a nil page if no node answered.
func (l *locator) update(failed []string, page *api.LocateResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cluster = cmp.Or(l.cluster, page.GetClusterId())
	for _, node := range page.GetNodes() {
		if node.Addr != "" && !slices.Contains(l.addrs, node.Addr) {
			l.addrs = append(l.addrs, node.Addr)
		}
	}
	l.addrs = append(slices.DeleteFunc(l.addrs, func(addr string) bool { return slices.Contains(failed, addr) }), failed...)
}

// Preload caches the directory for span. It is for what Dial does not load. The
// client can then reach those ranges even if the system ranges go down.
func (c *Client) Preload(ctx context.Context, span Span) error {
	for key := []byte(span.Start); ; {
		end, err := c.loadPage(ctx, key)
		if err != nil {
			return err
		}
		if len(end) == 0 || (span.End != "" && string(end) >= span.End) {
			return nil
		}
		key = end
	}
}

// loadPage caches the page that starts with key's range, and returns its end.
func (c *Client) loadPage(ctx context.Context, key []byte) (end []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	page, err := c.locator.locate(ctx, &api.LocateRequest{Key: key, Limit: router.PageSize})
	if err != nil {
		return nil, fmt.Errorf("%w: no node could read the directory: %w", ErrUnavailable, err)
	}
	c.router.Learn(page)
	if n := len(page.Ranges); n > 0 {
		if end = page.Ranges[n-1].Range.GetEnd(); len(end) == 0 || string(end) > string(key) {
			return end, nil
		}
	}
	return nil, fmt.Errorf("%w: the directory has no range for %q yet", ErrUnavailable, key)
}

const (
	warmWait = 3 * time.Second
	// warmPages is 131,072 ranges. A larger directory is fetched as keys need it.
	warmPages = 256
)

// warm loads the directory from next on, while life lasts. It waits for that a
// little, unless ctx ends.
func (c *Client) warm(ctx, life context.Context, next []byte) {
	ctx, done := context.WithTimeout(ctx, warmWait)
	go func() {
		defer done()
		// After an error, requests fetch what they need.
		var err error
		for page := 1; page < warmPages && len(next) > 0 && err == nil; page++ {
			next, err = c.loadPage(life, next)
		}
	}()
	<-ctx.Done()
}
