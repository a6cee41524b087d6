package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	goclient "tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// teller uses the public ledger package as an application would. It is the one
// workload that goes through the store's own client.
type teller struct {
	*book
	run     *run
	ledgers []*ledger.Ledger // On separate clients, so that racing calls share nothing.
	random  *rand.Rand
}

func postings(ctx context.Context, r *run) func(context.Context) {
	var ledgers []*ledger.Ledger
	var clients []*goclient.Client
	for i := range 2 {
		kv, err := goclient.Dial(ctx, []string{r.lab.nodes[i].Addr}, goclient.Options{Cluster: r.client.cluster})
		if !r.posted.check(err == nil, func() string { return err.Error() }) {
			return func(context.Context) {}
		}
		clients, ledgers = append(clients, kv), append(ledgers, ledger.New(kv))
	}
	var auditors []teller
	var running sync.WaitGroup
	for region, name := range regions {
		b := &book{merchant: ledger.Merchant{Region: name, Number: uint32(merchantNumber(region, 10*ledgerMerchant))}}
		hire := func(i int) teller { return teller{b, r, ledgers, r.random(900 + 10*region + i)} }
		auditors = append(auditors, hire(0))
		for i, job := range []func(teller, context.Context){teller.trade, teller.trade, teller.look, teller.archive, teller.archive} {
			t := hire(1 + i)
			running.Go(func() {
				for sleep(ctx, 80*time.Millisecond) {
					job(t, ctx)
				}
			})
		}
	}
	running.Wait()
	return func(ctx context.Context) {
		for _, t := range auditors {
			running.Go(func() { t.audit(ctx) })
		}
		running.Wait()
		var reused int
		var latest time.Duration
		for _, t := range auditors {
			n, age := t.figures()
			reused, latest = reused+n, max(latest, age)
		}
		r.declined.note(fmt.Sprintf("%d of their IDs were used later", reused))
		r.reposted.note(fmt.Sprintf("the latest after %.0f s", latest.Seconds()))
		for _, kv := range clients {
			kv.Close()
		}
	}
}

func (t teller) any() *ledger.Ledger { return t.ledgers[rand.IntN(len(t.ledgers))] }

// patience is sometimes about one commit, so that calls give up on both sides of it.
func (t teller) patience() time.Duration {
	return pick(t.random, 15*time.Second, 15*time.Second, 400*time.Millisecond, time.Duration(10+t.random.IntN(60))*time.Millisecond)
}

// invent leans to debits, so that the balance stays near the floors.
func (t teller) invent(id string) ledger.Posting {
	p := ledger.Posting{ID: id, Amount: t.random.Int64N(180) - 100, Data: []byte(pick(t.random, "", "7 7 ", "refund", "\x00}"))}
	if p.Amount < 0 || t.random.IntN(4) == 0 {
		p.Floor = new(pick[int64](t.random, 0, 0, -50, 50))
	}
	return p
}

// recall returns an earlier call: a recent one, any one, or one of the very first.
func (t teller) recall() (ledger.Posting, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := len(t.posts)
	if n == 0 {
		return ledger.Posting{}, false
	}
	from := [][]post{t.posts[max(0, n-40):], t.posts, t.posts[:min(n, 40)]}[t.random.IntN(3)]
	return from[t.random.IntN(len(from))].Posting, true
}

// trade races up to three calls under one ID, which is new or has been seen before.
func (t teller) trade(ctx context.Context) {
	base, seen := t.recall()
	if !seen || t.random.IntN(2) == 0 {
		base = t.invent(fmt.Sprintf("%x", t.random.Uint64()))
	}
	var racing sync.WaitGroup
	for range 1 + t.random.IntN(3) {
		p, patience := base, t.patience()
		switch t.random.IntN(10) {
		case 0:
			p = t.invent(p.ID)
		case 1:
			p.Data = append(slices.Clone(p.Data), 0)
		case 2: // The floor is no part of the content.
			p.Floor = new(int64(1 << 40))
		}
		racing.Go(func() { t.post(ctx, p, patience) })
	}
	racing.Wait()
}

