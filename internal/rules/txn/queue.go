package txn

import (
	"bytes"
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Claim is what a request needs of a range's locks.
type Claim struct {
	age Age
	// group is the request's key group, or nil if the request covers span instead.
	group []byte
	span  keys.Span
	// shares means that it can run beside commuting parts.
	shares bool
	// prepares means that it takes locks of its own, and reads that it does not go through the log.
	prepares, reads bool
	// credit means that it prepares a part for which isCredit holds.
	credit bool
}

// ClaimOf returns the claim of a request that passed batch.Check with the given shape, and arrives
// at the given time. It reports false for a request that no lock holds up.
func ClaimOf(req *api.Request, shape batch.Shape, nowUnixMilli int64) (Claim, bool) {
	b := req.Batch
	// A part that has voted must find its keys when it commits, so survivors are taken only between parts.
	imports := batch.Imported(b) != nil && !batch.Imported(b).Loss.GetTakeSurvivors()
	if batch.Resolves(b) || imports || b.IgnoreLocks && !shape.Writes || len(shape.Key) == 0 && !shape.Spans {
		return Claim{}, false
	}
	if step := batch.StepOf(b); step != nil {
		return Claim{age: Age{step.BeganUnixMilli, IDOf(req.Id)}, group: step.Group, shares: step.Part.Commuting, prepares: true, credit: isCredit(step.Part)}, true
	}
	c := Claim{age: Age{BeganUnixMilli: nowUnixMilli}, group: keys.Group(shape.Key), shares: b.Overtake, reads: !shape.Writes}
	if span, crosses := batch.Crossing(b); crosses {
		// Only a write within one group is checked against that group's commuting parts.
		c.group, c.span, c.shares = nil, span, c.shares && c.reads
	} else if shape.Spans {
		c.group = keys.Group(span.Start)
	}
	return c, true
}

// Clone returns a claim that shares no memory with the request.
func (c Claim) Clone() Claim {
	c.group, c.span = bytes.Clone(c.group), c.span.Clone()
	return c
}

// Continue gives c the age of an earlier claim, and reports true, if both need the same.
func (c *Claim) Continue(earlier *Claim) bool {
	same := c.shares == earlier.shares && c.prepares == earlier.prepares && c.reads == earlier.reads &&
		bytes.Equal(c.group, earlier.group) && bytes.Equal(c.span.Start, earlier.span.Start) && bytes.Equal(c.span.End, earlier.span.End)
	if same {
		c.age = earlier.age
	}
	return same
}

// Group returns the key group of a claim that is in only one, and otherwise nil.
func (c *Claim) Group() []byte { return c.group }

func (c *Claim) isDebit() bool { return c.prepares && c.shares && !c.credit }

func (c *Claim) covers(group []byte) bool {
	if c.group != nil {
		return bytes.Equal(c.group, group)
	}
	return touches(c.span, group)
}

// excludedBy reports whether the request cannot run at all while the given part is open.
func (c *Claim) excludedBy(r *Record) bool {
	return (r.exclusive() || !c.shares) && c.covers(r.Group)
}

// ExcludedByAny reports whether one of the given parts would keep the request out.
func (c *Claim) ExcludedByAny(parts []*Record) bool { return slices.ContainsFunc(parts, c.excludedBy) }

// Wounds returns the parts whose transactions must be made to finish at once, because this
// request is an older transaction's prepare and waits for them. Those that have all their votes
// commit, and the rest abort. So transactions never wait for each other in a circle.
func (c *Claim) Wounds(t *Table, rivals []*Record) (younger []*Record) {
	if !c.prepares {
		return nil
	}
	if t.excludes(c) {
		rivals = t.OpenIn(c.group)
	}
	for _, r := range rivals {
		if c.age.Compare(r.Age) < 0 {
			younger = append(younger, r)
		}
	}
	return younger
}

// Place is one request's place in a Queue. T is what its owner keeps there.
type Place[T any] struct {
	Claim
	Owner T
	// Awake means that the request has been told to try again. It keeps its place until it
	// has, or a stream of new transactions could keep it out for ever.
	Awake bool
	// Contended means that the request was tried beside the group's commuting parts, and did
	// not fit. It is worth trying again only when one of them has been resolved.
	Contended bool
	// Passed means that a part which keeps the request out has been resolved since the request
	// was woken. An older transaction's prepare can get by, and a read must then run again.
	Passed bool
}

// holdsBack reports whether a younger prepare must let p go first.
func (p *Place[T]) holdsBack(prepare *Claim) bool {
	together := p.Awake && p.shares && prepare.shares
	return !together && p.covers(prepare.group)
}

// Queue orders the requests that wait for one range's locks, oldest first. Only prepares wait
// for other waiters, since nothing else takes a lock. The zero Queue is empty.
type Queue[T any] struct {
	places []*Place[T]
	// Unapplied has the parts whose resolutions have been evaluated and have yet to apply.
	// A write is evaluated over those resolutions, but a read would miss them.
	Unapplied []*Record
	// exclusive counts those that keep out even a request which overtakes. A busy account has a thousand others,
	// and as many reads as transfers.
	exclusive int
	// Stuck has, by group, each part that has been the first of its group's open parts for as long as a request
	// may wait, as when another of its ranges is down. It may still have some that have since ended.
	Stuck map[string]*Record
}

// Places returns the places in order. The slice is good until the queue changes.
func (q *Queue[T]) Places() []*Place[T] { return q.places }

// Blocks reports whether a request with the given claim must wait.
//
// A credit passes a waiting debit while a credit older than that debit is still open, or the group has a stuck part.
// It must not pass for longer: a debit is refused only once the open credits could not fund it, so a stream of them would
// leave it undecided. The debit wounds those that have passed it when it is next tried, so no circle of waiting lasts.
func (q *Queue[T]) Blocks(t *Table, c *Claim) bool {
	if t.excludes(c) || c.reads && (!c.shares || q.exclusive > 0) && c.ExcludedByAny(q.Unapplied) {
		return true
	}
	passes := false
	for _, p := range q.places {
		if !c.prepares || p.age.Compare(c.age) >= 0 {
			break
		}
		if c.credit && p.isDebit() {
			// The places are in order, so a credit that is older than this debit is older than the rest.
			// A debit holds credits back while it is awake too, or some would slip in each time that it is tried.
			if p.covers(c.group) && !passes {
				if passes = t.hasCreditBefore(c.group, p.age) || t.has(q.Stuck[string(c.group)]); !passes {
					return true
				}
			}
		} else if p.holdsBack(c) && (p.prepares || !q.waitsForStuck(t, p)) {
			return true
		}
	}
	return false
}

// waitsForStuck reports whether p would still have to wait if no new part came. To hold those back would then only
// stall the groups that p covers. A prepare holds all but credits back even so, or they could take what it waits for.
func (q *Queue[T]) waitsForStuck(t *Table, p *Place[T]) bool {
	keepsOut := func(r *Record) bool {
		return t.has(r) && (p.Contended || p.excludedBy(r))
	}
	if p.group != nil {
		return keepsOut(q.Stuck[string(p.group)])
	}
	for _, r := range q.Stuck {
		if keepsOut(r) {
			return true
		}
	}
	return false
}

// Join adds p behind those that are at least as old.
func (q *Queue[T]) Join(p *Place[T]) {
	i := len(q.places)
	for i > 0 && q.places[i-1].age.Compare(p.age) > 0 {
		i--
	}
	q.places = slices.Insert(q.places, i, p)
}

// Leave removes p.
func (q *Queue[T]) Leave(p *Place[T]) {
	if i := slices.Index(q.places, p); i >= 0 {
		q.places = slices.Delete(q.places, i, i+1)
	}
}

// Resolved notes that an open part's resolution has been evaluated.
func (q *Queue[T]) Resolved(r *Record) {
	if q.Unapplied = append(q.Unapplied, r); r.exclusive() {
		q.exclusive++
	}
	for _, p := range q.places {
		p.Contended = p.Contended && !p.covers(r.Group)
		p.Passed = p.Passed || p.Awake && p.excludedBy(r)
	}
}

// Applied notes that the first n of those resolutions have applied.
func (q *Queue[T]) Applied(n int) {
	for _, r := range q.Unapplied[:n] {
		if r.exclusive() {
			q.exclusive--
		}
	}
	clear(q.Unapplied[:n])
	q.Unapplied = q.Unapplied[n:]
}

// Wake marks and returns the sleeping requests that are now worth trying again.
func (q *Queue[T]) Wake(t *Table) (woken []*Place[T]) {
	for _, p := range q.places {
		if !p.Awake && !p.Contended && !q.Blocks(t, &p.Claim) {
			p.Awake, woken = true, append(woken, p)
		}
	}
	return woken
}
