package participant

import (
	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// Read calls read unless a lock keeps req out. The error may be a *Conflict. Nil has no locks.
//
// It checks again afterwards. A transaction that was open meanwhile may have committed, and
// been seen in other groups, before the values that the read saw were written.
func (l *Locks) Read(req *api.Request, shape batch.Shape, read func() (*api.Response, error)) (*api.Response, error) {
	if l == nil {
		resp, err := read()
		reportPendingPuts(req, resp, nil)
		return resp, err
	}
	var unseen []*txn.Record
	r := reading{req: req, shape: shape, releases: l.releases.Load()}
	if l.busy.Load() {
		if conflict := l.beginRead(&r); conflict != nil {
			return nil, conflict
		}
		unseen = l.unseenBy(&r)
	}
	resp, err := read()
	// A resolution is counted before busy is cleared, so this order of loads misses none.
	if err == nil && (l.busy.Load() || l.releases.Load() != r.releases) {
		if conflict := l.endRead(&r); conflict != nil {
			return nil, conflict
		}
	}
	if r.place != nil {
		l.leave(r.place)
	}
	reportPendingPuts(req, resp, unseen)
	return resp, err
}

// reading is a read in progress.
type reading struct {
	req   *api.Request
	shape batch.Shape
	// releases is how many resolutions had applied when it began.
	releases uint64
	// place is nil unless it has waited.
	place *place
}

func (l *Locks) beginRead(r *reading) (conflict *Conflict) {
	claim, mayWait := txn.ClaimOf(r.req, r.shape, l.now().UnixMilli())
	if !mayWait {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	conflict, r.place = l.enter(r.req, &claim)
	r.releases = l.releases.Load()
	return conflict
}

func (l *Locks) endRead(r *reading) *Conflict {
	claim, mayWait := txn.ClaimOf(r.req, r.shape, l.now().UnixMilli())
	if !mayWait {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	conflict, _ := l.enter(r.req, &claim)
	if conflict == nil && l.cameAndWent(r, &claim) {
		return &Conflict{locks: l, req: r.req, claim: claim}
	}
	return conflict
}

// cameAndWent reports whether a part that keeps the read out may have been resolved since it began.
func (l *Locks) cameAndWent(r *reading, claim *txn.Claim) bool {
	if r.place != nil {
		return r.place.Passed
	}
	since := int(l.releases.Load() - r.releases)
	return since > len(l.released) || claim.ExcludedByAny(l.released[len(l.released)-since:])
}
