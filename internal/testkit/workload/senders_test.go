package workload

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// stalledPosts holds back the posts of some merchants until a given time.
type stalledPosts struct {
	*fake
	stalled func(ledger.Merchant) bool
	until   time.Time
}

func (s stalledPosts) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (ledger.Receipt, error) {
	if s.stalled(m) {
		time.Sleep(time.Until(s.until))
	}
	return s.fake.Post(ctx, m, p)
}

func TestAMerchantsBacklogDelaysNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := busy()
		cfg.Hot, cfg.MaxInFlight = 0.7, 300
		s := newSchedule(cfg.withDefaults())
		hot := cfg.Merchant(s.merchantAt(0))
		r := mustPass(t, start(t, stalledPosts{newFake(), func(m ledger.Merchant) bool { return m == hot }, time.Now().Add(3 * time.Second)}, cfg).Wait())
		if r.Post.Over1s < int64(2*cfg.MaxInFlight) || r.Post.Over400ms > r.Post.Count*3/4 || r.Balance.Max > 25 || r.List.Max > 25 {
			t.Errorf("only the hot merchant's posts should have waited:\n%v", r)
		}
	})
}

func TestFlowsThatAreBehindLeaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, behind, each = 100, 4, 500
		var s senders
		var running, done atomic.Int64
		stall := make(chan struct{})
		do := func(j job) {
			defer s.end(j)
			if running.Add(1) > limit {
				t.Error("too many jobs are running")
			}
			if j.merchant < behind {
				<-stall
			}
			running.Add(-1)
			done.Add(1)
		}
		s.open(limit, func(j job) { go do(j) })
		for i := range behind*each + 50 {
			merchant := i % behind
			if i >= behind*each {
				merchant = i
			}
			s.submit(job{arrival: arrival{merchant: merchant}})
		}
		if synctest.Wait(); running.Load() != limit*behind/(behind+1) || done.Load() != 50 {
			t.Errorf("%d jobs are stalled, and %d of the other 50 have run", running.Load(), done.Load())
		}
		close(stall)
		if s.finish(); done.Load() != behind*each+50 || len(s.flows) > 0 {
			t.Errorf("%d jobs ran, and %d flows are left", done.Load(), len(s.flows))
		}
	})
}
