package ledger

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// The store is made outside the bubble, so it takes no time, and only the round trips limit the sweep.
func TestADistantSweepKeepsUpWithLargeEntries(t *testing.T) {
	const rate, size, seconds, roundTrip = 400, 25 << 10, 10, 100 * time.Millisecond
	s := newOneRange(t)
	type exchange struct {
		resp *api.Response
		err  error
	}
	asked, answered := make(chan *api.Request), make(chan exchange)
	defer close(asked)
	go func() {
		for req := range asked {
			req.Id = &api.RequestID{UnixMilli: time.Now().UnixMilli(), Nonce: []byte(rand.Text())[:batch.NonceBytes]}
			resp, err := s.run(req)
			answered <- exchange{resp, err}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		l := New(client.Through(func(_ context.Context, req *api.Request) (*api.Response, error) {
			time.Sleep(roundTrip)
			mu.Lock()
			defer mu.Unlock()
			asked <- req
			got := <-answered
			return got.resp, got.err
		}))
		var calls sync.WaitGroup
		for n := range rate * seconds {
			calls.Go(func() {
				if _, err := l.Post(t.Context(), shop, Posting{ID: fmt.Sprint(n), Data: make([]byte, size)}); err != nil {
					t.Error(err)
				}
				if n%(rate/2) > 0 {
					return
				}
				if h, oldest, err := l.oldestLive(t.Context(), shop); err != nil || (h.seq-oldest)*size > 64e6 {
					t.Errorf("after %d s the group has %d MB: %v", n/rate, (h.seq-oldest)*size/1e6, err)
				}
			})
			time.Sleep(time.Second / rate)
		}
		calls.Wait()
		check(t, l.Wait(t.Context()))
	})
}

func TestManyPostsYieldOnlyToASweepThatIsFarBehind(t *testing.T) {
	for name, c := range map[string]struct {
		steps     int64
		meanwhile func(*pace)
		want      time.Duration
	}{
		"it keeps up":    {crowdedSteps - 1, func(*pace) {}, 0},
		"it makes room":  {crowdedSteps, func(p *pace) { p.free(1, 0) }, time.Second},
		"it ends":        {crowdedSteps, func(p *pace) { p.ended.Store(true) }, time.Second},
		"it stays stuck": {crowdedSteps, func(*pace) {}, longestYield},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, began := &pace{step: sweepStep}, time.Now()
			p.written.Store(c.steps * sweepStep)
			defer time.AfterFunc(time.Second-time.Millisecond, func() { c.meanwhile(p) }).Stop()
			if p.yield(t.Context()); time.Since(began) != c.want {
				t.Errorf("if %s, they wait for %v", name, time.Since(began))
			}
		})
	}
}
