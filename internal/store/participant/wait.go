package participant

import (
	"errors"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// ErrLocked ends a request's wait. The request had no effect, and may be sent again.
var ErrLocked = errors.New("the keys are locked by a transaction that has yet to finish")

// Conflict means that a request cannot run yet. It had no effect, and the caller must pass it to Wait.
type Conflict struct {
	locks *Locks
	req   *api.Request
	claim txn.Claim
	// contended and rivals are as in txn.Place and txn.Decision.
	contended bool
	rivals    []*txn.Record
}

func (*Conflict) Error() string { return "the request conflicts with an unfinished transaction" }

// Resume is called once, from any goroutine, and must not block. With nil, it must have the
// request routed again, as the same *api.Request. Otherwise it must refuse the request.
type Resume func(error)

type place = txn.Place[waiter]

type waiter struct {
	req *api.Request
	// resume is set while the request sleeps.
	resume Resume
	// deadline is when a sleeping request is refused, or one that was woken loses its place.
	deadline clock.Mono
}

// Wait queues the request. resume may be called before Wait returns.
func (c *Conflict) Wait(resume Resume) {
	l := c.locks
	l.mu.Lock()
	if earlier := l.places[c.req]; earlier != nil && earlier.Awake {
		l.queue.Leave(earlier)
	}
	p := &place{Claim: c.claim.Clone(), Contended: c.contended, Owner: waiter{req: c.req, resume: resume}}
	if l.places == nil {
		l.places = map[*api.Request]*place{}
	}
	l.places[c.req] = p
	l.queue.Join(p)
	wounded := c.claim.Wounds(&l.table, c.rivals)
	l.wakeAndUnlock()
	for _, r := range wounded {
		l.set.finish(r, false)
	}
}

// enter returns the conflict that keeps a request from running now, or nil. A request that has
// waited keeps its age, and its place until leave. The caller holds mu.
func (l *Locks) enter(req *api.Request, claim *txn.Claim) (conflict *Conflict, kept *place) {
	if p := l.places[req]; p != nil && p.Awake && claim.Continue(&p.Claim) {
		p.Owner.deadline, kept = clock.Never, p
	}
	if !l.loaded || l.queue.Blocks(&l.table, claim) {
		conflict = &Conflict{locks: l, req: req, claim: *claim}
	}
	return conflict, kept
}

// leave gives up the place of a request that has run.
func (l *Locks) leave(p *place) {
	l.mu.Lock()
	l.remove(p)
	l.wakeAndUnlock()
}

func (l *Locks) remove(p *place) {
	l.queue.Leave(p)
	if l.places[p.Owner.req] == p {
		delete(l.places, p.Owner.req)
	}
}
