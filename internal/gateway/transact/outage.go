package transact

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// outages has the ranges that have let a resolution time out, which no lock or overload explains.
//
// A transaction with a part in such a range leaves all its other parts open, and each is asked after for as long
// as that lasts. The work would grow with the length of the outage, until the healthy ranges could not bear it.
// So new transactions are refused, those that are stuck are left alone, and one step at a time tries the range.
type outages struct {
	mu sync.Mutex
	// probing has an entry for each range, by Config.RangeOf. It says whether a step is trying it now.
	probing map[string]bool
	// stuck has the groups in such ranges of each transaction whose other parts could not decide it.
	stuck map[identity][][]byte
}

// unreachable reports whether a step has failed for want of a leaseholder.
func unreachable(failure *api.Error) bool {
	return failure.GetCode() == api.Code_CODE_UNAVAILABLE || failure.GetCode() == api.Code_CODE_OUTCOME_UNKNOWN
}

// noteOutage follows a run that could not be finished without the given groups.
func (d *Driver) noteOutage(who identity, groups [][]byte) {
	for _, group := range groups {
		name, o := d.rangeOf(group), &d.outages
		o.mu.Lock()
		if _, known := o.probing[name]; !known {
			o.probing[name] = false
		}
		o.stuck[who] = groups
		o.mu.Unlock()
	}
}

func (d *Driver) rangeOf(group []byte) string {
	if d.cfg.RangeOf != nil {
		group = d.cfg.RangeOf(group)
	}
	return string(group)
}

// refuseIfDown returns the refusal of a new transaction that has a part in a range which is down, or nil.
func (d *Driver) refuseIfDown(groups [][]byte) *api.Error {
	for _, group := range groups {
		if d.down(group) {
			return &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf("the range of key group %q has not answered for %v", group, StepTimeout)}
		}
	}
	return nil
}

// isStuck reports whether another run of a transaction would end as the last did.
func (d *Driver) isStuck(who identity) bool {
	d.outages.mu.Lock()
	groups := d.outages.stuck[who]
	d.outages.mu.Unlock()
	return groups != nil && !slices.ContainsFunc(groups, func(group []byte) bool { return !d.down(group) })
}

// down reports whether a group's range is down, and if so sees to it that the range is being tried.
func (d *Driver) down(group []byte) bool {
	o := &d.outages
	o.mu.Lock()
	none := len(o.probing) == 0
	if o.mu.Unlock(); none {
		return false
	}
	name := d.rangeOf(group)
	o.mu.Lock()
	probing, down := o.probing[name]
	if down {
		o.probing[name] = true
	}
	if o.mu.Unlock(); down && !probing {
		d.probe(name, group)
	}
	return down
}

// probe sends a step that changes nothing.
func (d *Driver) probe(name string, group []byte) {
	d.cfg.Send(txn.Request(txn.ID{}, &api.Step{Verb: api.Verb_VERB_FORGET, Group: bytes.Clone(group)}), func(resp *api.Response) {
		o := &d.outages
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.probing[name] = false; !unreachable(resp.Error) {
			delete(o.probing, name)
			clear(o.stuck) // This range's vote may decide one that also waits for another.
		}
	})
}
