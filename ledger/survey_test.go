package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/client"
)

// fixedRoutes has sorted keys.
type fixedRoutes []string

func (r fixedRoutes) RangeStarts(span client.Span, limit int) (starts []string) {
	for _, start := range r {
		if start > span.Start && (span.End == "" || start < span.End) && len(starts) < limit {
			starts = append(starts, start)
		}
	}
	return starts
}

// The accounts fill many reads, which end inside them, and the routes divide archives too.
func TestASurveyVouchesForJustTheSmallAccountsThatAddUp(t *testing.T) {
	kv, ctx, seed := newOneRange(t).kv, t.Context(), rand.Uint64()
	t.Log("seed", seed)
	l, random := New(kv), rand.New(rand.NewPCG(seed, 0))
	l.pause = 0
	var want []Surveyed
	var starts fixedRoutes
	for n := range uint32(150) {
		m, posts := Merchant{"east", n}, make([]Posting, 2+random.IntN(6))
		for i := range posts {
			posts[i] = Posting{ID: fmt.Sprint(i), Amount: 1, Data: make([]byte, random.IntN(8000))}
		}
		check(t, errorOf(l.PostAll(ctx, m, append(posts, Posting{ID: "declined", Amount: -100, Floor: new(int64(0))}))))
		k, found := m.keys(), Surveyed{Merchant: m}
		switch random.IntN(20) {
		case 0:
			check(t, errorOf(l.Post(ctx, m, Posting{ID: "large", Data: make([]byte, excerptBytes)})))
		case 1:
			check(t, errorOf(l.Archive(ctx, m, 1)))
			starts = append(starts, k.entry(archiveEntries, 1), k.id(archiveIDs, "1"))
		case 2:
			check(t, errorOf(kv.Delete(ctx, k.entry(liveEntries, 1))))
		case 3:
			check(t, errorOf(kv.Delete(ctx, k.id(liveIDs, "1"))))
		case 4:
			check(t, errorOf(kv.Delete(ctx, k.id(liveIDs, "declined"))))
		case 5:
			check(t, errorOf(kv.Delete(ctx, k.of(headKey))))
		default:
			found.Sound, found.Statement = true, Statement{Entries: int64(len(posts)), Balance: int64(len(posts))}
		}
		if want = append(want, found); random.IntN(30) == 0 {
			starts = append(starts, string(k))
		}
	}
	slices.Sort(starts)
	l.routes = starts
	for _, first := range []int{0, 70} {
		var after Merchant
		if first > 0 {
			after = want[first-1].Merchant
		}
		var got []Surveyed
		for found, err := range l.Survey(ctx, "", after) {
			check(t, err)
			got = append(got, found)
		}
		if !slices.Equal(got, want[first:]) {
			t.Errorf("from %d:\n got %v\nwant %v", first, got, want[first:])
		}
	}
}
