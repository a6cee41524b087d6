package batch

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
)

// Stage says why a batch is run. A transaction's part runs twice, and every limit is judged the first time.
type Stage uint8

const (
	// Plain is for a batch outside a transaction.
	Plain Stage = iota
	// Voting is for a part that may commit at any later revision. Its result counts as the largest that it could then be.
	Voting
	// Committing is for a part that has voted yes. Other parts may have applied, so no limit undoes it.
	Committing
)

// Headroom returns how much the last result may grow by the time that its part commits.
func (e *Evaluator) Headroom() int { return e.headroom }

// exhausted reports whether the batch has read more than it may.
func (e *Evaluator) exhausted() bool { return e.Stage != Committing && e.data.exhausted() }

// resultTooLarge undoes the batch, unless it is committing. Then it costs only the operations'
// results, which no log entry could hold. That takes a vote of release 0.3, which left no headroom.
func (e *Evaluator) resultTooLarge() error {
	if e.Stage != Committing {
		return errResultSize
	}
	e.resultDropped = true
	return nil
}

// prospects are the keys that a voting part's scan may select when the part commits. The
// part's lock holds every other key still, but its own writes will have a later revision.
type prospects struct {
	scan *api.Scan
	// revision is that of the part's own writes for now, and the least that they can have.
	revision int64
	sizes    []int
	// open means that some key is selected at some revisions and not at others.
	open bool
}

func (p *prospects) offer(key []byte, r Record) {
	may, must := true, true
	bound := func(revision, least, most int64) {
		own, reached, within := revision == p.revision, revision >= least, most == 0 || revision <= most
		may = may && within && (reached || own)
		must = must && within && reached && (most == 0 || !own)
	}
	s := p.scan.Selection
	bound(r.ModRevision, s.MinModRevision, s.MaxModRevision)
	bound(r.CreateRevision, s.MinCreateRevision, s.MaxCreateRevision)
	if p.scan.KeysOnly {
		r.Value = nil
	}
	if may {
		p.sizes, p.open = append(p.sizes, len(key)+len(r.Value)+framingBytes), p.open || !must
	}
}

// largest returns the most that the scan can return.
func (p *prospects) largest() (total int) {
	sizes := p.sizes
	if most := int(p.scan.MaxKeys); most > 0 && most < len(sizes) {
		slices.Sort(sizes)
		sizes = sizes[len(sizes)-most:]
	}
	for _, size := range sizes {
		total += size
	}
	return total
}
