package ledger

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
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
	// Unlinked means that no leg is lost, but a reference, or the place among the reversals of the original.
	Unlinked bool
	// Contested means that nothing is lost now. But while something was, another transfer took one of its references, or a
	// reversal took what this one had already taken back. No repeat mends that. A post of 0 under SettlingID records that it has been dealt with.
	Contested bool
}

// SettlingID, with a transfer's name after it, is the ID of a post that stands in for a leg which cannot be posted again.
// A hyphen and any text may follow, so that one account can stand in for several legs.
const SettlingID = "settle-"

const (
	// transferBuckets take 8 MB.
	transferBuckets = 1 << 20
	// accountsAtOnce bounds the pages of entries that are in memory.
	accountsAtOnce = 64
	// headsAtOnce is 27,000 small accounts a second across the continent.
	headsAtOnce = 2048
)

// settledBy returns the name of the transfer for whose leg a post with the given ID stands in, or nothing.
func settledBy(id string) string {
	rest, settles := strings.CutPrefix(id, SettlingID)
	if name, _, _ := strings.Cut(rest, "-"); settles && len(name) == transferNameBytes {
		return name
	}
	return ""
}

// TornTransfers finds the transfers from before the call that lack a leg, or are unlinked or contested. One that release 0.3 posted shows only if the rest do not add up to zero.
// It reads every entry of every account, twice if any is torn or transfers go on meanwhile. It needs a client.Transactor.
func (l *Ledger) TornTransfers(ctx context.Context) ([]TornTransfer, error) {
	if l.transactor == nil {
		return nil, errNoTransactor
	}
	s := &tornSearch{l: l, sums: make([]uint64, transferBuckets), lastLeg: map[uint64]int64{}, found: map[string]TornTransfer{}, settled: map[string]bool{}, settling: make(chan struct{}, headsAtOnce)}
	s.looks.SetLimit(headsAtOnce)
	err := s.addUp(ctx)
	if err = cmp.Or(err, s.looks.Wait()); err == nil && slices.Max(s.sums) != 0 {
		err = s.name(ctx)
	}
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(s.found, func(name string, t TornTransfer) bool { return t.Contested && s.settled[name] })
	return slices.SortedFunc(maps.Values(s.found), func(a, b TornTransfer) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Name, b.Name)) }), nil
}

// tornSearch first adds up all legs in buckets. So it need only remember the transfers of the few buckets that are not zero.
type tornSearch struct {
	l    *Ledger
	sums []uint64
	// lastLeg has the number of the last leg that addUp saw in each account, by the hash of its Merchant.
	lastLeg map[uint64]int64
	// settled has the names of the transfers for which addUp saw a post stand in.
	settled map[string]bool
	// settling has a place for each read of a small account's head.
	settling chan struct{}
	// looks are those for the claims of transfers. While they run, mu guards found, which is by name.
	looks errgroup.Group
	mu    sync.Mutex
	found map[string]TornTransfer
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
		if e.Transfer == "" {
			s.settled[name] = true
		}
		s.lookForClaims(ctx, m, e)
	})
}

// lookForClaims starts to, if e has the record of a transfer that made some. They commit with it, so reading them waits for that.
func (s *tornSearch) lookForClaims(ctx context.Context, m Merchant, e storedEntry) {
	record, _ := m.recordIn(e) // Reconcile reports one that is damaged.
	o, _ := orderIn(e.ID, record)
	if len(o.Refs) == 0 && o.reverses == nil {
		return
	}
	s.looks.Go(func() error {
		claims, err := s.l.checkClaims(ctx, o, e.Transfer)
		if err == nil && (claims.lost || claims.contested) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.found[e.Transfer] = TornTransfer{ID: e.ID, Name: e.Transfer, Merchant: m, Unlinked: claims.lost, Contested: !claims.lost}
		}
		return err
	})
}

// name judges only transfers of which addUp saw a leg. Those had committed before any account is read again.
func (s *tornSearch) name(ctx context.Context) error {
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
	for _, t := range open {
		if (t.Sum != 0 || t.found < t.legs) && t.Name != "" {
			s.found[t.Name] = t.TornTransfer
		}
	}
	return err
}

// eachLeg shows visit every leg, and every post that stands in for one, with its transfer's name. The visits do not overlap.
func (s *tornSearch) eachLeg(ctx context.Context, visit func(m Merchant, name string, e storedEntry)) error {
	var mu sync.Mutex
	show := func(m Merchant, e storedEntry) {
		if name := cmp.Or(e.Transfer, settledBy(e.ID)); name != "" {
			mu.Lock()
			defer mu.Unlock()
			visit(m, name, e)
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(accountsAtOnce)
	read := func(m Merchant) error {
		if _, err := s.settledHead(ctx, m); err != nil {
			return err
		}
		return s.l.history(m).entriesAfter(ctx, new(Bookmark), math.MaxInt64, func(e storedEntry) bool {
			show(m, e)
			return true
		})
	}
	small := func(ctx context.Context, page *merchantPage, x *excerpt) { s.studySmall(ctx, page, x, show) }
	for page := range s.l.merchantPages(ctx, "", client.Span{}, small) {
		if page.err != nil {
			return cmp.Or(reads.Wait(), page.err)
		}
		for i, m := range page.merchants {
			if page.studied[i] == nil {
				reads.Go(func() error { return read(m) })
			}
		}
		for _, archive := range page.archives {
			reads.Go(func() error { return s.l.eachMerchantInside(ctx, archive, read) })
		}
	}
	return reads.Wait()
}

// settledHead returns the revision of m's head, or 0. This read does not overtake, so it waits
// for legs that have committed and have yet to be applied.
func (s *tornSearch) settledHead(ctx context.Context, m Merchant) (int64, error) {
	result, err := s.l.transactor.Do(ctx, client.Batch{Then: []client.Op{client.Get(m.keys().of(headKey))}})
	if err != nil || len(result.Ops[0].Kvs) == 0 {
		return 0, err
	}
	return result.Ops[0].Kvs[0].ModRevision, nil
}

// studySmall shows each entry of those of a page's accounts of which the excerpt has them all.
func (s *tornSearch) studySmall(ctx context.Context, page *merchantPage, x *excerpt, show func(Merchant, storedEntry)) {
	settled := make([]int64, len(page.merchants))
	var heads sync.WaitGroup
	for _, i := range page.whole {
		s.settling <- struct{}{}
		heads.Go(func() {
			settled[i], _ = s.settledHead(ctx, page.merchants[i]) // After an error the account is read by itself.
			<-s.settling
		})
	}
	heads.Wait()
	var entries []storedEntry
	for _, i := range page.whole {
		m := page.merchants[i]
		books := x.open(m)
		if head, _ := x.Get([]byte(m.keys().of(headKey))); !head.Exists() || head.ModRevision != settled[i] {
			continue
		}
		entries = entries[:0]
		err := books.history(m).entriesAfter(ctx, new(Bookmark), math.MaxInt64, func(e storedEntry) bool {
			entries = append(entries, e)
			return true
		})
		if err != nil {
			continue
		}
		page.studied[i] = new(Statement)
		for _, e := range entries {
			show(m, e)
			*page.studied[i] = Statement{Entries: e.Seq, Balance: e.Balance}
		}
	}
}
