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
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	goclient "tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/ledger"
)

// teller uses the public ledger package and the ledger service as an application would.
type teller struct {
	*book
	run    *run
	office *office
	clerk  *clerk
	random *rand.Rand
	bulk   []byte // If set, each post's data is a part of this.
}

// office has separate clients, so that racing calls share nothing.
type office struct {
	mu      sync.Mutex
	clients [2]*goclient.Client
	ledgers [2]*ledger.Ledger
}

func openOffice(ctx context.Context, r *run) (*office, error) {
	o := new(office)
	return o, errors.Join(o.replace(ctx, r, 0), o.replace(ctx, r, 1))
}

// replace closes a client with its calls in flight, which to the store is as if it had been killed.
func (o *office) replace(ctx context.Context, r *run, i int) error {
	kv, err := r.dialGo(ctx)
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if old := o.clients[i]; old != nil {
		old.Close()
	}
	o.clients[i], o.ledgers[i] = kv, ledger.New(kv)
	return nil
}

func (o *office) close() {
	for _, kv := range o.clients {
		kv.Close()
	}
}

func postings(ctx context.Context, r *run) func(context.Context) {
	o, err := openOffice(ctx, r)
	if !r.posted.check(err == nil, func() string { return err.Error() }) {
		return func(context.Context) {}
	}
	var auditors []teller
	var running sync.WaitGroup
	for region, name := range regions {
		b := &book{merchant: ledger.Merchant{Region: name, Number: uint32(merchantNumber(region, 10*ledgerMerchant))}}
		c := newClerk(r.client, b.merchant)
		hire := func(i int) teller { return teller{b, r, o, c, r.random(900 + 10*region + i), nil} }
		auditors = append(auditors, hire(0))
		for i, job := range []func(teller, context.Context){teller.trade, teller.trade, teller.look, teller.archive, teller.archive, teller.importSome} {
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
		var repeated int
		var latest time.Duration
		for _, t := range auditors {
			n, age := t.figures()
			repeated, latest = repeated+n, max(latest, age)
		}
		r.declined.note(fmt.Sprintf("%d were repeats of a decline", repeated))
		r.reposted.note(fmt.Sprintf("the latest after %.0f s", latest.Seconds()))
		o.close()
	}
}

func (t teller) any() *ledger.Ledger {
	t.office.mu.Lock()
	defer t.office.mu.Unlock()
	return t.office.ledgers[rand.IntN(len(t.office.ledgers))]
}

// deskFor returns the service half of the time, if it can carry the text of the IDs.
func (t teller) deskFor(ids string) desk {
	if utf8.ValidString(ids) && rand.IntN(2) == 0 {
		return service{t.run}
	}
	return t.any()
}

// patience is sometimes about one commit, so that calls give up on both sides of it.
func (t teller) patience() time.Duration {
	return pick(t.random, 15*time.Second, 15*time.Second, 400*time.Millisecond, time.Duration(10+t.random.IntN(60))*time.Millisecond)
}

// invent leans to debits, so that the balance stays near the floors.
func (t teller) invent(id string) ledger.Posting {
	p := ledger.Posting{ID: id, Amount: t.random.Int64N(180) - 100, Data: []byte(pick(t.random, "", "7 7 ", "refund", "\x00}"))}
	if t.bulk != nil {
		p.Data = t.bulk[t.random.IntN(len(t.bulk)):]
	}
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
		base = t.invent(fmt.Sprintf("%s%x", pick(t.random, "", "", "}", "7 ", "\xff", "\x00"), t.random.Uint64()))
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
	if rand.IntN(3) == 0 {
		c.receipt, c.err = t.clerk.post(ctx, p)
	} else {
		c.receipt, c.err = t.deskFor(p.ID).Post(ctx, t.merchant, p)
	}
	c.end = now()
	t.record(c)
}

// importSome sends new and earlier posts through PostAll.
func (t teller) importSome(ctx context.Context) {
	sleep(ctx, time.Duration(t.random.IntN(800))*time.Millisecond)
	var posts []ledger.Posting
	var ids string
	for range 1 + t.random.IntN(20) {
		p, seen := t.recall()
		if !seen || t.random.IntN(4) > 0 {
			p = t.invent(fmt.Sprintf("%x", t.random.Uint64()))
		}
		posts, ids = append(posts, p), ids+p.ID
	}
	ctx, cancel := context.WithTimeout(ctx, t.patience())
	defer cancel()
	start := now()
	answers, err := t.deskFor(ids).PostAll(ctx, t.merchant, posts)
	end, latest, inOrder := now(), int64(0), err != nil || len(answers) == len(posts)
	for i, p := range posts {
		// After any error, a first part of them may have been posted.
		c := post{Posting: p, start: start, end: end, err: errors.Join(goclient.ErrOutcomeUnknown, err)}
		if i < len(answers) {
			c.receipt, c.err = answers[i].Receipt, answers[i].Err
		}
		if c.isFirst() {
			inOrder, latest = inOrder && c.receipt.Seq > latest, c.receipt.Seq
		}
		t.record(c)
	}
	t.run.serviced.check(inOrder, func() string { return fmt.Sprintf("%d posts got %+v", len(posts), answers) })
}

func (t teller) record(c post) {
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
	case kind == 0 && (t.bulk == nil || t.random.IntN(4) == 0):
		var s ledger.Statement
		s, err = t.any().Reconcile(ctx, t.merchant)
		answer, l.fits = s, func(state []ledger.Entry) bool {
			return s.Entries == int64(len(state)) && s.Balance == balanceOf(state)
		}
	case kind < 8:
		first, limit := 1+t.random.Int64N(t.entriesShown()+2), 1+t.random.IntN(40)
		var page []ledger.Entry
		var next int64
		page, next, err = service{t.run}.statement(ctx, t.merchant, first, limit)
		answer, l.fits = []any{first, limit, next, page}, func(state []ledger.Entry) bool {
			rest := state[min(int(first)-1, len(state)):]
			return slices.EqualFunc(page, rest[:min(limit, len(rest))], sameEntry) && (next == first+int64(limit) || next == 0 && len(rest) <= limit)
		}
	case kind < 20:
		var balance int64
		balance, err = t.deskFor("").Balance(ctx, t.merchant)
		answer, l.fits = balance, func(state []ledger.Entry) bool { return balance == balanceOf(state) }
	case kind < 40:
		limit := 1 + t.random.IntN(40)
		var listed []ledger.Entry
		listed, err = t.deskFor("").List(ctx, t.merchant, limit)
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
		e, err = t.deskFor(p.ID).Lookup(ctx, t.merchant, p.ID)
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
	l.end, l.answer = now(), fmt.Sprintf("%.1500s", fmt.Sprintf("%+v", answer))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.looks = append(t.looks, l)
}

func (t teller) entriesShown() (most int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.posts[max(0, len(t.posts)-100):] {
		most = max(most, c.receipt.Seq)
	}
	return most
}

// archive runs beside posts and beside itself, and is often cut short. No answer may change.
func (t teller) archive(ctx context.Context) {
	sleep(ctx, time.Duration(t.random.IntN(3000))*time.Millisecond)
	ctx, cancel := context.WithTimeout(ctx, t.patience()+100*time.Millisecond)
	defer cancel()
	if t.random.IntN(3) == 0 {
		t.checkError(t.clerk.archive(ctx))
		return
	}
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
	t.run.posted.check(len(raw) == 1 && strings.HasPrefix(raw[0], fmt.Sprintf("%d %d ", balanceOf(entries), len(entries))), func() string { return fmt.Sprint("the balance's key holds ", raw) })
	t.check(t.run.promises, entries)

	var calls []string
	for _, c := range t.posts {
		calls = append(calls, c.String())
	}
	for i := range entries {
		entries[i].Data = entries[i].Data[:min(20, len(entries[i].Data))]
	}
	record, _ := json.Marshal(map[string]any{"Entries": entries, "Posts": calls})
	if err := os.WriteFile(filepath.Join(t.run.lab.dir, fmt.Sprintf("ledger-%d.json", t.merchant.Number)), record, 0o644); err != nil {
		log.Print(err)
	}
}