func (t teller) post(ctx context.Context, p ledger.Posting, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c := post{Posting: p, start: now()}
	c.receipt, c.err = t.any().Post(ctx, t.merchant, p)
	c.end = now()
	t.checkError(c.err)
	if t.run.client.roomy.Load() {
		t.run.spared.check(!errors.Is(c.err, goclient.ErrDiskFull), c.String)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.posts = append(t.posts, c)
}

// checkError allows a call to fail, but not to find damage or a bad argument.
func (t teller) checkError(err error) {
	if _, damaged := errors.AsType[*ledger.DamageError](err); damaged || errors.Is(err, ledger.ErrInvalid) {
		t.run.ledgerReads.check(false, err.Error)
	}
}

func (t teller) look(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	l := look{start: now()}
	var answer any
	var err error
	switch kind := t.random.IntN(60); {
	case kind == 0:
		var s ledger.Statement
		s, err = t.any().Reconcile(ctx, t.merchant)
		answer, l.fits = s, func(state []ledger.Entry) bool {
			return s.Entries == int64(len(state)) && s.Balance == balanceOf(state)
		}
	case kind < 20:
		var balance int64
		balance, err = t.any().Balance(ctx, t.merchant)
		answer, l.fits = balance, func(state []ledger.Entry) bool { return balance == balanceOf(state) }
	case kind < 40:
		limit := 1 + t.random.IntN(40)
		var listed []ledger.Entry
		listed, err = t.any().List(ctx, t.merchant, limit)
		slices.Reverse(listed)
		answer, l.fits = listed, func(state []ledger.Entry) bool {
			return slices.EqualFunc(listed, state[max(0, len(state)-limit):], sameEntry)
		}
	default:
		p, seen := t.recall()
		if !seen {
			return
		}
		var e ledger.Entry
		e, err = t.any().Lookup(ctx, t.merchant, p.ID)
		missing := errors.Is(err, ledger.ErrNotFound)
		if missing {
			err = nil
		}
		answer, l.fits = []any{p.ID, e}, func(state []ledger.Entry) bool {
			i := slices.IndexFunc(state, func(e ledger.Entry) bool { return e.ID == p.ID })
			return missing == (i < 0) && (missing || sameEntry(e, state[i]))
		}
	}
	if t.checkError(err); err != nil {
		return
	}
	l.end, l.answer = now(), fmt.Sprintf("%+v", answer)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.looks = append(t.looks, l)
}

// archive runs beside posts and beside itself, and is often cut short. No answer may change.
func (t teller) archive(ctx context.Context) {
	sleep(ctx, time.Duration(t.random.IntN(3000))*time.Millisecond)
	ctx, cancel := context.WithTimeout(ctx, t.patience()+100*time.Millisecond)
	defer cancel()
	_, err := t.any().Archive(ctx, t.merchant, pick[int64](t.random, 1, 2, 10))
	t.checkError(err)
}

func (t teller) audit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for range 40 {
		if p, seen := t.recall(); seen {
			t.post(ctx, p, 15*time.Second)
		}
	}
	var entries []ledger.Entry
	_, err := t.any().Audit(ctx, t.merchant, func(e ledger.Entry) { entries = append(entries, e) })
	if !t.run.posted.check(err == nil, func() string { return err.Error() }) {
		return
	}
	// The package does not get the last word on its own balance.
	raw := valuesOf(t.run.client.settle(ctx, read(get(t.merchant.String()+"/balance"))))
	t.run.posted.check(slices.Equal(raw, []string{fmt.Sprint(balanceOf(entries))}), func() string { return fmt.Sprint("the balance's key holds ", raw) })
	t.check(t.run.promises, entries)

	var calls []string
	for _, c := range t.posts {
		calls = append(calls, c.String())
	}
	record, _ := json.Marshal(map[string]any{"Entries": entries, "Posts": calls})
	if err := os.WriteFile(filepath.Join(t.run.lab.dir, "ledger-"+t.merchant.Region+".json"), record, 0o644); err != nil {
		log.Print(err)
	}
}
