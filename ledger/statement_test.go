package ledger

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestStatementsJoinUpWhateverTimesPostsHave(t *testing.T) {
	l := New(newOneRange(t).kv)
	now, longAgo, farAhead := time.Time{}, time.Unix(1, 0), time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	var closed, balance int64
	for day, times := range [][]time.Time{{now}, {}, {longAgo, now}, {farAhead}, {now, longAgo}} {
		var want, got []string
		for n, when := range times {
			want = append(want, fmt.Sprint(day, "-", n))
			_, err := l.Post(t.Context(), shop, Posting{ID: want[n], Amount: int64(10*day + n), Time: when})
			check(t, err)
		}
		for e, err := range l.Entries(t.Context(), shop, closed+1, math.MaxInt64) {
			check(t, err)
			if balance += e.Amount; e.Balance != balance {
				t.Errorf("entry %d has the balance %d, and the statements add up to %d", e.Seq, e.Balance, balance)
			}
			got, closed = append(got, e.ID), e.Seq
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Errorf("day %d: %s", day, diff)
		}
	}
}
