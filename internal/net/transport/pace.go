package transport

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Snapshots go as fast as they can without delaying requests. The rate rises while the node's
// queues are short, and falls when they grow. journal/rebuild-rate.md has the measurements.
const (
	// Each spell of snapshots starts at startRate, in bytes a second, which an ordinary disk and network can spare.
	startRate = 64e6
	// They never go below minRate, so that a cluster which is always overloaded still repairs itself.
	minRate = 8e6

	// toleratedDelay is what snapshots may add to the slowest requests, out of a post's budget of 15 ms.
	toleratedDelay = 10 * time.Millisecond
	// A longer delay is tolerated if it is less than the time that toleratedBytes take. So a
	// delay that has another cause slows the snapshots in proportion, and does not stop them.
	toleratedBytes = 2e6

	// The rate is revised every reviseEvery, by one of these factors.
	reviseEvery        = 100 * time.Millisecond
	rateRise, rateFall = 1.1, 0.8
	// A shorter wait is carried over to the next chunk, since waking up costs more than moving one.
	leastSleep = 2 * time.Millisecond
	// A spell ends when nothing has moved for spellGap.
	spellGap = 10 * time.Second
)

// nextRate takes the present limit, the rate that was reached under it, and the delay that the node had meanwhile.
func nextRate(limit, reached float64, delay time.Duration) float64 {
	switch {
	case delay > toleratedDelay && delay.Seconds()*limit > toleratedBytes:
		return max(limit*rateFall, minRate)
	case reached > limit*rateFall:
		return limit * rateRise
	default:
		// Something else holds the snapshots back, so the lack of a delay says nothing about a higher rate.
		return limit
	}
}

// pacer limits all the snapshots that go one way. It is safe for concurrent use.
type pacer struct {
	limiter *rate.Limiter
	// most is the operator's limit, or infinite.
	most  float64
	delay func() time.Duration

	mu sync.Mutex
	// moved counts the bytes since revisedAt.
	moved     int
	revisedAt time.Time
}

// newPacer has no upper limit if most is zero.
func newPacer(most int, delay func() time.Duration) *pacer {
	p := &pacer{most: float64(most), delay: delay}
	if most == 0 {
		p.most = math.Inf(1)
	}
	p.limiter = rate.NewLimiter(rate.Limit(min(startRate, p.most)), burstBytes)
	return p
}

// wait returns when so many more bytes may move. They must be at most burstBytes.
func (p *pacer) wait(ctx context.Context, bytes int) error {
	now := time.Now()
	p.count(bytes, now)
	owed := p.limiter.ReserveN(now, bytes).DelayFrom(now)
	if owed < leastSleep {
		return nil
	}
	select {
	case <-time.After(owed):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *pacer) count(bytes int, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if elapsed := now.Sub(p.revisedAt); elapsed >= reviseEvery {
		limit := startRate
		if elapsed < spellGap {
			limit = nextRate(float64(p.limiter.Limit()), float64(p.moved)/elapsed.Seconds(), p.delay())
		}
		p.limiter.SetLimitAt(now, rate.Limit(min(limit, p.most)))
		p.moved, p.revisedAt = 0, now
	}
	p.moved += bytes
}
