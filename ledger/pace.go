package ledger

import (
	"context"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// A sweep shares the merchant's holder with its posts and reads, which wait behind any burst of work. So
// it sends small requests at an even pace, and the pace rises with the bytes that wait in the key group.

const (
	// keyCost is what a key costs a node beyond its bytes, in bytes that would cost as much.
	keyCost = 128
	// writeCost is the cost of one write of copies or deletes, which takes a node under a millisecond. A busy
	// node puts writes of 32 KiB behind posts, and history would then pile up just when that matters most.
	writeCost = 24 << 10
	// gentlePace is the cost sent each second while one step of bytes waits. A merchant
	// at its limit, with entries of the usual size, needs 6 MiB.
	gentlePace = 8 << 20
	// smallPage is read without a pause in a node's other work. largePage is the most that one read returns.
	smallPage, largePage = 128 << 10, 4 << 20
	// While crowdedSteps of bytes wait, each request of many posts first waits for up to longestYield.
	// On a holder with no CPU to spare, those would otherwise fill the group faster than any sweep can empty it.
	crowdedSteps, longestYield = 12, 2 * time.Second
)

// pace spaces out the requests of a sweep. It is safe for concurrent use, and a nil pace sets no limit.
type pace struct {
	// step is sweeps.step.
	step int64
	// written is the latest known count of the merchant's bytes written, and moved is about how many
	// of them have left the group.
	written, moved atomic.Int64
	// freed is about how many more have left it during the present pass.
	freed atomic.Int64
	ended atomic.Bool

	mu sync.Mutex
	// next is when the next write may be sent.
	next time.Time
}

// perSecond rises little up to the three steps at which sweeps begin, so that a first sweep is no burst. It is
// 16 times gentlePace at five steps, so the group stops growing there however quickly it is filled.
// Past ten doublings only the writes in flight are a limit.
func (p *pace) perSecond() float64 {
	steps := float64(p.written.Load()-p.moved.Load()) / float64(p.step)
	return gentlePace * math.Exp2(min(math.Pow(max(steps-1, 0), 3)/16, 10))
}

// wait returns when a write of the given cost may be sent.
func (p *pace) wait(cost int) {
	if p == nil {
		return
	}
	p.mu.Lock()
	// A sleep can end a millisecond or two late. Only that much lost time is made up for.
	if earliest := time.Now().Add(-2 * time.Millisecond); p.next.Before(earliest) {
		p.next = earliest
	}
	due := p.next
	p.next = due.Add(time.Duration(float64(cost) / p.perSecond() * float64(time.Second)))
	p.mu.Unlock()
	time.Sleep(time.Until(due))
}

// free counts entries or records of IDs that have left the group, given the bytes of their IDs and data.
func (p *pace) free(keys, bytes int) {
	if p != nil {
		p.freed.Add(int64(keys)*account.Size(0, 0)/2 + int64(bytes))
	}
}

// yield returns once the sweep has made room in a crowded group, or has ended.
func (p *pace) yield(ctx context.Context) {
	const look = 10 * time.Millisecond
	for waited := time.Duration(0); p != nil && waited < longestYield && ctx.Err() == nil; waited += look {
		if p.ended.Load() || p.written.Load()-p.moved.Load()-p.freed.Load() < crowdedSteps*p.step {
			return
		}
		time.Sleep(look)
	}
}

// pageBytes returns how much to read next, if the last read took the given time. A distant sweeper
// needs large pages, so that it spends at most a fifth of its time waiting for them.
func (p *pace) pageBytes(took time.Duration) int {
	if p == nil {
		return largePage
	}
	return int(min(max(4*took.Seconds()*p.perSecond(), smallPage), largePage))
}

// pages yields the keys of span, which is in the key group, in pages that are not empty. It ends after an error.
func (v move) pages(ctx context.Context, span client.Span) iter.Seq2[[]*client.KeyValue, error] {
	return func(yield func([]*client.KeyValue, error) bool) {
		var took time.Duration
		for rest := &span; rest != nil; {
			began := time.Now()
			page, err := v.kv.Scan(ctx, *rest, client.ScanOptions{MaxKeys: partKeys / 2, MaxBytes: v.pace.pageBytes(took)})
			if took, rest = time.Since(began), page.Rest; err == nil {
				err = v.insist(ctx, sourceOf(page)) // A shelf has the entries of only one history.
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(page.KeyValues) > 0 && !yield(page.KeyValues, nil) {
				return
			}
		}
	}
}
