package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// tycoon posts so much to one merchant that it is archived again and again, though nobody calls
// Archive. Whoever posts may be doing that work, so clients are closed under it and nodes killed.
func tycoon(ctx context.Context, r *run) func(context.Context) {
	o, err := openOffice(ctx, r)
	if !r.posted.check(err == nil, func() string { return err.Error() }) {
		return func(context.Context) {}
	}
	b := &book{merchant: ledger.Merchant{Region: regions[0], Number: uint32(merchantNumber(0, 10*tycoonMerchant))}}
	c, bulk := newClerk(r.client, b.merchant), make([]byte, 24<<10)
	rand.Read(bulk)
	hire := func(i int) teller { return teller{b, r, o, c, r.random(950 + i), bulk} }
	var running sync.WaitGroup
	for i, job := range []func(teller, context.Context){teller.trade, teller.trade, teller.trade, teller.trade, teller.importSome, teller.importSome, teller.look, teller.look} {
		t := hire(1 + i)
		running.Go(func() {
			for sleep(ctx, 60*time.Millisecond) {
				job(t, ctx)
			}
		})
	}
	auditor, closed := hire(0), 0
	for sleep(ctx, time.Duration(auditor.random.IntN(3000))*time.Millisecond) {
		if o.replace(ctx, r, auditor.random.IntN(len(o.clients))) == nil {
			closed++
		}
	}
	running.Wait()
	return func(ctx context.Context) {
		defer o.close()
		auditor.audit(ctx)
		head := strings.Fields(strings.Join(valuesOf(r.client.settle(ctx, read(get(c.live("balance"))))), ""))
		live, err := r.client.scanAll(ctx, c.live(""), after(c.live("")), false, 0)
		size := 0
		for _, kv := range live {
			size += len(kv.Key) + len(kv.Value)
		}
		if !r.archived.check(err == nil && len(head) == headFields, func() string { return fmt.Sprint(head, err) }) {
			return
		}
		written, _ := strconv.Atoi(head[headWritten])
		figures := fmt.Sprintf("%d of %d MiB are live, after %s rounds and %d closed clients", size>>20, written>>20, head[headPurged], closed)
		// The manual allows 24 MiB before the first archiving, and 16 MiB more if that fails.
		r.archived.check(size <= 40<<20, func() string { return figures })
		r.archived.note(figures)
	}
}

// killTycoonsHolder leaves an archiving's steps on both sides of a failover.
var killTycoonsHolder = fault{"kill-tycoon", false, func(t *trial) {
	t.victim = t.holderOfKey(merchant(0, 10*tycoonMerchant))
	t.kill("power-loss", t.victim)
}}
