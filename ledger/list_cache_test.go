package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// traffic counts the requests of a ledger, and the keys that they return.
type traffic struct{ requests, keys int }

func (c *twoRanges) countedLedger(seen *traffic) *Ledger {
	return hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
		resp, err := c.do(ctx, req)
		seen.requests++
		for _, result := range resp.GetResult().GetResults() {
			seen.keys += len(result.Kvs)
		}
		return resp, err
	}))
}

func mustList(t *testing.T, l *Ledger, m Merchant, limit int) []Entry {
	t.Helper()
	entries, err := l.List(t.Context(), m, limit)
	check(t, err)
	return entries
}

func TestAFrequentListReadsOnlyWhatIsNew(t *testing.T) {
	c := newTwoRanges(t)
	var seen traffic
	lister := c.countedLedger(&seen)
	fill(t, c.ledger(), 60)
	mustList(t, lister, shop, 50)
	mustList(t, lister, shop, 50)
	fill(t, c.ledger(), 63)
	for _, want := range []traffic{{requests: 1, keys: 4}, {requests: 1, keys: 1}} {
		seen = traffic{}
		got := mustList(t, lister, shop, 50)
		if diff := cmp.Diff(mustList(t, c.ledger(), shop, 50), got); diff != "" || seen != want {
			t.Errorf("the list took %+v, want %+v\n%s", seen, want, diff)
		}
		for _, e := range got {
			clear(e.Data) // The next caller must not see this.
		}
	}
}

// The recoveries here leave revisions where they were, which no real one does. So an entry that replaces
// a lost one can have its number and its revision, and only the era tells them apart.
func TestACachedListIsRightThroughErasuresRecoveriesAndArchiving(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, c := rand.New(rand.NewPCG(seed, 0)), newTwoRanges(t)
			lister := c.ledger()
			var want, saved []Entry
			var savedWrites int
			save := func() { saved, savedWrites = slices.Clone(want), len(c.group.writes) }
			post := func() {
				p := Posting{ID: fmt.Sprint(random.Uint64()), Amount: 1, Data: make([]byte, random.IntN(3)), Time: time.UnixMilli(1).UTC()}
				receipt, err := c.ledger().Post(t.Context(), shop, p)
				check(t, err)
				want = slices.Insert(want, 0, Entry{Seq: receipt.Seq, ID: p.ID, Amount: 1, Balance: receipt.Balance, Data: p.Data, Time: p.Time})
			}
			for step := range 300 {
				had := len(want)
				switch random.IntN(30) {
				case 0:
					for _, part := range []string{"}/", "~"} {
						_, err := lister.kv.DeleteRange(t.Context(), client.Prefix(shop.keys().of(part)))
						check(t, err)
					}
					want = nil
					save()
				case 1:
					_, err := c.ledger().Archive(t.Context(), shop, 1+random.Int64N(4))
					check(t, err)
					save()
				case 2, 3:
					c.recover(&c.group, savedWrites)
					c.group.store.state.Revision -= int64(c.group.sequence)
					if seed%2 == 0 {
						c.group.epoch = c.group.sequence
					}
					want = slices.Clone(saved)
				}
				for count := had - 1 + random.IntN(4); len(want) < count; {
					post()
				}
				limit := 1 + random.IntN(12)
				if diff := cmp.Diff(append([]Entry(nil), want[:min(limit, len(want))]...), mustList(t, lister, shop, limit)); diff != "" {
					t.Fatalf("step %d:\n%s", step, diff)
				}
			}
		})
	}
}

func TestListsThatShareACacheAgreeWithThePosts(t *testing.T) {
	const count = 300
	l := New(newOneRange(t).kv)
	var listers errgroup.Group
	for _, limit := range []int{1, 5, 20, 20} {
		listers.Go(func() error {
			for newest := int64(0); newest < count; {
				entries, err := l.List(t.Context(), shop, limit)
				if err != nil {
					return err
				}
				if len(entries) > 0 {
					newest = max(newest, entries[0].Seq)
				}
				var want []Entry
				for n := newest; n > 0 && len(want) < limit; n-- {
					_, e := nth(n)
					want = append(want, e)
				}
				if diff := cmp.Diff(want, entries, anyDay); diff != "" {
					return fmt.Errorf("a list of %d:\n%s", limit, diff)
				}
			}
			return nil
		})
	}
	fill(t, l, count)
	check(t, listers.Wait())
}

func TestTheCacheOfListsIsBounded(t *testing.T) {
	l := New(newOneRange(t).kv)
	for number := range uint32(30) {
		m := Merchant{Region: "east", Number: number}
		for n := range 6 {
			_, err := l.Post(t.Context(), m, Posting{ID: fmt.Sprint(n), Data: make([]byte, 200<<10)})
			check(t, err)
			mustList(t, l, m, 10)
		}
	}
	var held int
	for _, cached := range l.lists.of {
		for _, e := range cached.entries {
			held += cachedSize(e)
		}
	}
	if held != l.lists.bytes || held > maxCachedBytes || held < maxCachedBytes-maxRunBytes {
		t.Errorf("the cache holds %d bytes and counts %d, where its bound is %d", held, l.lists.bytes, maxCachedBytes)
	}
}
