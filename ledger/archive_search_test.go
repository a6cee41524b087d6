package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

func TestManyPostsFindTheirArchivedIDsInEveryRangeWithFewReads(t *testing.T) {
	const archived, later = 600, 1000
	s, ctx := newOneRange(t), t.Context()
	id := func(n int) string { return fmt.Sprintf("%04d", n*7919%later) }
	splits := []string{"0003", "0400", "0401", "0950"}
	var searches, gets atomic.Int64
	l := New(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		find := batch.LedgerOpOf(req.Batch).GetArchived()
		if find == nil {
			gets.Add(1)
			return s.run(req)
		}
		searches.Add(1)
		desc := *s.desc
		if next, _ := slices.BinarySearch(splits, string(find.Ids[0])+"\x00"); next < len(splits) {
			desc.Span.End = []byte(shop.keys().id(archiveIDs, splits[next]))
		}
		return s.engine.Read(req, &desc)
	}))
	direct := New(s.kv)
	direct.pause, l.support = 0, supporting(typed)
	posts := make([]Posting, later)
	for n := range posts {
		posts[n] = Posting{ID: id(n), Amount: 1}
	}
	check(t, errorOf(direct.PostAll(ctx, shop, posts[:archived])))
	check(t, errorOf(direct.Archive(ctx, shop, 1)))

	// The first of these finds that the account has an archive.
	check(t, errorOf(l.Post(ctx, shop, posts[archived])))
	gets.Store(0)
	check(t, errorOf(l.PostAll(ctx, shop, posts[archived:])))
	if searches.Load() < int64(len(splits)) || searches.Load()+gets.Load() > 30 {
		t.Errorf("%d new posts took %d searches and %d other requests", later-archived, searches.Load(), gets.Load())
	}
	answers, err := l.PostAll(ctx, shop, append(posts, Posting{ID: "0400a", Amount: 1}))
	check(t, err)
	for n, a := range answers {
		if a != (Answer{Receipt: Receipt{Seq: int64(n + 1), Balance: int64(n + 1), Repeat: n < later}}) {
			t.Fatalf("post %d got %+v", n, a)
		}
	}
}
