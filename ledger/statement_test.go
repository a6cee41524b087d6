package ledger

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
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

// statementAfter returns the IDs of the next statement, joined.
func statementAfter(t *testing.T, l *Ledger, mark *Bookmark) (ids string, _ error) {
	t.Helper()
	for e, err := range l.EntriesAfter(t.Context(), shop, mark, math.MaxInt64) {
		if err != nil {
			return ids, err
		}
		ids += e.ID
	}
	return ids, nil
}

// One statement has a and b, and the next c and d. A recovery then keeps only the first.
func TestAStatementDoesNotGoOnFromEntriesThatHaveBeenLost(t *testing.T) {
	for name, c := range map[string]struct {
		posted, next string
		want         error
	}{
		"nothing is repeated":                {"", "", ErrRewritten},
		"a new post comes first":             {"xcd", "", ErrRewritten},
		"only the closing entry is the same": {"xde", "", ErrRewritten},
		"the same entries are made again":    {"cde", "e", nil},
	} {
		for _, archived := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", archived: ", archived), func(t *testing.T) {
				s := newTwoRanges(t)
				l := s.ledger()
				post := func(ids string) {
					for _, id := range ids {
						_, err := l.Post(t.Context(), shop, Posting{ID: string(id), Amount: 1, Time: time.Unix(1, 0)})
						check(t, err)
					}
					if archived {
						archiveAll(t, l)
					}
				}
				wantNext := func(mark Bookmark, want string, failure error) Bookmark {
					t.Helper()
					if got, err := statementAfter(t, l, &mark); got != want || !errors.Is(err, failure) {
						t.Fatalf("the statement has %q and %v, want %q and %v", got, err, want, failure)
					}
					return mark
				}
				post("ab")
				first, kept := wantNext(Bookmark{}, "ab", nil), len(s.group.writes)
				post("cd")
				second := wantNext(first, "cd", nil)
				s.recover(&s.group, kept)
				post(c.posted)

				wantNext(wantNext(second, c.next, c.want), "", c.want)
				wantNext(wantNext(first, c.posted, nil), "", nil)
			})
		}
	}
}

func TestABookmarkIsCheckedOnceForEachRecovery(t *testing.T) {
	c := newTwoRanges(t)
	postEach(t, c.ledger(), 1, "a", "b")
	mark, err := Before(2)
	check(t, err)
	_, err = statementAfter(t, c.ledger(), &mark)
	check(t, err)
	c.recover(&c.group, len(c.group.writes))
	for _, want := range []int{2, 1} {
		reads := 0
		c.before = func(*api.Request) { reads++ }
		if ids, err := statementAfter(t, c.ledger(), &mark); ids != "" || err != nil || reads != want {
			t.Errorf("got %q and %v in %d reads, not %d", ids, err, reads, want)
		}
	}
}

func TestABookmarkThatNoStatementGivesIsRefused(t *testing.T) {
	l := newTwoRanges(t).ledger()
	for _, mark := range []Bookmark{{Last: -1}, {First: -1}, {First: 2, Last: 1}, {Last: 1, Hash: 1}, {Last: math.MaxInt64}} {
		_, err := statementAfter(t, l, &mark)
		wantError(t, err, ErrInvalid)
	}
}

// The other merchant's entries are the very same, as after a fee that everybody is charged.
func TestAnotherMerchantsBookmarkIsRefused(t *testing.T) {
	l, other := New(newOneRange(t).kv), Merchant{Region: shop.Region, Number: shop.Number + 1}
	var mark Bookmark
	fill(t, l, 3)
	_, err := l.PostAll(t.Context(), other, firstPosts(2))
	check(t, err)
	for _, err := range l.EntriesAfter(t.Context(), other, &mark, math.MaxInt64) {
		check(t, err)
	}
	_, err = statementAfter(t, l, &mark)
	wantError(t, err, ErrInvalid)
}

func TestABookmarkFromBeforeAnErasureIsRefused(t *testing.T) {
	for _, from02 := range []bool{false, true} {
		for _, later := range [][]string{nil, {"x"}, {"x", "b", "c"}} {
			kv := newOneRange(t).kv
			l := New(kv)
			postEach(t, l, 1, "a", "b")
			var mark Bookmark
			_, err := statementAfter(t, l, &mark)
			if check(t, err); from02 {
				mark.LeaseSequence = 0
			}
			_, err = kv.DeleteRange(t.Context(), client.Prefix(string(shop.keys())))
			check(t, err)
			postEach(t, l, 1, later...)
			if ids, err := statementAfter(t, l, &mark); !errors.Is(err, ErrRewritten) {
				t.Errorf("with %q posted since, %+v got %q and %v", later, mark, ids, err)
			}
		}
	}
}

func TestABookmarkThat02GaveGoesOn(t *testing.T) {
	c := newTwoRanges(t)
	fill(t, c.ledger(), 3)
	mark := Bookmark{First: 1, Last: 2, Hash: -3262721174646078394}
	for _, want := range []string{"order } 3", ""} {
		reads := 0
		c.before = func(*api.Request) { reads++ }
		if ids, err := statementAfter(t, c.ledger(), &mark); ids != want || err != nil || want == "" && reads != 1 {
			t.Errorf("got %q and %v in %d reads, want %q", ids, err, reads, want)
		}
	}
}
