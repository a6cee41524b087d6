package workload

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// fake is a correct ledger in memory, whose calls take a while and overlap.
// Tests wrap it to make it lie. It is meant for a synctest bubble.
type fake struct {
	mu    sync.Mutex
	books map[ledger.Merchant]*book
}

type book struct {
	entries  []ledger.Entry
	ids      map[string]int
	declined map[string]ledger.Posting
	holds    map[string]*fakeHold
}

func newFake() *fake { return &fake{books: map[ledger.Merchant]*book{}} }

func (b *book) balance() int64 {
	if len(b.entries) == 0 {
		return 0
	}
	return b.entries[len(b.entries)-1].Balance
}

// with runs do at some instant of a call that takes up to 20 ms.
func (f *fake) with(m ledger.Merchant, do func(*book)) {
	time.Sleep(rand.N(10 * time.Millisecond))
	f.mu.Lock()
	do(f.book(m))
	f.mu.Unlock()
	time.Sleep(rand.N(10 * time.Millisecond))
}

// book needs f.mu.
func (f *fake) book(m ledger.Merchant) *book {
	if f.books[m] == nil {
		f.books[m] = &book{ids: map[string]int{}, declined: map[string]ledger.Posting{}, holds: map[string]*fakeHold{}}
	}
	return f.books[m]
}

func (f *fake) Balance(_ context.Context, m ledger.Merchant) (balance int64, err error) {
	f.with(m, func(b *book) { balance = b.balance() })
	return balance, nil
}

func (f *fake) Post(_ context.Context, m ledger.Merchant, p ledger.Posting) (r ledger.Receipt, err error) {
	f.with(m, func(b *book) { r, err = b.post(p) })
	return r, err
}

func (b *book) post(p ledger.Posting) (ledger.Receipt, error) {
	if i, ok := b.ids[p.ID]; ok {
		e := b.entries[i]
		if e.Amount != p.Amount || !bytes.Equal(e.Data, p.Data) {
			return ledger.Receipt{}, ledger.ErrConflict
		}
		return ledger.Receipt{Seq: e.Seq, Balance: e.Balance, Repeat: true}, nil
	}
	if first, ok := b.declined[p.ID]; ok {
		if first.Amount != p.Amount || !bytes.Equal(first.Data, p.Data) {
			return ledger.Receipt{}, ledger.ErrConflict
		}
		return ledger.Receipt{}, ledger.ErrDeclined
	}
	e := ledger.Entry{Seq: int64(len(b.entries) + 1), ID: p.ID, Amount: p.Amount, Balance: b.balance() + p.Amount, Data: p.Data}
	if p.Floor != nil && e.Balance < *p.Floor {
		b.declined[p.ID] = p
		return ledger.Receipt{}, ledger.ErrDeclined
	}
	b.ids[p.ID], b.entries = len(b.entries), append(b.entries, e)
	return ledger.Receipt{Seq: e.Seq, Balance: e.Balance}, nil
}

func (b *book) knows(id string) bool {
	_, posted := b.ids[id]
	_, declined := b.declined[id]
	return posted || declined
}

// undo takes back the newest entry.
func (b *book) undo() {
	last := len(b.entries) - 1
	delete(b.ids, b.entries[last].ID)
	b.entries = slices.Clip(b.entries[:last])
}

func (f *fake) List(_ context.Context, m ledger.Merchant, limit int) (entries []ledger.Entry, err error) {
	f.with(m, func(b *book) { entries = slices.Clone(b.entries[max(0, len(b.entries)-limit):]) })
	slices.Reverse(entries)
	return entries, nil
}

func (f *fake) Audit(_ context.Context, m ledger.Merchant, visit func(ledger.Entry)) (s ledger.Statement, err error) {
	f.with(m, func(b *book) {
		for _, e := range b.entries {
			visit(e)
		}
		s = ledger.Statement{Entries: int64(len(b.entries)), Balance: b.balance()}
	})
	return s, nil
}

func (f *fake) Lookup(_ context.Context, m ledger.Merchant, id string) (e ledger.Entry, err error) {
	err = ledger.ErrNotFound
	f.with(m, func(b *book) {
		if i, ok := b.ids[id]; ok {
			e, err = b.entries[i], nil
		}
	})
	return e, err
}

// altered is a fake with some of its calls replaced.
type altered struct {
	*fake
	balance func(context.Context, ledger.Merchant) (int64, error)
	post    func(*book, ledger.Posting) (ledger.Receipt, error)
	list    func([]ledger.Entry) []ledger.Entry
}

func (a altered) Balance(ctx context.Context, m ledger.Merchant) (int64, error) {
	if a.balance == nil {
		return a.fake.Balance(ctx, m)
	}
	return a.balance(ctx, m)
}

func (a altered) Post(ctx context.Context, m ledger.Merchant, p ledger.Posting) (r ledger.Receipt, err error) {
	if a.post == nil {
		return a.fake.Post(ctx, m, p)
	}
	a.with(m, func(b *book) { r, err = a.post(b, p) })
	return r, err
}

func (a altered) List(ctx context.Context, m ledger.Merchant, limit int) ([]ledger.Entry, error) {
	entries, err := a.fake.List(ctx, m, limit)
	if a.list != nil && len(entries) > 2 {
		entries = a.list(entries)
	}
	return entries, err
}
