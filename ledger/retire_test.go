package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/retired"
)

// coldMemory keeps each block as it is.
type coldMemory struct {
	Cold
	blocks [][]byte
	reads  atomic.Int64
}

func (*coldMemory) Full() bool { return false }

func (c *coldMemory) Add(content []byte) retired.Place {
	c.blocks = append(c.blocks, bytes.Clone(content))
	return retired.Place{Offset: int64(len(c.blocks) - 1)}
}

func (c *coldMemory) Read(_ context.Context, _ string, p retired.Pointer) ([]byte, error) {
	c.reads.Add(1)
	return c.blocks[p.Offset], nil
}

// ageing is shop's group and archive, whose entries are archived and retired.
type ageing struct {
	*twoRanges
	cold coldMemory
	// ids are those of the entries, by number.
	ids    []string
	posted int
	// leaps has the revision to which a recovery took the group, by the number of writes before it.
	leaps map[int]int64
}

// ledgerOn returns a ledger that archives in blocks, and sends its requests to do.
func (a *ageing) ledgerOn(do client.DoFunc) *Ledger {
	l := hasty(client.Through(do))
	l.cold, l.support = &a.cold, supporting(typed)
	return l
}

func (a *ageing) ledger() *Ledger { return a.ledgerOn(a.do) }

// post makes entries that all have one amount, so that those of a lost history add up as well.
func (a *ageing) post(count int) {
	a.t.Helper()
	for range count {
		a.posted++
		a.ids = append(a.ids, fmt.Sprint("post ", a.posted))
		_, err := a.ledger().Post(a.t.Context(), shop, Posting{ID: a.ids[len(a.ids)-1], Amount: 1, Data: make([]byte, 6000)})
		check(a.t, err)
	}
}

func (a *ageing) pack(l *Ledger) (*Parcel, error) {
	return NewServer(l).Pack(a.t.Context(), shop, time.Now().Add(time.Hour), &a.cold)
}

func (a *ageing) retire(l *Ledger) error {
	p, err := a.pack(l)
	if p != nil {
		_, err = p.Commit(a.t.Context())
	}
	return err
}

// takeGroupBack recovers the group with only its first writes.
func (a *ageing) takeGroupBack(writes int) {
	a.mu.Lock() // A ledger may be looking in the background whether to archive.
	// Unlike recover, this repeats the earlier leaps of its revision, on which later writes have conditions.
	a.recoveries++
	if a.leaps == nil {
		a.leaps = map[int]int64{}
	}
	maps.DeleteFunc(a.leaps, func(after int, _ int64) bool { return after > writes })
	a.leaps[writes] = int64(a.recoveries << 32)
	a.group = losable{store: newOneRange(a.t), writes: a.group.writes[:writes:writes], sequence: a.recoveries << 32}
	for i, req := range a.group.writes {
		_, err := a.group.store.run(req)
		check(a.t, err)
		a.group.store.state.Revision = max(a.group.store.state.Revision, a.leaps[i+1])
	}
	a.mu.Unlock()
	balance, err := a.ledger().Balance(a.t.Context(), shop)
	check(a.t, err)
	a.ids = a.ids[:balance]
}

func (a *ageing) wantEntries() {
	a.t.Helper()
	var forward, backward []string
	for e, err := range a.ledger().Entries(a.t.Context(), shop, 1, math.MaxInt64) {
		check(a.t, err)
		forward = append(forward, e.ID)
	}
	list, err := a.ledger().List(a.t.Context(), shop, MaxList)
	check(a.t, err)
	for _, e := range slices.Backward(list) {
		backward = append(backward, e.ID)
	}
	if !slices.Equal(forward, a.ids) || !slices.Equal(backward, a.ids) {
		a.t.Fatalf("the statement has %q, and the list %q, want %q", forward, backward, a.ids)
	}
	wantStatement(a.t, a.ledger(), Statement{Entries: int64(len(a.ids)), Balance: int64(len(a.ids))})
}

