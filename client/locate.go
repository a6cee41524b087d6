package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
)

const (
	// askNextAfter is how long one node has to answer before another is asked too.
	askNextAfter = 300 * time.Millisecond
	// loadNextAfter replaces it for a page that nothing waits for. The node is then more likely busy than gone.
	loadNextAfter = 3 * time.Second
	// raceNextAfter replaces it in Dial. A node in the same region answers in about this time, so
	// the nearest wins, and few others are troubled. Only the first maxRaced are asked so soon.
	raceNextAfter, maxRaced = 10 * time.Millisecond, 12
	// maxNear is how many nodes of the client's region are asked before any other.
	maxNear = 3
	// maxAsked bounds the nodes that one lookup asks, besides those given to Dial.
	maxAsked = 8
	// maxLearned bounds the addresses that are kept, besides those given to Dial. Past it
	// the oldest is forgotten, until a page names it again.
	maxLearned = 4096
)

// askFunc calls Locate at one address.
type askFunc func(ctx context.Context, addr, cluster string, req *api.LocateRequest) (*api.LocateResponse, error)

// locator gets routes from whichever node answers.
type locator struct {
	ask   askFunc
	seeds int
	// ledger is the highest api.LedgerSupport that a node has told. heard is the clock.Mono at which one last answered, or was asked for it.
	ledger atomic.Int32
	heard  atomic.Int64

	mu sync.Mutex
	// addrs is every node heard of. One that is asked and is not the one to
	// answer goes to the back.
	addrs []string
	// learned is those of addrs that pages named, oldest first.
	learned []string
	// cluster never changes once Dial has returned.
	cluster string
}

// newLocator shuffles the seeds, since every client is probably given the same list.
func newLocator(ask askFunc, seeds []string, cluster string) *locator {
	return &locator{ask: ask, seeds: len(seeds), addrs: shuffled(slices.Clone(seeds)), cluster: cluster}
}

func shuffled(addrs []string) []string {
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs
}

// race is the first lookup. Later ones start with some nodes of the given region, or
// else of the winner's, so that no node has to serve every client.
func (l *locator) race(ctx context.Context, req *api.LocateRequest, region string) (*api.LocateResponse, error) {
	page, err := l.askInTurn(ctx, req, maxRaced, askNextAfter)
	var near []string
	for _, node := range page.GetNodes() {
		if node.Addr != "" && node.Region == cmp.Or(region, page.Nodes[0].Region) {
			near = append(near, node.Addr)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, addr := range shuffled(near)[:min(len(near), maxNear)] {
		if l.remove(addr) {
			l.addrs = slices.Insert(l.addrs, 0, addr)
		}
	}
	return page, err
}

func (l *locator) locate(ctx context.Context, req *api.LocateRequest) (*api.LocateResponse, error) {
	return l.askInTurn(ctx, req, 0, askNextAfter)
}

// askInTurn asks one node after another until any answers, the first `raced` of them in quick succession.
func (l *locator) askInTurn(ctx context.Context, req *api.LocateRequest, raced int, patience time.Duration) (*api.LocateResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster := l.clusterID()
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
			wait := patience
			if asked < raced {
				wait = raceNextAfter
			}
			next = time.After(wait)
			go func() {
				page, err := l.ask(ctx, addr, cluster, req)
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

func (l *locator) clusterID() string {
	if l == nil {
		return "" // A client from Through locates nothing.
	}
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
	l.ledger.Store(max(l.ledger.Load(), int32(page.GetLedgerSupport())))
	l.heard.Store(int64(clock.Monotonic()))
	known := make(map[string]bool, len(l.addrs))
	for _, addr := range l.addrs {
		known[addr] = true
	}
	for _, node := range page.GetNodes() {
		if node.Addr != "" && !known[node.Addr] {
			known[node.Addr] = true
			l.learn(node.Addr)
		}
	}
	for _, addr := range failed {
		if l.remove(addr) {
			l.addrs = append(l.addrs, addr)
		}
	}
}

func (l *locator) learn(addr string) {
	l.addrs, l.learned = append(l.addrs, addr), append(l.learned, addr)
	if len(l.learned) > maxLearned {
		l.remove(l.learned[0])
		l.learned = l.learned[1:]
	}
}

// remove reports whether addr was known.
func (l *locator) remove(addr string) bool {
	i := slices.Index(l.addrs, addr)
	if i >= 0 {
		l.addrs = slices.Delete(l.addrs, i, i+1)
	}
	return i >= 0
}
