// Package dial opens TCP connections that outlast a failure of the name servers.
//
// Every dial looks its name up anew, so a host that has moved is found at once. But a name
// that has resolved before waits only briefly for the answer, and then uses the last one.
// Callers must check who answers, since that address may have changed hands.
// Proxies that the environment names are ignored.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// freshLookupWait is how long a name with known addresses waits for newer ones.
	freshLookupWait = 50 * time.Millisecond
	// lookupTimeout lets the system pass over three silent servers, at 5 s each.
	lookupTimeout = 30 * time.Second
	// nextAddressAfter starts on a host's next address while an earlier one has yet to answer.
	nextAddressAfter = 250 * time.Millisecond
	// maxNames is several times the largest cluster. Past it, any one name is forgotten.
	maxNames = 8192
)

// system serves the whole process, so that each connection gains by the others' lookups.
var system = newBook(func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
})

// TCP connects to addr, a host and port. A lookup that outlasts ctx goes on, and serves the next dial.
func TCP(ctx context.Context, addr string) (net.Conn, error) { return system.dial(ctx, addr) }

// Prepare returns once a dial of addr would not wait long for its name, or ctx has ended.
// A caller whose dials have a short time limit calls it first.
func Prepare(ctx context.Context, addr string) {
	if host, _, err := net.SplitHostPort(addr); err == nil && !literal(host) {
		_, _ = system.resolve(ctx, host) // The dial will report a failure.
	}
}

func literal(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || host == ""
}

// book remembers the last good answer for each name.
type book struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	names map[string]*name
}

// name is guarded by its book's mu.
type name struct {
	addrs []netip.Addr
	// err is that of the last lookup.
	err error
	// answered is closed when the lookup that began at asked ends. It is nil while there is none.
	answered chan struct{}
	asked    time.Time
}

func newBook(lookUp func(context.Context, string) ([]netip.Addr, error)) *book {
	return &book{lookUp: lookUp, names: map[string]*name{}}
}

func (b *book) dial(ctx context.Context, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || literal(host) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	addrs, err := b.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	start := choiceOf(ctx) % len(addrs)
	return first(ctx, slices.Concat(addrs[start:], addrs[:start]), port)
}

func (b *book) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	b.mu.Lock()
	n := b.ask(host)
	answered := n.answered
	var impatient <-chan time.Time
	if len(n.addrs) > 0 {
		impatient = time.After(freshLookupWait - time.Since(n.asked))
	}
	b.mu.Unlock()
	select {
	case <-answered:
	case <-impatient:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "the name servers have yet to answer", IsTimeout: true, UnwrapErr: ctx.Err()}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(n.addrs) == 0 {
		return nil, cmp.Or(n.err, error(&net.DNSError{Name: host, Err: "no such host", IsNotFound: true}))
	}
	return n.addrs, nil
}

// ask sees that a lookup of host is under way. The caller holds mu.
func (b *book) ask(host string) *name {
	n := b.names[host]
	if n == nil {
		for other := range b.names {
			if len(b.names) < maxNames {
				break
			}
			delete(b.names, other)
		}
		n = new(name)
		b.names[host] = n
	}
	if n.answered != nil {
		return n
	}
	n.answered, n.asked = make(chan struct{}), time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addrs, err := b.lookUp(ctx, host)
		b.mu.Lock()
		defer b.mu.Unlock()
		if n.err = err; len(addrs) > 0 {
			n.addrs = addrs
		}
		close(n.answered)
		n.answered = nil
	}()
	return n
}

// first returns a connection to whichever of addrs answers first, or the first error.
func first(ctx context.Context, addrs []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan net.Conn), make(chan error, len(addrs))
	var firstErr error
	for started, failures := 0, 0; failures < len(addrs); {
		var next <-chan time.Time
		if started < len(addrs) {
			go func(addr netip.Addr) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(addr.Unmap().String(), port))
				if err != nil {
					failed <- err
					return
				}
				select {
				case connected <- conn:
				case <-ctx.Done():
					conn.Close()
					failed <- ctx.Err()
				}
			}(addrs[started])
			started, next = started+1, time.After(nextAddressAfter)
		}
		select {
		case conn := <-connected:
			return conn, nil
		case err := <-failed:
			firstErr, failures = cmp.Or(firstErr, err), failures+1
		case <-next:
		}
	}
	return nil, firstErr
}
