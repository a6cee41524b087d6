package fanout

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryItemRunsOnceAndFewRunTogether(t *testing.T) {
	for _, n := range []int{0, 1, 2, Width, Width + 1, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			runs := make([]atomic.Int32, n)
			var running atomic.Int32
			Each(t.Context(), n, func(i int) {
				if runs[i].Add(1); running.Add(1) > 2*Width {
					t.Errorf("%d items are running", running.Load())
				}
				time.Sleep(patience / 3)
				running.Add(-1)
			})
			for i := range runs {
				if runs[i].Load() != 1 {
					t.Fatalf("item %d of %d ran %d times", i, n, runs[i].Load())
				}
			}
		})
	}
}

func TestTheLastItemHasTimeThoughAllOthersAreStuck(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			const n = 10_000
			began := time.Now()
			Each(ctx, n, func(i int) {
				if waited := time.Since(began); i == n-1 && waited > min(timeout/2, 5*time.Second) {
					t.Errorf("it began after %v of %v", waited, timeout)
				}
				<-ctx.Done()
			})
		})
	}
}

func TestGroupsKeepTheOrder(t *testing.T) {
	groups := Groups([]string{"a", "", "b", "a", "", "a", "b"}, func(s string) (string, bool) { return s, s != "" })
	if got := fmt.Sprint(groups); got != "[[0 3 5] [1] [2 6] [4]]" {
		t.Error(got)
	}
}
