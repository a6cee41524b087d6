package replicas

import (
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/store/consensus"
)

// leaseChecks has the calls of ConfirmLease that wait for an entry. All that arrive while one is committing share the next.
type leaseChecks struct {
	waiting    []func(held bool)
	committing bool
}

// ConfirmLease finds out whether no other node had taken the lease over when it was called. It commits an entry, and so
// rests on no clock. Any goroutine may call it. It calls done once, from any goroutine, and done must not block.
func (r *Replica) ConfirmLease(done func(held bool)) {
	r.set.Loop.Post(func() {
		r.leaseChecks.waiting = append(r.leaseChecks.waiting, done)
		r.checkLease()
	}, func() { done(false) })
}

func (r *Replica) checkLease() {
	c := &r.leaseChecks
	if c.committing || len(c.waiting) == 0 {
		return
	}
	callers := c.waiting
	c.waiting, c.committing = nil, true
	finish := func(err error) {
		for _, done := range callers {
			done(err == nil)
		}
		if c.committing = false; len(c.waiting) > 0 {
			r.set.Loop.Post(r.checkLease, nil) // The replica may be in the middle of applying entries.
		}
	}
	if r.Closed || !r.Serving() {
		finish(ErrNotHolder)
		return
	}
	r.leadership.Propose(&replica.Command{Kind: replica.Renew}, consensus.Soon, Proposal{Done: finish})
}
