package ledger

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func firstPosts(count int64) (posts []Posting) {
	for n := range count {
		p, _ := nth(n + 1)
		posts = append(posts, p)
	}
	return posts
}

// shuffling delivers the batches that are started together in any order.
type shuffling struct{ client.Requester }

func (s shuffling) Start(ctx context.Context, b client.Batch, done func(client.Result, error)) {
	time.AfterFunc(rand.N(20*time.Millisecond), func() { s.Requester.Start(ctx, b, done) })
}

func TestPostAllKeepsItsOrderThroughFailuresAndArchiving(t *testing.T) {
	const count = 1300
	s := newOneRange(t)
	fillFormat1(t, s.kv, 3)
	refused, _ := nth(450)
	s.intercept.Store(new(func(req *api.Request) bool { return strings.Contains(req.String(), refused.ID) }))
	l := New(shuffling{s.kv})
	_, err := l.PostAll(t.Context(), shop, firstPosts(700))
	wantError(t, err, client.ErrDiskFull)
	s.intercept.Store(nil)
	_, err = New(s.kv).Archive(t.Context(), shop, 50)
	check(t, err)
	before, err := l.Reconcile(t.Context(), shop)
	if check(t, err); before.Entries < postsPerBatch || before.Entries >= 450 {
		t.Fatalf("the failed import left %d entries, and was meant to stop part way", before.Entries)
	}

	answers, err := l.PostAll(t.Context(), shop, firstPosts(count))
	check(t, err)
	for i, got := range answers {
		_, e := nth(int64(i + 1))
		if want := (Answer{Receipt: Receipt{Seq: e.Seq, Balance: e.Balance, Repeat: e.Seq <= before.Entries}}); got != want {
			t.Fatalf("post %d got %+v, want %+v", i+1, got, want)
		}
	}
	wantEntriesAfter(t, l, 3, count)
}

func TestPostAllAnswersAsPostsInTurnWould(t *testing.T) {
	l, other := New(shuffling{newOneRange(t).kv}), Merchant{Region: "east", Number: 43}
	r := rand.New(rand.NewPCG(1, 2))
	posts := make([]Posting, 1500)
	for i := range posts {
		posts[i] = Posting{ID: strings.Repeat("x", 1+r.IntN(100)) + string(rune('a'+r.IntN(26))), Amount: r.Int64N(3) - 1, Floor: new(int64(0))}
	}
	posts[700] = Posting{ID: "large", Amount: 5, Data: make([]byte, 1000<<10)}
	posts[701] = Posting{ID: "too much", Amount: math.MaxInt64}
	answers, err := l.PostAll(t.Context(), shop, posts)
	check(t, err)
	for i, p := range posts {
		if want, err := l.Post(t.Context(), other, p); answers[i].Receipt != want || !errors.Is(answers[i].Err, err) {
			t.Fatalf("post %d got %+v, and alone gets %+v, %v", i, answers[i], want, err)
		}
	}
	_, err = l.Reconcile(t.Context(), shop)
	check(t, err)

	_, err = l.PostAll(t.Context(), shop, []Posting{{ID: "good"}, {}})
	wantError(t, err, ErrInvalid)
	_, err = l.Lookup(t.Context(), shop, "good")
	wantError(t, err, ErrNotFound)
}

func TestStatementsFromAnEntry(t *testing.T) {
	const count = 60
	l := New(newOneRange(t).kv)
	fill(t, l, count)
	_, err := l.Archive(t.Context(), shop, 20)
	check(t, err)
	for first := int64(1); first < count+5; first++ {
		var want, got []Entry
		for n := first; n <= min(count, first+9); n++ {
			_, e := nth(n)
			want = append(want, e)
		}
		for e, err := range l.Entries(t.Context(), shop, first, first+9) {
			check(t, err)
			got = append(got, e)
		}
		if diff := cmp.Diff(want, got, anyDay); diff != "" {
			t.Fatalf("from entry %d: %s", first, diff)
		}
	}
}
