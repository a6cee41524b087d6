package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// losable is a range that a recovery can take back to an earlier write.
type losable struct {
	store    *oneRange
	writes   []*api.Request
	sequence uint64
	epoch    uint64
}

// twoRanges keeps a merchant's key group in one range, and its archive in another.
type twoRanges struct {
	t *testing.T
	// before sees each request first.
	before func(*api.Request)

	mu             sync.Mutex
	group, archive losable
	recoveries     uint64
}

func newTwoRanges(t *testing.T) *twoRanges {
	return &twoRanges{t: t, before: func(*api.Request) {}, group: losable{store: newOneRange(t)}, archive: losable{store: newOneRange(t)}}
}

func (c *twoRanges) ledger() *Ledger { return hasty(client.Through(c.do)) }

func (c *twoRanges) do(_ context.Context, req *api.Request) (*api.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.before(req)
	req.Id = &api.RequestID{UnixMilli: time.Now().UnixMilli(), Nonce: []byte(rand.Text())[:batch.NonceBytes]}
	shape, err := batch.Check(req)
	if err != nil {
		return nil, err
	}
	to, id := &c.group, uint64(1)
	if encoded, _ := req.Batch.MarshalVT(); bytes.Contains(encoded, []byte(shop.keys().of("~"))) {
		to, id = &c.archive, 2
	}
	if shape.Writes {
		to.writes = append(to.writes, req)
	}
	resp, err := to.store.run(req)
	if err == nil {
		resp.RangeId, resp.LeaseSequence, resp.RecoveryEpoch = id, to.sequence, to.epoch
	}
	return resp, err
}

// recover rebuilds r with only its first writes.
func (c *twoRanges) recover(r *losable, writes int) {
	c.recoveries++
	*r = losable{store: newOneRange(c.t), writes: r.writes[:writes:writes], sequence: c.recoveries << 32}
	for _, req := range r.writes {
		if _, err := r.store.run(req); err != nil {
			c.t.Error(err)
		}
	}
	r.store.state.Revision += int64(r.sequence)
}

func archiveAll(t *testing.T, l *Ledger) {
	t.Helper()
	_, err := l.Archive(t.Context(), shop, 1)
	check(t, err)
}

func TestPostsThatTheGroupHasLostApplyAgainThoughTheArchiveHasThem(t *testing.T) {
	for _, survivingRound := range []bool{true, false} {
		t.Run(fmt.Sprint("a round survives: ", survivingRound), func(t *testing.T) {
			c := newTwoRanges(t)
			l := c.ledger()
			if fill(t, l, 3); survivingRound {
				archiveAll(t, l)
			}
			kept := len(c.group.writes)
			fill(t, l, 9)
			archiveAll(t, l)
			c.recover(&c.group, kept)

			fifth, _ := nth(5)
			_, err := c.ledger().Lookup(t.Context(), shop, fifth.ID)
			wantError(t, err, ErrNotFound)
			fill(t, l, 9)
			wantEntries(t, l, 9)
			archiveAll(t, l)
			wantEntries(t, c.ledger(), 9)
		})
	}
}

func TestANewEntryIsNotTakenForTheLostOneWithItsNumber(t *testing.T) {
	c := newTwoRanges(t)
	l := c.ledger()
	fill(t, l, 3)
	archiveAll(t, l)
	_, err := l.Post(t.Context(), shop, Posting{ID: "kept", Amount: 1})
	check(t, err)
	kept := len(c.group.writes)
	for _, id := range []string{"lost", "lost too"} {
		_, err := l.Post(t.Context(), shop, Posting{ID: id, Amount: 10})
		check(t, err)
	}
	archiveAll(t, l)
	c.recover(&c.group, kept)

	_, err = l.Post(t.Context(), shop, Posting{ID: "new", Amount: 100})
	check(t, err)
	var last Entry
	for last, err = range l.Entries(t.Context(), shop, 1, 5) {
		check(t, err)
	}
	if last.ID != "new" {
		t.Errorf("the statement ends with %+v", last)
	}
	answers, err := l.PostAll(t.Context(), shop, []Posting{{ID: "lost", Amount: 10}})
	if want := (Receipt{Seq: 6, Balance: 117}); err != nil || answers[0].Receipt != want {
		t.Errorf("the repeat got %+v and %v, want %+v", answers, err, want)
	}
	_, err = l.Reconcile(t.Context(), shop)
	check(t, err)
}

