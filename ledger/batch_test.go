package ledger

import (
	"errors"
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
