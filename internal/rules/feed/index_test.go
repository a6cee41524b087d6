package feed

import (
	"math/rand/v2"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

func TestAnIndexFindsExactlyTheFeedsThatAWriteConcerns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte {
		return []byte{'a' + byte(random.IntN(8)), 'a' + byte(random.IntN(8))}[:1+random.IntN(2)]
	}
	span := func() keys.Span {
		for {
			if s := (keys.Span{Start: key()[:min(random.IntN(6), 1)], End: key()[:min(random.IntN(6), 1)]}); CheckSpan(s) == nil {
				if random.IntN(2) == 0 {
					return s
				}
			} else if s = (keys.Span{Start: key(), End: key()}); CheckSpan(s) == nil {
				return s
			}
		}
	}
	var index Index[int]
	filters := map[int]Filter{}
	for range 5000 {
		if feed := random.IntN(60); random.IntN(3) == 0 {
			index.Remove(feed)
			delete(filters, feed)
		} else {
			shards := 1 + random.Uint32N(3)
			filters[feed] = Filter{Span: span(), Shard: random.Uint32N(shards), Shards: shards, Revisions: random.IntN(8) == 0}
			index.Add(filters[feed], feed)
		}
		of, written, group := span(), key(), key()
		change := &api.Change{Writes: []*api.KeyValue{{Key: written}}, Parts: []*api.PartChange{{Group: group}}}
		wide := random.IntN(5) == 0
		if wide {
			change.DeletedSpans = []*api.KeySpan{{}}
		}
		found := map[int]bool{}
		index.Match(of, change, func(feed int) { found[feed] = true })
		for feed := range 60 {
			filter, want := filters[feed]
			if wide || filter.Revisions {
				want = want && filter.Span.Overlaps(of)
			} else {
				want = want && (filter.Has(written) || filter.Has(group))
			}
			if found[feed] != want {
				t.Fatalf("the filter %+v was found: %t, for %v in %v", filter, found[feed], change, of)
			}
		}
	}
}
