package workload

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"tallybrook.example/leasekeeper/ledger"
)

// account is what a run knows of one merchant.
type account struct {
	merchant ledger.Merchant
	users    int // guarded by its stripe

	mu      sync.Mutex // guards the rest, and is never held across a call
	history history
	replay  replay
	postings
	unknown []uint32 // posts that got no answer
}

type postings struct {
	issued uint32 // posts are numbered from 1
	// declined is a post that was declined, or 0. It is the next to be sent again,
	// with no floor, which shows that the decline was final.
	declined uint32
	// sample is an acknowledged post of any age, kept to be repeated.
	sample uint32
	// untouched means that the account has only been opened.
	untouched bool
	receipt   ledger.Receipt
	posts     tally // the acknowledged ones
}

// resting is an account that nobody is using. It has no pointers, and fits the
// 128 bytes that a map stores in place, so the garbage collector never visits it.
// Marking a million accounts would hold up the sending for over 100 ms.
type resting struct {
	bounds
	postings
}

// accounts has every merchant that a run has touched. It is safe for concurrent use.
type accounts struct {
	// Others may post to the accounts with numbers from sharedFrom on.
	sharedFrom uint32
	stripes    [256]stripe
}

type stripe struct {
	mu sync.Mutex
	// Both are by merchant number, and a merchant is in at most one.
	open    map[uint32]*account
	resting map[uint32]resting
}

func (as *accounts) lock(number uint32) *stripe {
	s := &as.stripes[number%uint32(len(as.stripes))]
	s.mu.Lock()
	if s.open == nil {
		s.open, s.resting = map[uint32]*account{}, map[uint32]resting{}
	}
	return s
}

// startAt says where the history of an account stands, before its first use.
func (as *accounts) startAt(m ledger.Merchant, p point) {
	s := as.lock(m.Number)
	defer s.mu.Unlock()
	s.resting[m.Number] = resting{bounds{seen: true, latest: p, minStart: p.place, maxStart: p.place}, postings{untouched: true}}
}

// acquire returns m's account, which others may be using too. The caller must release it.
func (as *accounts) acquire(m ledger.Merchant) *account {
	s := as.lock(m.Number)
	defer s.mu.Unlock()
	a := s.open[m.Number]
	if a == nil {
		r := s.resting[m.Number]
		a = &account{merchant: m, history: resumeHistory(r.bounds), postings: r.postings}
		a.history.shared, a.untouched = m.Number >= as.sharedFrom, false
		s.open[m.Number] = a
		delete(s.resting, m.Number)
	}
	a.users++
	return a
}

func (as *accounts) release(a *account) {
	s := as.lock(a.merchant.Number)
	defer s.mu.Unlock()
	if a.users--; a.users == 0 && len(a.unknown) == 0 {
		s.resting[a.merchant.Number] = resting{a.history.bounds, a.postings}
		delete(s.open, a.merchant.Number)
	}
}

func (as *accounts) count() (n int64) {
	for range as.numbers() {
		n++
	}
	return n
}

// numbers yields the number of each merchant that has been used. The caller may use the accounts meanwhile.
func (as *accounts) numbers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := range uint32(len(as.stripes)) {
			s := as.lock(i)
			numbers := slices.Collect(maps.Keys(s.open))
			for number, r := range s.resting {
				if !r.untouched {
					numbers = append(numbers, number)
				}
			}
			s.mu.Unlock()
			for _, number := range numbers {
				if !yield(number) {
					return
				}
			}
		}
	}
}

// unsettled returns, once the traffic has ended, the accounts that have posts or legs of
// unknown outcome. No others stay open.
func (as *accounts) unsettled() (all []*account) {
	for i := range uint32(len(as.stripes)) {
		s := as.lock(i)
		all = slices.AppendSeq(all, maps.Values(s.open))
		s.mu.Unlock()
	}
	return all
}
