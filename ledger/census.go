package ledger

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallybrook.example/leasekeeper/client"
)

const (
	// censusReaders is how many reads are in flight. That is 12,000 a second over round trips of 40 ms.
	censusReaders = 512
	// censusPageKeys reaches an account's currency, which at most four of its keys come before.
	censusPageKeys = 5
	// leastShare is the fewest merchants' numbers that are worth another reader.
	leastShare = 8
)

// headCensus has what the heads of many accounts showed, each at its own moment.
type headCensus struct {
	mu    sync.Mutex
	count int64
	// byRegion is in the order of the merchants' numbers, once every head has been read.
	byRegion map[string][]countedHead
	// currencies gives each one's position in totals.
	currencies map[string]uint32
	totals     []*big.Int
}

// countedHead is small, since there may be millions.
type countedHead struct {
	number, currency uint32
	seq              int64
}

func (c *headCensus) add(m Merchant, currency string, h head) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, known := c.currencies[currency]
	if !known {
		i = uint32(len(c.totals))
		c.currencies[currency], c.totals = i, append(c.totals, new(big.Int))
	}
	c.totals[i].Add(c.totals[i], big.NewInt(h.balance))
	c.byRegion[m.Region] = append(c.byRegion[m.Region], countedHead{m.Number, i, h.seq})
	c.count++
}

// takeOff subtracts an entry, if its head had it.
func (c *headCensus) takeOff(e *FeedEntry) {
	heads := c.byRegion[e.Merchant.Region]
	i, found := slices.BinarySearchFunc(heads, e.Merchant.Number, func(h countedHead, number uint32) int { return cmp.Compare(h.number, number) })
	if found && e.Seq <= heads[i].seq {
		total := c.totals[heads[i].currency]
		total.Sub(total, big.NewInt(e.Amount))
	}
}

// headReader fills a census. Each of its goroutines hands half of its span to a new one while there is room for more.
type headReader struct {
	*Ledger
	prefix  string
	census  *headCensus
	readers *errgroup.Group
}

// readHeads reads the head of every account whose keys start with prefix.
func (l *Ledger) readHeads(ctx context.Context, prefix string) (*headCensus, error) {
	r := headReader{Ledger: l, prefix: prefix, census: &headCensus{byRegion: map[string][]countedHead{}, currencies: map[string]uint32{}}}
	r.readers, ctx = errgroup.WithContext(ctx)
	r.readers.SetLimit(censusReaders)
	r.readers.Go(func() error { return r.read(ctx, client.Prefix(prefix)) })
	err := r.readers.Wait()
	for _, heads := range r.census.byRegion {
		slices.SortFunc(heads, func(a, b countedHead) int { return cmp.Compare(a.number, b.number) })
	}
	return r.census, err
}

func (r headReader) read(ctx context.Context, rest client.Span) error {
	for size := censusPageKeys; !isEmpty(rest); {
		page, err := r.scanOneRange(ctx, rest, client.ScanOptions{MaxKeys: size})
		if err != nil {
			return err
		}
		for i, kv := range page.KeyValues {
			if string(kv.Key) < rest.Start {
				continue
			}
			m, isAccount, next := merchantAt(string(kv.Key))
			if rest.Start = next; !isAccount {
				continue
			}
			if err := r.count(ctx, m, page.KeyValues[i:]); err != nil {
				return err
			}
		}
		if page.Rest == nil {
			return nil
		}
		// An account's keys are skipped, but other programs' keys have to be read, so pages grow while those last.
		if rest.Start > page.Rest.Start {
			size = censusPageKeys
		} else if len(page.KeyValues) == size {
			size = min(2*size, pageKeys)
		}
		rest.Start = max(rest.Start, page.Rest.Start)
		if half, worthwhile := secondHalf(rest); worthwhile && r.readers.TryGo(func() error { return r.read(ctx, half) }) {
			rest.End = half.Start
		}
	}
	return nil
}

// count takes the rest of a page, from the first key that shows m's account.
func (r headReader) count(ctx context.Context, m Merchant, kvs []*client.KeyValue) error {
	k := m.keys()
	if string(kvs[len(kvs)-1].Key) < k.of(currencyKey) {
		found, err := r.get(ctx, k.of(currencyKey))
		if err != nil {
			return err
		}
		kvs = slices.Concat(kvs, found.Ops[0].Kvs)
	}
	currency := ""
	if i := slices.IndexFunc(kvs, func(kv *client.KeyValue) bool { return string(kv.Key) == k.of(currencyKey) }); i >= 0 {
		if currency = string(kvs[i].Value); !currencyForm.MatchString(currency) {
			return m.damaged("%.20q is not a currency", currency)
		}
	}
	if currency == "" && !m.showsUnder(r.prefix) {
		return nil
	}
	if string(kvs[0].Key) != k.of(headKey) {
		return m.damaged("it has no balance")
	}
	h, _, err := m.parseHead(&client.OpResult{Kvs: kvs[:1]})
	r.census.add(m, currency, h)
	return err
}
