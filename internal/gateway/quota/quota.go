// Package quota bounds what callers can make a node hold for as long as they like: their streams'
// messages, and their feeds. Package admission bounds requests, which the node itself finishes.
//
// No caller can take all of a quota, and one that has stopped reading or sending gives way to
// those that wait.
package quota

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A caller may hold up to sharePerFree times what it leaves free. So one alone gets three
	// quarters of a quota, and the next three quarters of the rest.
	sharePerFree = 3
	// Patience is how long a caller waits for room. It lets three rounds of laggards go first.
	Patience = 10 * time.Second
)

// Quota divides a limit among callers. It is safe for concurrent use.
type Quota struct {
	limit   int64
	refusal error

	mu      sync.Mutex
	total   int64
	held    map[Caller]int64
	waiting []waiter
}

type waiter struct {
	claim   *Claim
	amount  int64
	granted chan struct{}
}

// New returns a quota. The name completes "the node's limit of", and gives the limit's size.
func New(limit int64, name string) *Quota {
	// It is not an rpc.Refusal, which would say that none of a stream's requests had been read.
	refusal := status.Errorf(codes.ResourceExhausted, "the node's limit of %s has no more room for this caller: retry later, or use another node", name)
	return &Quota{limit: limit, refusal: refusal, held: map[Caller]int64{}}
}

// Claim is a part of a quota that one caller holds.
type Claim struct {
	quota  *Quota
	caller Caller
	// amount is guarded by the quota's lock.
	amount int64
}

// Open returns a claim to nothing yet.
func (q *Quota) Open(caller Caller) *Claim { return &Claim{quota: q, caller: caller} }

// Try returns a claim, or a status that names the limit.
func (q *Quota) Try(caller Caller, amount int) (*Claim, error) {
	c := q.Open(caller)
	if err := c.Resize(amount); err != nil {
		return nil, err
	}
	return c, nil
}

// Await is Try, but waits for room until ctx ends or Patience has passed.
func (q *Quota) Await(ctx context.Context, caller Caller, amount int) (*Claim, error) {
	c := q.Open(caller)
	q.mu.Lock()
	if c.set(int64(amount)) {
		q.mu.Unlock()
		return c, nil
	}
	w := waiter{c, int64(amount), make(chan struct{})}
	q.waiting = append(q.waiting, w)
	q.mu.Unlock()

	err := q.refusal
	select {
	case <-w.granted:
		return c, nil
	case <-time.After(Patience):
	case <-ctx.Done():
		err = status.FromContextError(ctx.Err()).Err()
	}
	q.mu.Lock()
	q.waiting = slices.DeleteFunc(q.waiting, func(other waiter) bool { return other == w })
	q.mu.Unlock()
	c.Release() // It may have been granted meanwhile.
	return nil, err
}

// Short reports whether any caller is waiting for room.
func (q *Quota) Short() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0
}

// Resize changes the claim's amount. It fails as Try does, and only if the claim would grow.
func (c *Claim) Resize(amount int) error {
	q := c.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	shrinks := int64(amount) < c.amount
	if !c.set(int64(amount)) {
		return q.refusal
	}
	if shrinks {
		q.waiting = slices.DeleteFunc(q.waiting, waiter.grant)
	}
	return nil
}

// Release gives the claim back, and may be repeated.
func (c *Claim) Release() { _ = c.Resize(0) } // It does not grow.

// grant needs the quota's lock.
func (w waiter) grant() bool {
	if !w.claim.set(w.amount) {
		return false
	}
	close(w.granted)
	return true
}

// set reports whether there was room. It needs the quota's lock.
func (c *Claim) set(amount int64) bool {
	q, growth := c.quota, amount-c.amount
	if growth > 0 && q.held[c.caller]+growth > sharePerFree*(q.limit-q.total-growth) {
		return false
	}
	c.amount, q.total = amount, q.total+growth
	if q.held[c.caller] += growth; q.held[c.caller] == 0 {
		delete(q.held, c.caller)
	}
	return true
}