func TestNoPostAppliesTwiceAfterTheArchiveHasLostItsID(t *testing.T) {
	c := newTwoRanges(t)
	l := c.ledger()
	fill(t, l, 3)
	archiveAll(t, l)
	kept := len(c.archive.writes)
	fill(t, l, 9)
	archiveAll(t, l)
	c.recover(&c.archive, kept)

	fifth, _ := nth(5)
	_, one := l.Post(t.Context(), shop, fifth)
	_, many := c.ledger().PostAll(t.Context(), shop, []Posting{fifth})
	for _, err := range []error{one, many} {
		if _, damaged := errors.AsType[*DamageError](err); !damaged {
			t.Fatalf("the repeat got %v", err)
		}
	}
	if balance, err := l.Balance(t.Context(), shop); balance != 45 {
		t.Errorf("the balance is %d, with %v", balance, err)
	}

	// The error ends by saying how to go on.
	words := strings.Fields(one.Error())
	check(t, l.kv.Put(t.Context(), words[len(words)-3], []byte(words[len(words)-1])))
	_, err := l.Post(t.Context(), shop, Posting{ID: "new", Amount: 1})
	check(t, err)
}

func TestARecoveryThatLosesNothingChangesNoAnswer(t *testing.T) {
	c := newTwoRanges(t)
	l := c.ledger()
	fill(t, l, 5)
	archiveAll(t, l)
	c.recover(&c.archive, len(c.archive.writes))
	fill(t, l, 9)
	wantEntries(t, l, 9)
}

// The recovery comes before each request of an Archive in turn. It takes the archive back to
// before the copies whose originals are still there, and perhaps the group too.
func TestAnArchiveThatARecoveryInterruptsDeletesNoOnlyCopy(t *testing.T) {
	for _, both := range []bool{true, false} {
		for at := 0; ; at++ {
			c := newTwoRanges(t)
			l := c.ledger()
			fill(t, l, 5)
			requests, groupKept, archiveKept := 0, len(c.group.writes), 0
			c.before = func(req *api.Request) {
				purging := len(req.Batch.ThenOps) == 2 && req.Batch.ThenOps[1].GetBatch() != nil
				// A purge of the group alone cannot be called back: that is the archive's losing an ID.
				if requests++; requests == at+1 && (both || !purging) {
					if c.recover(&c.archive, archiveKept); both {
						c.recover(&c.group, groupKept)
					}
				} else if purging && !both {
					archiveKept = len(c.archive.writes)
				}
			}
			archiveAll(t, l)
			if requests <= at {
				break
			}
			c.before = func(*api.Request) {}
			wantEntries(t, c.ledger(), 5)
		}
	}
}

// The delete of an archiver whose copies a recovery has lost comes before each request of the check in turn.
func TestADeleteThatArrivesDuringACheckLetsNoPostApplyTwice(t *testing.T) {
	fourth, _ := nth(4)
	for at, requests := 0, 1; at < requests; at++ {
		c := archivedShop(t)
		fill(t, c.ledger(), 5)
		kept := len(c.archive.writes)
		var purge *api.Request
		_, err := hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if ops := req.Batch.ThenOps; len(ops) == 2 && ops[1].GetBatch() != nil {
				purge = req
				return nil, client.ErrOutcomeUnknown
			}
			return c.do(ctx, req)
		})).Archive(t.Context(), shop, 1)
		wantError(t, err, client.ErrOutcomeUnknown)
		c.recover(&c.archive, kept)

		var sent atomic.Int64
		_, err = hasty(client.Through(func(ctx context.Context, req *api.Request) (*api.Response, error) {
			if sent.Add(1) == int64(at+1) {
				if _, err := c.do(ctx, purge); err != nil {
					return nil, err
				}
			}
			return c.do(ctx, req)
		})).List(t.Context(), shop, 5)
		if requests = int(sent.Load()); !isDamage(err) {
			check(t, err)
		}
		if r, err := c.ledger().Post(t.Context(), shop, fourth); !r.Repeat && !isDamage(err) {
			t.Fatalf("with the delete before request %d, the repeat got %+v and %v", at, r, err)
		}
	}
}

