package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
)

// loading is word that a node is reading its files. It lasts as long as a connection
// has to open, so a node that stops repeating it is like one that does not answer.
type loading struct{ said atomic.Pointer[time.Time] }

func (l *loading) renew() { l.said.Store(new(time.Now())) }

func (l *loading) end() { l.said.Store(nil) }

func (l *loading) holds() bool {
	said := l.said.Load()
	return said != nil && time.Since(*said) < openTimeout
}

// StillLoading has the peers that call in the next 3 s told that the node will soon answer them.
func (e *Endpoint) StillLoading() { e.loading.renew() }

// NotLoading undoes StillLoading.
func (e *Endpoint) NotLoading() { e.loading.end() }

func (e *Endpoint) notServing() error {
	if e.loading.holds() {
		return withDetail(errNotServing, &peerpb.Loading{})
	}
	return errNotServing
}

func saysLoading(refused error) bool {
	return slices.ContainsFunc(status.Convert(refused).Details(), func(detail any) bool {
		_, is := detail.(*peerpb.Loading)
		return is
	})
}

// Loading reports whether the node has lately refused a connection for Send because it was
// reading its files. That is so before Tried reports the same attempt.
func (t *Transport) Loading(to ranges.NodeID) bool {
	s := t.senderFor(to)
	return s != nil && s.loading.holds()
}
