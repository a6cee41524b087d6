package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

// idReads are the calls that take several reads. Each returns the IDs that it got, oldest first.
var idReads = map[string]func(context.Context, *Ledger) ([]string, error){
	"Entries": func(ctx context.Context, l *Ledger) (ids []string, _ error) {
		for e, err := range l.Entries(ctx, shop, 1, math.MaxInt64) {
			if err != nil {
				return nil, err
			}
			ids = append(ids, e.ID)
		}
		return ids, nil
	},
	"List": func(ctx context.Context, l *Ledger) (ids []string, _ error) {
		entries, err := l.List(ctx, shop, MaxList)
		for _, e := range slices.Backward(entries) {
			ids = append(ids, e.ID)
		}
		return ids, err
	},
	"Audit": func(ctx context.Context, l *Ledger) (ids []string, _ error) {
		_, err := l.Audit(ctx, shop, func(e Entry) { ids = append(ids, e.ID) })
		return ids, err
	},
	"Lookup": func(ctx context.Context, l *Ledger) ([]string, error) {
		e, err := l.Lookup(ctx, shop, "a")
		return []string{e.ID}, err
	},
}

// The group and the archive go back before each of a call's reads in turn, and the lost posts are
// repeated in another order. All have one amount, so any mix of the two orders adds up.
func TestACallAcrossARecoveryAnswersFromOneHistory(t *testing.T) {
	for name, call := range idReads {
		for _, archived := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", archived: ", archived), func(t *testing.T) {
				for at, recovered := 1, true; recovered; at++ {
					c := newTwoRanges(t)
					postEach(t, c.ledger(), 1, "a")
					kept := len(c.group.writes)
					if postEach(t, c.ledger(), 1, "b", "c", "d"); archived {
						archiveAll(t, c.ledger())
					}

					var mu sync.Mutex
					reads := 0
					ids, err := call(t.Context(), hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
						mu.Lock()
						defer mu.Unlock()
						if reads++; reads == at {
							c.recover(&c.group, kept)
							c.recover(&c.archive, 0)
							postEach(t, c.ledger(), 1, "d", "c", "b")
						}
						// A node may end a scan early.
						if scan := req.Batch.ThenOps[0].GetScan(); scan != nil {
							scan.MaxKeys = 1
						}
						return c.do(ctx, req)
					})))
					want := []string{"abcd", "adcb"}
					if name == "Lookup" {
						want = []string{"a"}
					}
					recovered = reads >= at
					mayFail := recovered && at > 1 && errors.Is(err, client.ErrUnavailable)
					if !mayFail && (err != nil || !slices.Contains(want, strings.Join(ids, ""))) {
						t.Errorf("with the recovery before read %d, it got %q and %v", at, ids, err)
					}
				}
			})
		}
	}
}

// The group loses every post before each request of an import of two waves in turn.
func TestAnImportAcrossARecoveryLeavesNoHole(t *testing.T) {
	posts := firstPosts(batchesPerWave*postsPerBatch + 1)
	for at, recovered := 1, true; recovered; at++ {
		c := newTwoRanges(t)
		sent := 0
		c.before = func(*api.Request) {
			if sent++; sent == at {
				c.recover(&c.group, 0)
			}
		}
		_, err := hasty(inOrder{client.Through(c.do)}).PostAll(t.Context(), shop, posts)
		recovered, c.before = sent >= at, func(*api.Request) {}
		if recovered && errors.Is(err, client.ErrUnavailable) {
			_, err = c.ledger().PostAll(t.Context(), shop, posts)
		}
		check(t, err)
		wantEntries(t, c.ledger(), int64(len(posts)))
	}
}

// The first wave is answered by the archive, so no write has shown a revision.
func TestAnImportAcrossARecoveryThatLostItsArchivedPostsLeavesNoHole(t *testing.T) {
	const wave = batchesPerWave * postsPerBatch
	c := newTwoRanges(t)
	l := hasty(inOrder{client.Through(c.do)})
	_, err := l.PostAll(t.Context(), shop, firstPosts(wave))
	check(t, err)
	archiveAll(t, l)
	var once sync.Once
	c.before = func(req *api.Request) {
		if len(req.Batch.ThenOps) == manyPosts+1 {
			once.Do(func() {
				c.recover(&c.group, 0)
				c.recover(&c.archive, 0)
			})
		}
	}
	if _, err := l.PostAll(t.Context(), shop, firstPosts(wave+1)); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
	_, err = c.ledger().PostAll(t.Context(), shop, firstPosts(wave+1))
	check(t, err)
	wantEntries(t, c.ledger(), wave+1)
}