// Archivers and retirers stop at any write, which may then arrive long after, and the group goes back to any moment.
func TestNoRecoveryOfTheGroupLosesAnEntryThatHasLeftIt(t *testing.T) {
	t.Parallel()
	seeds := []uint64{278, 450, 486, 518} // These read a spare index past its part in the history that survived.
	for seed := range uint64(60) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a, dice := &ageing{twoRanges: newTwoRanges(t)}, rand.New(rand.NewPCG(seed, 0))
			var late []func()
			stopping := func() *Ledger {
				var mu sync.Mutex
				writes := dice.IntN(12)
				return a.ledgerOn(func(ctx context.Context, req *api.Request) (*api.Response, error) {
					mu.Lock()
					defer mu.Unlock()
					if shape, _ := batch.Check(req); shape.Writes {
						if writes--; writes < 0 {
							late = append(late, func() { _, _ = a.do(t.Context(), &api.Request{Batch: req.Batch}) })
							return nil, errors.New("it has stopped")
						}
					}
					return a.do(ctx, req)
				})
			}
			// The first entries are archived singly, as before the upgrade, and some of those are lost.
			a.post(3)
			start := len(a.group.writes)
			if a.post(5); seed%2 == 0 {
				archiveAll(t, a.twoRanges.ledger())
				a.takeGroupBack(start + dice.IntN(len(a.group.writes)-start))
				a.wantEntries()
				archiveAll(t, a.twoRanges.ledger())
				a.post(3)
				archiveAll(t, a.ledger())
				a.wantEntries()
			}
			for range 30 {
				switch dice.IntN(7) {
				case 0, 1:
					a.post(1 + dice.IntN(8))
				case 2:
					a.wantEntries()
					_, _ = stopping().Archive(t.Context(), shop, 1+dice.Int64N(4))
				case 3:
					a.wantEntries()
					_ = a.retire(stopping())
				case 4:
					p, err := a.pack(a.ledger())
					if check(t, err); p != nil {
						late = append(late, func() { _, _ = p.Commit(t.Context()) })
					}
				case 5:
					a.takeGroupBack(max(start, len(a.group.writes)-dice.IntN(20)))
				case 6:
					if len(late) > 0 {
						i := dice.IntN(len(late))
						late[i]()
						late = slices.Delete(late, i, i+1)
					}
				}
			}
			for _, arrive := range late {
				arrive()
			}
			a.wantEntries()
			check(t, a.retire(a.ledger()))
			a.wantEntries()
		})
	}
}

func TestTheCheckAfterARestoreReadsNothingFromTheBucket(t *testing.T) {
	a := &ageing{twoRanges: newTwoRanges(t)}
	for range 2 {
		a.post(9)
		archiveAll(t, a.ledger())
		check(t, a.retire(a.ledger()))
	}
	a.post(9)
	archiveAll(t, a.ledger())
	a.recover(&a.archive, len(a.archive.writes))
	a.takeGroupBack(len(a.group.writes))
	if a.post(1); a.cold.reads.Load() > 0 {
		t.Error("a post has read the bucket")
	}
	a.wantEntries()
}

func TestRepeatsBesideARefusedPostOfTheirBatchReadNothingFromTheBucket(t *testing.T) {
	w, _, _ := newBooks(t, typed)
	l, cold, ctx := w.books, new(coldMemory), t.Context()
	l.cold = cold
	posts := []MerchantPosting{{shop, Posting{ID: "new", Amount: -1}}, {shop, Posting{ID: "a", Amount: -1}}, {shop, Posting{ID: "b", Amount: -1}}}
	check(t, errorOf(l.PostEach(ctx, posts[1:])))
	parcel, err := NewServer(l).Pack(ctx, shop, time.Now().AddDate(100, 0, 0), cold)
	check(t, err)
	check(t, errors.Join(errorOf(parcel.Commit(ctx)), errorOf(l.Freeze(ctx, shop))))
	got, err := l.PostEach(ctx, posts)
	if check(t, err); !errors.Is(got[0].Err, ErrFrozen) || !got[1].Value.Repeat || !got[2].Value.Repeat || cold.reads.Load() > 0 {
		t.Errorf("got %+v after %d reads of the bucket", got, cold.reads.Load())
	}
}

