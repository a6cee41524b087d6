package ledger

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

// TornTransfer is one of whose legs a recovery or a partial restore has lost some.
type TornTransfer struct {
	// ID and Name are the ID and the Transfer of its entries.
	ID, Name string
	// Merchant has one of the legs that are left, and Sum is what all of those add up to.
	Merchant Merchant
	Sum      int64
}

// SettlingID, with a transfer's name after it, is the ID of a post that stands in for a leg which cannot be posted again.
// A hyphen and any text may follow, so that one account can stand in for several legs.
const SettlingID = "settle-"

const (
	// transferBuckets take 8 MB.
	transferBuckets = 1 << 20
	// accountsAtOnce bounds the pages of entries that are in memory.
	accountsAtOnce = 64
)

// settledBy returns the name of the transfer for whose leg a post with the given ID stands in, or nothing.
func settledBy(id string) string {
	rest, settles := strings.CutPrefix(id, SettlingID)
	if name, _, _ := strings.Cut(rest, "-"); settles && len(name) == transferNameBytes {
		return name
	}
	return ""
}

// TornTransfers finds the transfers from before the call that lack a leg. One that release 0.3 posted shows only if the rest do not add up to zero.
// It reads every entry of every account, twice if any is torn or transfers go on meanwhile. It needs a client.Transactor.
func (l *Ledger) TornTransfers(ctx context.Context) ([]TornTransfer, error) {
	if l.transactor == nil {
		return nil, errNoTransactor
	}
	s := &tornSearch{l: l, sums: make([]uint64, transferBuckets), lastLeg: map[uint64]int64{}}
	if err := s.addUp(ctx); err != nil || slices.Max(s.sums) == 0 {
		return nil, err
	}
	return s.name(ctx)
}

// tornSearch first adds up all legs in buckets. So it need only remember the transfers of the few buckets that are not zero.
type tornSearch struct {
	l    *Ledger
	sums []uint64
	// lastLeg has the number of the last leg that addUp saw in each account, by the hash of its Merchant.
	lastLeg map[uint64]int64
}

// bucket also returns a weight, which keeps two torn transfers in one bucket from cancelling out.
func (s *tornSearch) bucket(name string) (sum *uint64, weight uint64) {
	hash := maphash.String(hashSeed, name)
	return &s.sums[hash%transferBuckets], hash | 1
}

func (s *tornSearch) addUp(ctx context.Context) error {
	began := s.l.now()
	return s.eachLeg(ctx, func(m Merchant, name string, e storedEntry) {
		// The transfers that are made meanwhile are often seen in part, and would fill the buckets.
		if made := e.Time.Add(-clockAllowance); e.Transfer != "" && made.After(began) && made.Before(s.l.now()) {
			return
		}
		sum, weight := s.bucket(name)
		*sum += weight * (uint64(e.Amount) + weight*uint64(e.count.share()))
		s.lastLeg[maphash.Comparable(hashSeed, m)] = e.Seq
	})
}

// name judges only transfers of which addUp saw a leg. Those had committed before any account is read again.
func (s *tornSearch) name(ctx context.Context) ([]TornTransfer, error) {
	type suspect struct {
		TornTransfer
		found, legs int
	}
	open := map[string]suspect{}
	err := s.eachLeg(ctx, func(m Merchant, name string, e storedEntry) {
		if sum, _ := s.bucket(name); *sum == 0 {
			return
		}
		t := open[name]
		t.found, t.legs = t.found+1, max(t.legs, e.count.legs)
		if t.Sum += e.Amount; e.Transfer != "" && e.Seq <= s.lastLeg[maphash.Comparable(hashSeed, m)] {
			t.ID, t.Name, t.Merchant = e.ID, name, m
		}
		open[name] = t
	})
	if err != nil {
		return nil, err
	}
	var torn []TornTransfer
	for _, t := range open {
		if (t.Sum != 0 || t.found < t.legs) && t.Name != "" {
			torn = append(torn, t.TornTransfer)
		}
	}
	slices.SortFunc(torn, func(a, b TornTransfer) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Name, b.Name)) })
	return torn, nil
}

// eachLeg shows visit every leg, and every post that stands in for one, with its transfer's name. The visits do not overlap.
func (s *tornSearch) eachLeg(ctx context.Context, visit func(m Merchant, name string, e storedEntry)) error {
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(accountsAtOnce)
	read := func(m Merchant) error {
		// This read does not overtake, so it waits for legs that have committed and have yet to be applied.
		if _, err := s.l.transactor.Do(ctx, client.Batch{Then: []client.Op{client.Get(m.keys().of(headKey))}}); err != nil {
			return err
		}
		return s.l.history(m).entriesAfter(ctx, new(Bookmark), math.MaxInt64, func(e storedEntry) bool {
			if name := cmp.Or(e.Transfer, settledBy(e.ID)); name != "" {
				mu.Lock()
				visit(m, name, e)
				mu.Unlock()
			}
			return true
		})
	}
	for page := range s.l.merchantPages(ctx, "", client.Span{}) {
		if page.err != nil {
			return cmp.Or(reads.Wait(), page.err)
		}
		for _, m := range page.merchants {
			reads.Go(func() error { return read(m) })
		}
		for _, archive := range page.archives {
			reads.Go(func() error { return s.l.eachMerchantInside(ctx, archive, read) })
		}
	}
	return reads.Wait()
}
