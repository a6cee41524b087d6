package ledger

import (
	"errors"
	"fmt"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestABatchOfPostsAnswersAsSinglePostsWould(t *testing.T) {
	for _, support := range []api.LedgerSupport{general, typed, whole} {
		l, ctx := newTwin(t, support).books, t.Context()
		closed, open := Merchant{"east", 1}, Merchant{"east", 2}
		_, err := l.PostAll(ctx, closed, []Posting{{ID: "in", Amount: 5}, {ID: "out", Amount: -5}})
		check(t, err)
		_, err = l.Close(ctx, closed)
		check(t, err)
		type postCase struct {
			MerchantPosting
			want Outcome[Receipt]
		}
		cases := []postCase{
			{MerchantPosting{open, Posting{ID: "a", Amount: 3}}, Outcome[Receipt]{Value: Receipt{Seq: 1, Balance: 3}}},
			{MerchantPosting{closed, Posting{ID: "in", Amount: 5}}, Outcome[Receipt]{Value: Receipt{Seq: 1, Balance: 5, Repeat: true}}},
			{MerchantPosting{closed, Posting{ID: "new", Amount: 1}}, Outcome[Receipt]{Err: ErrClosed}},
			// ErrClosed would say that this post never applied.
			{MerchantPosting{closed, Posting{ID: "out", Amount: -5}}, Outcome[Receipt]{Value: Receipt{Seq: 2, Repeat: true}}},
			{MerchantPosting{open, Posting{Amount: 1}}, Outcome[Receipt]{Err: ErrInvalid}},
			{MerchantPosting{open, Posting{ID: "b", Amount: -4, Floor: new(int64(0))}}, Outcome[Receipt]{Err: ErrDeclined}},
			{MerchantPosting{open, Posting{ID: "a", Amount: 4}}, Outcome[Receipt]{Err: ErrConflict}},
			{MerchantPosting{open, Posting{ID: "c", Amount: -3, Floor: new(int64(0))}}, Outcome[Receipt]{Value: Receipt{Seq: 2}}},
			{MerchantPosting{Merchant{}, Posting{ID: "a"}}, Outcome[Receipt]{Err: ErrInvalid}},
		}
		if support != general {
			// The holder stops at this post, and its error must not be taken for that of the posts around it.
			cases = append(cases,
				postCase{MerchantPosting{open, Posting{ID: "future", Effective: LastDate}}, Outcome[Receipt]{Err: ErrInvalid}},
				postCase{MerchantPosting{open, Posting{ID: "d", Amount: 1}}, Outcome[Receipt]{Value: Receipt{Seq: 3, Balance: 1}}})
		}
		var posts []MerchantPosting
		for _, c := range cases {
			posts = append(posts, c.MerchantPosting)
		}
		outcomes, err := l.PostEach(ctx, posts)
		check(t, err)
		for i, c := range cases {
			if got := outcomes[i]; got.Value != c.want.Value || !errors.Is(got.Err, c.want.Err) || errors.Is(got.Err, client.ErrOutcomeUnknown) {
				t.Errorf("with %v, post %d got %+v, want %+v", support, i, got, c.want)
			}
		}
		if _, err := l.PostEach(ctx, make([]MerchantPosting, MaxBatch+1)); !errors.Is(err, ErrInvalid) {
			t.Errorf("a batch that is too long got %v", err)
		}
	}
}

func TestABatchThatARuleRefusesIsNotSentAgainForEachPost(t *testing.T) {
	for _, refusal := range []error{ErrFrozen, ErrInvalid} {
		w, _, _ := newBooks(t, whole)
		l, ctx := w.books, t.Context()
		earlier := []Posting{{ID: "paid", Amount: -5}, {ID: "short", Amount: -5, Floor: new(int64(0))}}
		check(t, errorOf(l.PostAll(ctx, shop, earlier)))
		check(t, errors.Join(errorOf(l.Freeze(ctx, shop)), errorOf(l.SetBooks(ctx, BooksSettings{Strict: new(errors.Is(refusal, ErrInvalid))}))))
		var posts []MerchantPosting
		for n := range 200 {
			posts = append(posts, MerchantPosting{shop, Posting{ID: fmt.Sprint(n), Amount: int64(n%2*2 - 1)}})
		}
		posts = append(posts, MerchantPosting{shop, earlier[0]}, MerchantPosting{shop, earlier[1]}, MerchantPosting{shop, Posting{ID: "paid", Amount: -6}})

		before := w.posts.Load()
		outcomes, err := l.PostEach(ctx, posts)
		check(t, err)
		if sent := w.posts.Load() - before; sent > 5*int64(len(posts)) {
			t.Errorf("%d posts took %d to find that %v", len(posts), sent, refusal)
		}
		for n, got := range outcomes[:200] {
			want := Outcome[Receipt]{Err: refusal}
			if credits := int64(n+1) / 2; errors.Is(refusal, ErrFrozen) && n%2 == 1 {
				want = Outcome[Receipt]{Value: Receipt{Seq: 1 + credits, Balance: credits - 5}}
			}
			if got.Value != want.Value || !errors.Is(got.Err, want.Err) {
				t.Fatalf("post %d got %+v, want %+v", n, got, want)
			}
		}
		if got := outcomes[200:]; !got[0].Value.Repeat || !errors.Is(got[1].Err, ErrDeclined) || !errors.Is(got[2].Err, ErrConflict) {
			t.Errorf("the repeats got %+v", got)
		}
	}
}