// The first recovery takes both ranges back, and the second brings the group's lost history back.
func TestAClientsMemoryOfACheckGoesWithTheHistoryThatHadIt(t *testing.T) {
	p := Posting{ID: "first", Amount: 1000}
	for name, call := range map[string]func(*Ledger) error{
		"Post":    func(l *Ledger) error { _, err := l.Post(t.Context(), shop, p); return err },
		"PostAll": func(l *Ledger) error { _, err := l.PostAll(t.Context(), shop, []Posting{p}); return err },
		"Lookup":  func(l *Ledger) error { _, err := l.Lookup(t.Context(), shop, p.ID); return err },
	} {
		c := archivedShop(t)
		l, groupKept, archiveKept := c.ledger(), len(c.group.writes), len(c.archive.writes)
		postEach(t, l, p.Amount, p.ID, "first too")
		archiveAll(t, l)
		returning := slices.Clone(c.group.writes)
		c.recover(&c.group, groupKept)
		c.recover(&c.archive, archiveKept)
		fill(t, l, 1) // A repeat, which runs the check.
		c.group.writes = returning
		c.recover(&c.group, len(returning))

		if err := call(l); !isDamage(err) {
			t.Errorf("%s got %v", name, err)
		}
	}
}

// numbering gives a range that has just been rebuilt the numbers that a node would report.
type numbering struct{ epoch, sequence uint64 }

// Each case has a recovery that loses nothing and is checked, and then one that loses the archive's IDs.
func TestARecoveryIsSeenWithOrWithoutAnEpoch(t *testing.T) {
	const leapt = 1 << 32
	for name, test := range map[string]struct{ first, second numbering }{
		"neither has an epoch":                    {numbering{0, leapt}, numbering{0, 2 * leapt}},
		"the second has one":                      {numbering{0, leapt}, numbering{2 * leapt, 2 * leapt}},
		"the epochs are closer than a leap":       {numbering{leapt, leapt}, numbering{leapt + 5, leapt + 5}},
		"a restore follows one that has an epoch": {numbering{leapt, leapt}, numbering{0, 2 * leapt}},
	} {
		c := newTwoRanges(t)
		l := c.ledger()
		fill(t, l, 5)
		archiveAll(t, l)
		c.recover(&c.archive, len(c.archive.writes))
		c.archive.epoch, c.archive.sequence = test.first.epoch, test.first.sequence
		fill(t, l, 5)
		c.recover(&c.archive, 0)
		c.archive.epoch, c.archive.sequence = test.second.epoch, test.second.sequence

		first, _ := nth(1)
		if r, err := l.Post(t.Context(), shop, first); !isDamage(err) {
			t.Errorf("%s: the repeat got %+v and %v", name, r, err)
		}
	}
}

func TestLeasesWithinAnEpochAreNotTakenForARecovery(t *testing.T) {
	c := newTwoRanges(t)
	fill(t, c.ledger(), 3)
	c.group.epoch, c.group.sequence = 1<<32, 1<<32
	c.before = func(*api.Request) { c.group.sequence += 2 * recoveryLeap }
	_, err := c.ledger().Reconcile(t.Context(), shop)
	check(t, err)
}

// A recovery with no epoch leaps at least this far above any lease that a client can have seen.
func TestARecoveryWithNoEpochIsNoticedJustAfterACheck(t *testing.T) {
	c := archivedShop(t)
	c.recover(&c.archive, len(c.archive.writes))
	postEach(t, c.ledger(), 1, "new", "newer")
	kept, checked := len(c.archive.writes), c.archive.sequence
	archiveAll(t, c.ledger())
	c.recover(&c.archive, kept)
	c.archive.sequence = checked + recoveryLeap
	check(t, postedAgain(t, c, "new"))
}
