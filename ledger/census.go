package ledger

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"

	"tallybrook.example/leasekeeper/client"
)

const (
	// censusPageKeys reaches an account's currency, which at most four of its keys come before.
	censusPageKeys = 5
	// leastShare is the fewest merchants' numbers that are worth another reader.
	leastShare = 8
)

// headCensus has what the heads of many accounts showed, each at its own moment.
type headCensus struct {
	mu    sync.Mutex
	count int64
	// undated is TrialBalance.UndatedAccounts.
	undated atomic.Int64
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

// add takes some accounts of one region, whose balances add up to total.
func (c *headCensus) add(region, currency string, total *big.Int, numbers []uint32, seqs []int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i, known := c.currencies[currency]
	if !known {
		i = uint32(len(c.totals))
		c.currencies[currency], c.totals = i, append(c.totals, new(big.Int))
	}
	c.totals[i].Add(c.totals[i], total)
	heads := c.byRegion[region]
	for n, number := range numbers {
		heads = append(heads, countedHead{number, i, seqs[n]})
	}
	c.byRegion[region] = heads
	c.count += int64(len(numbers))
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

// headReader fills a census.
type headReader struct {
	*Ledger
	prefix string
	// day is the last on which the entries that count are effective.
	day    Date
	census *headCensus
}

// readHeads reads the head of every account whose keys start with prefix.
func (l *Ledger) readHeads(ctx context.Context, prefix string, day Date) (*headCensus, error) {
	r := headReader{l, prefix, day, &headCensus{byRegion: map[string][]countedHead{}, currencies: map[string]uint32{}}}
	step := r.readKeys
	if l.typed() {
		step = r.addUpAtHolder
	}
	err := l.eachRange(ctx, client.Prefix(prefix), step)
	for _, heads := range r.census.byRegion {
		slices.SortFunc(heads, func(a, b countedHead) int { return cmp.Compare(a.number, b.number) })
	}
	return r.census, err
}

func (r headReader) addUpAtHolder(ctx context.Context, rest client.Span) (resume string, _ error) {
	sums, resume, err := r.addUpOneRange(ctx, rest, r.day)
	for _, sum := range sums {
		region := string(sum.Region)
		if len(sum.Currency) == 0 && !(Merchant{Region: region}).showsUnder(r.prefix) {
			continue
		}
		total, undated, err := r.totalOf(ctx, sum, r.day)
		if err != nil {
			return "", err
		}
		r.census.undated.Add(undated)
		r.census.add(region, string(sum.Currency), total, sum.Numbers, sum.Seqs)
	}
	return resume, err
}

// readKeys is the step while nodes of release 0.4 remain. It takes a read for each account.
func (r headReader) readKeys(ctx context.Context, rest client.Span) (resume string, _ error) {
	// An account's keys are skipped, but other programs' keys have to be read, so pages grow while those last.
	for size := censusPageKeys; ; size = min(2*size, pageKeys) {
		page, err := r.scanOneRange(ctx, rest, client.ScanOptions{MaxKeys: size})
		if err != nil {
			return "", err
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
				return "", err
			}
		}
		if page.Rest == nil {
			return "", nil
		} else if rest.Start > page.Rest.Start || len(page.KeyValues) < size {
			return max(rest.Start, page.Rest.Start), nil
		}
		rest.Start = page.Rest.Start
	}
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
	r.census.add(m.Region, currency, big.NewInt(h.balance), []uint32{m.Number}, []int64{h.seq})
	return err
}