// Both imports have a batch that fails and is sent again. The group loses all of the call's posts
// before each of its requests in turn, and none may then be made, or declined for want of the others.
func TestNoPostOfAnImportGoesAheadOfLostOnes(t *testing.T) {
	overflowing := firstPosts(6)[1:]
	overflowing[2].Amount = math.MaxInt64
	for name, test := range map[string]struct {
		prepare func(*twoRanges)
		posts   []Posting
	}{
		"in format 1":      {func(c *twoRanges) { fillFormat1(t, client.Through(c.do), 1) }, firstPosts(postsPerBatch + 2)[1:]},
		"near an overflow": {func(c *twoRanges) { fill(t, c.ledger(), 1) }, overflowing},
	} {
		for at := 2; ; at++ { // The first request is the read that fixes the call's history.
			c, sent := newTwoRanges(t), 0
			test.prepare(c)
			kept := len(c.group.writes)
			c.before = func(req *api.Request) {
				// The archiving that an upgrade starts never reads the head alone, and is not counted.
				if ops := req.Batch.ThenOps; ops[0].GetGet() == nil || len(ops) == 1 && string(ops[0].GetGet().Key) == shop.keys().of(headKey) {
					if sent++; sent == at {
						c.recover(&c.group, kept)
					}
				}
			}
			l := hasty(inOrder{client.Through(c.do)})
			_, err := l.PostAll(t.Context(), shop, test.posts)
			if check(t, l.Wait(t.Context())); sent < at {
				check(t, err)
				break
			}
			c.before = func(*api.Request) {}
			wantError(t, err, client.ErrUnavailable)
			ids, err := l.kv.Scan(t.Context(), shop.keys().ids(liveIDs, "", ""), client.ScanOptions{})
			if check(t, err); len(ids.KeyValues) != 1 {
				t.Errorf("%s, with the recovery before request %d, %d posts went ahead", name, at, len(ids.KeyValues)-1)
			}
		}
	}
}

// inOrder delivers the batches that are started together one at a time.
type inOrder struct{ client.Requester }

func (o inOrder) Start(ctx context.Context, b client.Batch, done func(client.Result, error)) {
	done(o.Do(ctx, b))
}

func TestAnImportGoesOnAfterMoreWritesThanARecoveryWouldAdd(t *testing.T) {
	const count = (batchesPerWave + 2) * postsPerBatch
	c, sent := newTwoRanges(t), 0
	c.before = func(*api.Request) {
		if sent++; sent == 2+batchesPerWave { // The first read and the first wave have been sent.
			c.group.store.state.Revision += 2 * recoveryLeap
		}
	}
	_, err := hasty(inOrder{client.Through(c.do)}).PostAll(t.Context(), shop, firstPosts(count))
	check(t, err)
	wantEntries(t, c.ledger(), count)
}

// The post's ID has been archived and its entry has not. The group loses it before each request of a repeat in turn.
func TestARepeatAcrossARecoveryReportsNoDamage(t *testing.T) {
	for at, recovered := 1, true; recovered; at++ {
		c := archivedShop(t)
		c.recover(&c.group, len(c.group.writes))
		l := c.ledger()
		fill(t, l, 1) // A repeat, which runs the check.
		kept := len(c.group.writes)
		postEach(t, l, 1, "lost", "lost too")
		_, err := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if string(req.Batch.ThenOps[0].GetGet().GetKey()) == shop.keys().of(movedKey) {
				return nil, client.ErrOutcomeUnknown
			}
			return c.do(ctx, req)
		})).Archive(t.Context(), shop, 1)
		wantError(t, err, client.ErrOutcomeUnknown)

		sent := 0
		c.before = func(*api.Request) {
			if sent++; sent == at {
				c.recover(&c.group, kept)
			}
		}
		if r, err := l.Post(t.Context(), shop, Posting{ID: "lost", Amount: 1}); err != nil || r.Seq != 4 {
			t.Errorf("with the recovery before request %d, the repeat got %+v and %v", at, r, err)
		}
		recovered = sent >= at
	}
}
