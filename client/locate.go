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
	"tallybrook.example/leasekeeper/internal/rpc"
)

const (
	// askNextAfter is how long one node has to answer before another is asked too.
	askNextAfter = 300 * time.Millisecond
	// maxAsked bounds the nodes that one lookup asks, besides those given to Dial.
	maxAsked = 8
	// maxLearned bounds the addresses that are kept, besides those given to Dial. Past it
	// the oldest is forgotten, until a page names it again.
	maxLearned = 4096
)

// locator reads the directory through whichever node answers.
type locator struct {
	conns *rpc.Pool
	seeds int

	mu sync.Mutex
	// addrs is every node heard of. One that is asked and is not the one to
	// answer goes to the back.
	addrs []string
	// learned is those of addrs that pages named, oldest first.
	learned []string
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
		l.learn(node.Addr)
	}
	for _, addr := range failed {
		if l.remove(addr) {
			l.addrs = append(l.addrs, addr)
		}
	}
}

func (l *locator) learn(addr string) {
	if addr == "" || slices.Contains(l.addrs, addr) {
		return
	}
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
