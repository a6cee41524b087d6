package sim

import (
	"fmt"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

const (
	// homeLimit is a promise. With fewer than 100 leases, 99% is all of them.
	homeLimit = time.Minute
	// repairLimit is the simulation's own, for every replica to catch up.
	repairLimit = time.Minute
	// confirmWait is how long a copied disk has to be proved old or current. It then
	// waits for a peer that is gone, and an operator has to step in.
	confirmWait = 5 * time.Second
	settleStep  = 200 * time.Millisecond
)

// ease ends every fault and all traffic, and holds the cluster to the limits from then on.
func (w *world) ease() {
	w.note(0, "faults ease")
	w.clients.end()
	w.bank.end()
	w.ledgers.end()
	w.heal()
	w.operator.idle = false
	w.gaps.begin(0)
	w.every(operatorEvery, w.operator.endWaits)
	w.after(confirmWait, func() {
		for _, m := range w.machines {
			if m.disk.copied {
				m.replace()
			}
		}
	})
}

// insist advances until find finds nothing wrong, which must be within limit.
func (w *world) insist(limit time.Duration, find func() *violation) {
	if !w.await(limit, settleStep, func() bool { return find() == nil }) {
		v := find()
		violated(v.about, "after %v, %s", limit, v.what)
	}
}

func complaint(id ranges.ID, format string, args ...any) *violation {
	return &violation{id, fmt.Sprintf(format, args...)}
}

// awayFromHome finds a range that no node in its home region serves.
func (w *world) awayFromHome() *violation {
	var home groupSet
	for _, p := range w.running() {
		for _, h := range p.store.Replicas.Leases() {
			if h.Preferred {
				home |= groupsOf(h.Desc)
			}
		}
	}
	if home == everyGroup {
		return nil
	}
	id := w.operator.rangeOf((^home).first()).ID
	return complaint(id, "range %d has no lease at home", id)
}

// unrepaired finds a range without five voters that have caught up, or a replica
// that should have gone.
func (w *world) unrepaired() *violation {
	for _, p := range w.running() {
		for _, r := range p.reports {
			if r.Desc.Sealed || w.operator.absorbed(r.Desc.ID) {
				return complaint(r.Desc.ID, "%v still has a replica of %s, which is sealed", p, describe(r.Desc))
			}
		}
	}
	for _, desc := range w.operator.all() {
		holder := w.leases.holder(groupsOf(desc).first())
		if holder == nil || holder.report(desc.ID) == nil || len(holder.report(desc.ID).Followers) != replicasPerRange-1 {
			return complaint(desc.ID, "%s has no holder with four followers", describe(desc))
		}
		for _, f := range holder.report(desc.ID).Followers {
			if !f.CaughtUp {
				return complaint(desc.ID, "n%d has not caught up in %s", f.Replica.Node, describe(desc))
			}
		}
		for _, m := range w.machines {
			_, member := desc.On(m.node)
			if m.process == nil {
				continue
			}
			if r := m.process.report(desc.ID); member != (r != nil) || member && r.Desc.Generation != desc.Generation {
				return complaint(desc.ID, "%v disagrees with %s", m, describe(desc))
			}
		}
	}
	return nil
}

// diverged finds a replica whose keys differ from the first one's.
func (w *world) diverged() *violation {
	for _, desc := range w.operator.all() {
		for g := range groupsOf(desc).all() {
			first := w.find(desc.Replicas[0].Node).stored(desc, g)
			for _, r := range desc.Replicas[1:] {
				if !slices.EqualFunc(first, w.find(r.Node).stored(desc, g), func(a, b *api.KeyValue) bool {
					return string(a.Key) == string(b.Key) && string(a.Value) == string(b.Value) && a.ModRevision == b.ModRevision
				}) {
					return complaint(desc.ID, "n%d and n%d have different keys in %v", desc.Replicas[0].Node, r.Node, g)
				}
			}
		}
	}
	return nil
}

// settle follows ease. It waits for a whole, idle cluster, and then judges the history.
func (w *world) settle() {
	eased := w.now
	w.insist(homeLimit, w.awayFromHome)
	w.tally.LongestHome = w.now - eased
	// Long enough for the last retry, and for any lease from before to have lapsed.
	w.advance(max(eased+userLimit-w.now, 0))
	w.insist(eased+homeLimit-w.now, w.awayFromHome)
	w.insist(repairLimit, w.unrepaired)
	w.insist(repairLimit, w.untidy)
	w.ledgers.judge()
	w.insist(repairLimit, w.bank.unfinished)
	// Followers hear of the last write's commit with the next renewal.
	w.insist(userLimit, w.diverged)
	for _, p := range w.running() {
		w.replicas.audit(p)
	}
	if w.routing.unfinished > 0 {
		violated(0, "routers have kept %d calls past their timeout", w.routing.unfinished)
	}
	w.owners.judge(w)
	w.bank.judge()
	for g := range everyGroup.all() {
		desc := w.operator.rangeOf(g)
		if err := checkGroup(g, w.clients.history, w.find(desc.Replicas[0].Node).stored(desc, g)); err != nil {
			violated(desc.ID, "%v", err)
		}
	}
	for _, c := range w.consumers {
		c.check()
	}
}
