package quota

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachCallerLeavesRoomForTheNext(t *testing.T) {
	q := New(64, "64 things")
	for caller, want := range []int{48, 12, 3} {
		for got := 0; ; got++ {
			if _, err := q.Try(Caller(caller), 1); err != nil {
				if got != want || !strings.Contains(err.Error(), "limit of 64 things") {
					t.Errorf("caller %d got %d, and then %v", caller, got, err)
				}
				break
			}
		}
	}
}

func TestAWaitEndsWithRoomOrWithTheLimitsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(4, "4 things")
		first, _ := q.Try(1, 3)
		time.AfterFunc(Patience+time.Second, first.Release)
		if _, err := q.Await(t.Context(), 2, 3); err == nil || !strings.Contains(err.Error(), "limit of 4 things") {
			t.Fatalf("while the quota was in use, it gave %v", err)
		}
		second, err := q.Await(t.Context(), 2, 3)
		if err != nil {
			t.Fatal(err)
		}
		first.Release()
		if second.Release(); q.total != 0 || len(q.held) != 0 || q.Short() {
			t.Errorf("%d are still counted, for %d callers", q.total, len(q.held))
		}
	})
}

func TestALinkIsCutOnlyIfItHasStalledWhileOthersWait(t *testing.T) {
	for name, test := range map[string]struct {
		perSecond  int64
		short, cut bool
	}{
		"stalled":                  {0, true, true},
		"trickling":                {1 << 10, true, true},
		"slow":                     {32 << 10, true, false},
		"stalled, in nobody's way": {0, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var cut atomic.Bool
			l, began := Laggards{Short: func() bool { return test.short }}, time.Now()
			done := l.Await(Link{Moved: func() int64 { return test.perSecond * int64(time.Since(began)/time.Second) }, Cut: func() { cut.Store(true) }})
			defer done()
			if time.Sleep(StallTime - time.Millisecond); cut.Load() {
				t.Errorf("%s: it was cut early", name)
			}
			if time.Sleep(time.Minute); cut.Load() != test.cut {
				t.Errorf("%s: cut is %t", name, cut.Load())
			}
		})
	}
}
