package sim

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/store/stats"
)

// sweep shows p the newest descriptors, if it may have something to delete.
func (o *operator) sweep(p *process) {
	removed := func(r stats.Report) bool {
		self, _ := r.Desc.On(p.node)
		return o.directory[r.Desc.ID-1].Removed(self.ID) || o.absorbed(r.Desc.ID)
	}
	if slices.ContainsFunc(p.reports, removed) || p.store.Monitor.Status().Leftovers > 0 {
		proofs := o.all()
		p.do(func() { p.store.Lifecycle.Forget(proofs...) })
	}
}

// ownerWatch checks that every stored key has one owner, and that a node deletes keys and
// logs only for a range that has removed it.
type ownerWatch struct {
	// owners has, for each node by ID less one, the range as it was when it last had each group's keys there.
	owners [][allGroups]*ranges.Descriptor
	// deleted lists the keys that have gone. The removals may not have been reported yet.
	deleted []deletion
	// checked has the last process that was looked at on each node.
	checked map[ranges.NodeID]*process
}

type deletion struct {
	node  ranges.NodeID
	group group
	from  *ranges.Descriptor
}

// check looks at p's engine, which is always between two commits.
func (c *ownerWatch) check(p *process, states []ownedSpan) {
	for len(c.owners) < int(p.node) {
		c.owners = append(c.owners, [allGroups]*ranges.Descriptor{})
	}
	if c.checked == nil {
		c.checked = map[ranges.NodeID]*process{}
	}
	restarted := c.checked[p.node] != p
	c.checked[p.node] = p
	for g := range everyGroup.all() {
		owner, last := ownerOf(p, g, states), &c.owners[p.node-1][g]
		switch stored := p.stores(g); {
		case stored && owner == nil:
			violated(p.operator.rangeOf(g).ID, "%v stores %v, which nothing there owns", p, g)
		case stored:
			*last = owner.desc
		case owner != nil && !owner.remnant:
			violated(owner.desc.ID, "%v has a replica of range %d without %v", p, owner.desc.ID, g)
		case *last != nil && restarted && (*last).Merged != 0:
			*last = nil // A crash may take the engine back to before a merge, which the log still has.
		case *last != nil && !p.disk.old:
			c.deleted, *last = append(c.deleted, deletion{p.node, g, *last}), nil
		}
	}
}

// ownedSpan is a replica's keys or a remnant's.
type ownedSpan struct {
	desc    *ranges.Descriptor
	groups  groupSet
	remnant bool
}

// owned lists the replicas that p's engine has, and then its remnants.
func (p *process) owned() (all []ownedSpan) {
	states, _, err := p.engine.Load()
	must(err)
	notes, err := p.engine.LoadNotes()
	must(err)
	for _, st := range states {
		all = append(all, ownedSpan{st.Desc, groupsOf(st.Desc), false})
	}
	for _, m := range notes.Remnants {
		all = append(all, ownedSpan{m.State.Desc, groupsOf(&ranges.Descriptor{Space: m.State.Desc.Space, Span: m.Span}), true})
	}
	return all
}

// ownerOf returns nil if g has no owner. A replica goes before a remnant's note, which
// may outlive it by a commit.
func ownerOf(p *process, g group, all []ownedSpan) (owner *ownedSpan) {
	for i := range all {
		switch other := &all[i]; {
		case !other.groups.has(g):
		case owner == nil:
			owner = other
		case owner.remnant == other.remnant:
			violated(other.desc.ID, "ranges %d and %d both own %v on %v", owner.desc.ID, other.desc.ID, g, p)
		}
	}
	return owner
}

// stores reports whether p's engine has g's keys. Damaged ones are there if they have an owner.
func (p *process) stores(g group) bool {
	get := &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Get{Get: &api.Get{Key: g.key(countKey)}}}}}
	desc := p.operator.rangeOf(g)
	resp, err := p.engine.Read(&api.Request{Space: g.space(), Batch: get}, &ranges.Descriptor{ID: desc.ID, Space: desc.Space})
	if state.IsDamage(err) {
		return ownerOf(p, g, p.owned()) != nil
	}
	must(err)
	return len(resp.GetResult().GetResults()[0].GetKvs()) > 0
}

// judge needs the directory to be current.
func (c *ownerWatch) judge(w *world) {
	for _, d := range c.deleted {
		self, _ := d.from.On(d.node)
		if desc := w.operator.rangeOf(d.group); !desc.Removed(self.ID) && ranges.Related(desc, d.from) && !c.mergedSince(w, d) {
			violated(desc.ID, "n%d deleted %v, and its replica %d is still in %s", d.node, d.group, self.ID, describe(desc))
		}
	}
	for _, p := range w.running() {
		_, tombstones, err := p.engine.Load()
		must(err)
		for _, desc := range w.operator.all() {
			if id := tombstones[desc.ID]; id != 0 && !desc.Removed(id) {
				violated(desc.ID, "%v dropped the log of replica %d, which is still in %s", p, id, describe(desc))
			}
		}
	}
}

// mergedSince reports whether the keys have gone to another range and come back, under which they had other replicas.
func (c *ownerWatch) mergedSince(w *world, d deletion) bool {
	return w.operator.rangeOf(d.group).Merged > d.from.Generation && d.group != groupsOf(d.from).first()
}

// untidy finds a node with a damaged replica, or with keys or a log that no replica owns.
func (w *world) untidy() *violation {
	for _, p := range w.running() {
		if status := p.store.Monitor.Status(); status.Damaged+status.Leftovers > 0 {
			return complaint(0, "%v has %d damaged replicas and %d leftovers", p, status.Damaged, status.Leftovers)
		}
	}
	return nil
}