// The Archive of release 0.1 was stopped after each of its writes in turn.
func TestALedgerOfFormat1RetiresWhole(t *testing.T) {
	for writes := range archiveWrites + 1 {
		for _, archivesFirst := range []bool{false, true} {
			kv, cold, ctx := newOneRange(t).kv, new(coldMemory), t.Context()
			putKeys(t, kv, storedKeys(t, fmt.Sprint("archive-write-", writes)))
			l := hasty(kv)
			l.cold, l.support = cold, supporting(typed)
			for count := int64(5); count <= 11; count += 3 {
				if fill(t, l, count); archivesFirst {
					archiveAll(t, l)
				}
				parcel, err := NewServer(l).Pack(ctx, shop, time.Now().AddDate(1, 0, 0), cold)
				check(t, err)
				if committed, err := parcel.Commit(ctx); err != nil || !committed {
					t.Fatalf("after %d writes, retiring %d entries gave %v, %v", writes, count, committed, err)
				}
				wantEntriesAfter(t, l, 5, count)
				check(t, errorOf(l.audit(ctx, shop, nil, l.checkIDs)))
				// The copies of an Archive that was stopped may stay, since the group does not know of them.
				if left, err := kv.Scan(ctx, shop.keys().entries(archiveEntries, 1, maxSeq), client.ScanOptions{}); err != nil || len(left.KeyValues) > 0 && writes == archiveWrites {
					t.Errorf("the archive keeps %v, %v", left.KeyValues, err)
				}
			}
		}
	}
}

func TestTheCheckAfterARecoveryMissesNoLostIDOfARetiredEntry(t *testing.T) {
	a := &ageing{twoRanges: newTwoRanges(t)}
	a.post(9)
	archiveAll(t, a.ledger())
	check(t, a.retire(a.ledger()))
	a.recover(&a.archive, 0)
	if r, err := a.ledger().Post(t.Context(), shop, Posting{ID: a.ids[0], Amount: 1}); !isDamage(err) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

func TestARetiredPostThatMimicsALegIsNotTakenForOne(t *testing.T) {
	a, p := &ageing{twoRanges: newTwoRanges(t)}, Posting{ID: "mimic", Amount: 1, Data: fmt.Appendf(nil, "%0*d data", transferNameBytes, 0)}
	_, err := a.ledger().Post(t.Context(), shop, p)
	check(t, err)
	a.post(1)
	check(t, a.retire(a.ledger()))
	if r, err := a.ledger().Post(t.Context(), shop, p); err != nil || r != (Receipt{Seq: 1, Balance: 1, Repeat: true}) {
		t.Errorf("the repeat got %+v and %v", r, err)
	}
}

func FuzzABlockOfEntries(f *testing.F) {
	f.Add("000000000002/000000000001", retired.AppendEntry(retired.AppendEntry(nil, []byte("a")), []byte("b")))
	f.Add("000000000002/", []byte("entry"))
	f.Fuzz(func(t *testing.T, name string, value []byte) {
		kv := &client.KeyValue{Key: []byte(shop.keys().blocksEnding("", 0, 0).Start + name), Value: value}
		if _, values, err := shop.parseBlock(kv); (err == nil) != (len(values) > 0) || err != nil && !isDamage(err) {
			t.Errorf("it has %d entries, and %v", len(values), err)
		}
	})
}

func TestBlocksThatAnErasedAccountHasLeftAreNotItsSuccessors(t *testing.T) {
	a := &ageing{twoRanges: newTwoRanges(t)}
	a.post(3)
	archiveAll(t, a.ledger())
	for _, prefix := range []string{shop.String() + "/", shop.keys().of(archiveIDs)} {
		_, err := a.ledger().kv.DeleteRange(t.Context(), client.Prefix(prefix))
		check(t, err)
	}
	a.ids = nil
	a.post(9)
	archiveAll(t, a.ledger())
	a.wantEntries()
}

func TestAShelfCountsOnlyAsFarAsTheGroupSays(t *testing.T) {
	a := &ageing{twoRanges: newTwoRanges(t)}
	a.post(3)
	archiveAll(t, a.ledger())
	kept := len(a.group.writes)
	a.post(5)
	archiveAll(t, a.ledger())
	a.takeGroupBack(kept)
	a.post(5)
	archiveAll(t, a.ledger())
	a.wantEntries()
}
