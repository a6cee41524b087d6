package workload

import (
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tallybrook.example/leasekeeper/ledger"
)

const (
	// Shares of payments. The rest are transfers of two legs within a region.
	captureShare, abroadShare = 0.3, 0.1
	// abroadEvery is how many of a shard's merchants there are for each that takes payments from other regions.
	abroadEvery = 10

	paymentMark = "wp-"
	// Amounts have so many bits that a balance names one entry: two of a thousand in a row have the same about once in
	// 10^11 entries. A billion of them still leave it within the floors, and so do their fees, which have feeBits.
	amountBits, feeBits = 44, 30
)

// payment is what profile marketplace sends in place of a post.
type payment struct {
	// Its first leg pays.
	ledger.Transfer
	// held is the amount of the hold that it captures, or 0.
	held int64
}

// payment returns the run's nth payment for m, which pays it or is paid by it. The other party is any
// merchant of the same shard, so that a run sees the receipt of every entry in an account that it reads.
func (c *caller) payment(m ledger.Merchant, n uint32) payment {
	id := c.id.nth(n, m.Number)
	amount, fee, data := paymentWithID(id)
	r := rand.New(rand.NewPCG(c.cfg.Seed, uint64(m.Number)<<32|uint64(n)))
	kind, home, regions := r.Float64(), c.cfg.home(int(m.Number)), len(c.cfg.Regions)

	var other ledger.Merchant
	if kind < abroadShare {
		other = c.cfg.partyIn((home+1+r.IntN(regions-1))%regions, abroadEvery, r)
	} else {
		for other = m; other == m; {
			other = c.cfg.partyIn(home, 1, r)
		}
	}
	if r.IntN(2) == 0 {
		m, other = other, m
	}
	p := payment{Transfer: ledger.Transfer{ID: id, Data: data, Legs: []ledger.Leg{{Merchant: m, Amount: -amount}, {Merchant: other, Amount: amount}}}}
	if kind >= 1-captureShare {
		p.held = amount + fee // The capture has to free the rest.
		p.Legs[1].Amount -= fee
		p.Legs = append(p.Legs, ledger.Leg{Merchant: c.cfg.feeAccount(home), Amount: fee})
	}
	return p
}

// paymentWithID is postingWithID for a payment. The fee is below the amount.
func paymentWithID(id string) (amount, fee int64, data []byte) {
	var r rand.PCG
	r.Seed(xxhash.Sum64String(id), 0)
	fee = 1 + int64(r.Uint64()>>(64-feeBits))
	return fee + 1 + int64(r.Uint64()>>(64-amountBits)), fee, drawData(&r)
}

func isPayment(id string) bool {
	return len(id) == paymentIDLength && strings.HasPrefix(id, paymentMark)
}

// shardIn returns the first of the shard's merchants in a region, and how many it has there.
func (c Config) shardIn(region int) (first, count int) {
	first, shards := c.firstIn(region), c.Shard.Count
	first += (c.Shard.Index - first%shards + shards) % shards
	return first, max(c.firstIn(region+1)-first+shards-1, 0) / shards
}

// partyIn draws one from each so many of the shard's merchants in a region.
func (c Config) partyIn(region, every int, r *rand.Rand) ledger.Merchant {
	first, count := c.shardIn(region)
	return c.Merchant(first + r.IntN(count)/every*every*c.Shard.Count)
}

// feeAccount returns a region's, which all shards share. Those have the numbers that follow the merchants'.
func (c Config) feeAccount(region int) ledger.Merchant { return c.Merchant(c.Merchants + region) }

// parties yields each account in which the shard's payments may have a leg.
func (c Config) parties(yield func(ledger.Merchant) bool) {
	for region, name := range c.Regions {
		every := abroadEvery
		if c.Region == "" || c.Region == name {
			if every = 1; !yield(c.feeAccount(region)) {
				return
			}
		}
		first, count := c.shardIn(region)
		for i := 0; i < count; i += every {
			if !yield(c.Merchant(first + i*c.Shard.Count)) {
				return
			}
		}
	}
}
