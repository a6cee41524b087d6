package main

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/workload"
	"tallybrook.example/leasekeeper/ledger"
)

// maxSamples bounds each list of a sample to 8 MB. Later calls are left out.
const maxSamples = 1 << 20

// bystanders is a ledger that times the calls for some of the merchants. It sees
// a call from its start, and so not the load generator's own lag.
type bystanders struct {
	workload.Payments
	present atomic.Pointer[sample]
}

type sample struct {
	includes func(ledger.Merchant) bool

	mu           sync.Mutex
	reads, posts []time.Duration
}

// tail is the 99th percentile of balances and lists together, and of posts.
type tail struct{ read, post time.Duration }

// observe times the calls that begin and end before stop is called.
func (b *bystanders) observe(includes func(ledger.Merchant) bool) (stop func() tail) {
	s := &sample{includes: includes}
	b.present.Store(s)
	return func() tail {
		b.present.Store(nil)
		s.mu.Lock()
		reads, posts := s.reads, s.posts
		s.reads, s.posts = nil, nil
		s.mu.Unlock()
		return tail{percentile(reads, 99), percentile(posts, 99)}
	}
}

func (s *sample) record(m ledger.Merchant, post bool, began time.Time) {
	took := time.Since(began)
	if s == nil || !s.includes(m) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	list := &s.reads
	if post {
		list = &s.posts
	}
	if len(*list) < maxSamples {
		*list = append(*list, took)
	}
}

func (b *bystanders) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	defer b.present.Load().record(m, false, time.Now())
	return b.Payments.Balance(ctx, m)
}

func (b *bystanders) List(ctx context.Context, m ledger.Merchant, limit int) ([]ledger.Entry, error) {
	defer b.present.Load().record(m, false, time.Now())
	return b.Payments.List(ctx, m, limit)
}

func (b *bystanders) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	defer b.present.Load().record(m, true, time.Now())
	return b.Payments.Post(ctx, m, p)
}

// percentile rounds up to a value that occurred, and is zero of none. It sorts times.
func percentile(times []time.Duration, percent int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[min(len(times)*percent/100, len(times)-1)]
}
