package transact

import (
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// call is a request that has yet to be answered. Other calls for the same transaction follow it.
type call struct {
	terms  terms
	copies []func(*api.Response)
	next   *call
}

// terms are what two requests for one transaction must share for one's answer to serve the other.
type terms struct {
	after         int64
	recoveryEpoch uint64
	proved        bool
}

// begin notes a caller's request, and returns the function that answers it and all its copies. If the same request is running
// already, done gets that one's answer and the result is nil. A second run would send every step again, just when
// the first has shown that steps are slow.
func (d *Driver) begin(who identity, req *api.Request, done func(*api.Response)) func(*api.Response) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &call{terms: terms{req.After, req.RecoveryEpoch, req.ProvedEpoch != nil}, next: d.running[who]}
	for other := c.next; other != nil; other = other.next {
		if other.terms == c.terms {
			other.copies = append(other.copies, done)
			return nil
		}
	}
	d.running[who] = c
	return func(answer *api.Response) {
		d.unlist(who, c)
		for _, copyDone := range c.copies {
			copyDone(proto.CloneOf(answer))
		}
		done(answer)
	}
}

func (d *Driver) unlist(who identity, c *call) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first := d.running[who]
	link := &first
	for *link != c {
		link = &(*link).next
	}
	if *link = c.next; first == nil {
		delete(d.running, who)
	} else {
		d.running[who] = first
	}
}
