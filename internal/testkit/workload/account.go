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
	postings
	unknown []uint32 // posts that got no answer
}

type postings struct {
	issued uint32 // posts are numbered from 1
	// declined is a post that was declined, or 0. It is the next to be sent again,
	// with no floor, which shows that the decline was final.
	declined uint32
	// sample is an acknowledged post of any age, kept to be repeated.
	sample  uint32
	receipt ledger.Receipt
	posts   tally // the acknowledged ones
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
	// shared is Config.Shared.
	shared  bool
	stripes [256]stripe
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

// use calls do with m's account, which others may be using too.
func (as *accounts) use(m ledger.Merchant, do func(*account) error) error {
	s := as.lock(m.Number)
	a := s.open[m.Number]
	if a == nil {
		r := s.resting[m.Number]
		a = &account{merchant: m, history: resumeHistory(r.bounds), postings: r.postings}
		a.history.shared = as.shared
		s.open[m.Number] = a
		delete(s.resting, m.Number)
	}
	a.users++
	s.mu.Unlock()

	err := do(a)

	s.mu.Lock()
	defer s.mu.Unlock()
	if a.users--; a.users == 0 && len(a.unknown) == 0 {
		s.resting[m.Number] = resting{a.history.bounds, a.postings}
		delete(s.open, m.Number)
	}
	return err
}

func (as *accounts) count() (n int64) {
	for i := range uint32(len(as.stripes)) {
		s := as.lock(i)
		n += int64(len(s.open) + len(s.resting))
		s.mu.Unlock()
	}
	return n
}

// numbers yields each merchant's number. The caller may use the accounts meanwhile.
func (as *accounts) numbers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := range uint32(len(as.stripes)) {
			s := as.lock(i)
			numbers := slices.AppendSeq(slices.Collect(maps.Keys(s.open)), maps.Keys(s.resting))
			s.mu.Unlock()
			for _, number := range numbers {
				if !yield(number) {
					return
				}
			}
		}
	}
}

// unsettled returns, once the traffic has ended, the accounts that have posts of
// unknown outcome. No others stay open.
func (as *accounts) unsettled() (all []*account) {
	for i := range uint32(len(as.stripes)) {
		s := as.lock(i)
		all = slices.AppendSeq(all, maps.Values(s.open))
		s.mu.Unlock()
	}
	return all
}
