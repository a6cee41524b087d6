package retention

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// year sends the same calls to a world that retires entries, and to a twin that keeps them.
type year struct {
	t           *testing.T
	random      *rand.Rand
	world, twin *world
	accounts    []ledger.Merchant
	// calls has every call that has moved money, for repeating.
	calls []func(*ledger.Ledger) (any, error)
	// refs has the references of the transfers that have not been reversed, oldest first.
	refs []string
}

// both fails unless call gets the same answer in each world.
func (y *year) both(what string, call func(*ledger.Ledger) (any, error)) {
	y.t.Helper()
	want, wantErr := call(y.twin.books)
	got, err := call(y.world.books)
	if !reflect.DeepEqual(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) || err != nil && !errors.Is(err, ledger.ErrDeclined) {
		y.t.Fatalf("on %v, %s gets %.300v and %v, but %.300v and %v without retention", y.world.now(), what, fmt.Sprint(got), err, fmt.Sprint(want), wantErr)
	}
}

// trade makes a day's calls and some repeats, none of which may use the bucket. The first account gets about half of them.
func (y *year) trade() {
	uses := y.world.nodes[0].uses.Load()
	for range 24 {
		id, data := fmt.Sprint("call-", len(y.calls)), fmt.Appendf(nil, "%0*d", y.random.IntN(1400), y.random.Int())
		from := y.random.IntN(2) * y.random.IntN(len(y.accounts))
		m, other, amount := y.accounts[from], y.accounts[(from+1+y.random.IntN(len(y.accounts)-1))%len(y.accounts)], y.random.Int64N(1000)+1
		p := ledger.Posting{ID: id, Amount: amount, Data: data}
		t := ledger.Transfer{ID: id, Data: data, Legs: []ledger.Leg{{Merchant: m, Amount: -amount}, {Merchant: other, Amount: amount}}}
		call := func(l *ledger.Ledger) (any, error) { return l.Post(y.t.Context(), m, p) }
		switch y.random.IntN(8) {
		case 0:
			p.Amount, p.Floor = -50*amount, new(int64(0))
		case 1:
			p.Time = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
		case 2:
			p.Effective = ledger.DateOf(y.world.now()) - ledger.Date(y.random.IntN(200))
		case 3:
			t.Refs, y.refs = []string{id}, append(y.refs, id)
			call = func(l *ledger.Ledger) (any, error) { return l.Transfer(y.t.Context(), t) }
		case 4:
			y.both("a hold", func(l *ledger.Ledger) (any, error) {
				return l.Hold(y.t.Context(), m, ledger.Hold{ID: id, Amount: amount, For: time.Hour})
			})
			call = func(l *ledger.Ledger) (any, error) { return l.Capture(y.t.Context(), m, id, t) }
		}
		y.calls = append(y.calls, call)
		y.both(id, call)
	}
	for range 4 {
		y.both("a repeat", y.calls[y.random.IntN(len(y.calls))])
	}
	if y.world.nodes[0].uses.Load() != uses {
		y.t.Fatal("a post or a transfer has used the bucket")
	}
}

// retire has a node make the day's pass, in one of the ways that can go wrong.
func (y *year) retire() {
	ctx, n, other := y.t.Context(), y.world.nodes[1], y.world.nodes[2]
	switch faults := []bucketFault{{down: true}, {dropsWrites: true}, {changesWrites: true}, {losesAnswers: true}, {hidesMarkers: true}}; y.random.IntN(4) {
	case 0:
		n.life.Store(y.random.Int64N(int64(len(y.accounts)) + 3))
		y.world.nodes[1] = y.world.newNode(2)
	case 1:
		n.fault.Store(&faults[y.random.IntN(len(faults))])
	case 2:
		// The node stalls while it writes. Another takes over and retires more, before the first goes on.
		n.fault.Store(&bucketFault{stall: func() {
			y.world.advance(30 * time.Hour)
			other.Pass(ctx)
			y.world.advance(-30 * time.Hour)
		}})
	}
	n.Pass(ctx)
	n.fault.Store(new(bucketFault))
}

func (y *year) compare() {
	ctx, today := y.t.Context(), ledger.DateOf(y.world.now())
	find := func(l *ledger.Ledger) (ledger.Payment, error) { return l.GetTransferByRef(ctx, y.refs[0]) }
	y.both("a reversal", func(l *ledger.Ledger) (any, error) {
		return l.ReversePayment(ctx, must(find(l))(y.t), ledger.Transfer{ID: "refund of " + y.refs[0]})
	})
	y.both("finding a payment", func(l *ledger.Ledger) (any, error) { return find(l) })
	y.refs = y.refs[1:]
	for _, m := range y.accounts {
		from, limit := today-ledger.Date(y.random.IntN(365)), 1+y.random.IntN(ledger.MaxList)
		lines := must(statementOf(ctx, y.twin.books, m))(y.t)
		y.both("a statement", func(l *ledger.Ledger) (any, error) { return statementOf(ctx, l, m) })
		y.both("a period", func(l *ledger.Ledger) (any, error) { return l.Period(ctx, m, from, from+30) })
		y.both("a list", func(l *ledger.Ledger) (any, error) { return l.List(ctx, m, limit) })
		y.both("a dated balance", func(l *ledger.Ledger) (any, error) { return l.BalanceAt(ctx, m, from) })
		y.both("reconciling", func(l *ledger.Ledger) (any, error) { return l.Reconcile(ctx, m) })
		id := lines[y.random.IntN(len(lines))].ID
		y.both("a lookup", func(l *ledger.Ledger) (any, error) { return l.Lookup(ctx, m, id) })
		if got := must(statementOf(ctx, y.world.nodes[0].books, m))(y.t); !reflect.DeepEqual(got, lines) {
			y.t.Fatalf("a node's own statement of %v differs", m)
		}
	}
}

func TestAYearHasTheSameAnswersAndLevelDiskUse(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	y := &year{t: t, random: rand.New(rand.NewPCG(seed, 0)), world: newWorld(t, 3), twin: newWorld(t, 1)}
	for n := range 8 {
		m := ledger.Merchant{Region: "east", Number: uint32(n)}
		y.accounts = append(y.accounts, m)
		y.both("opening", func(l *ledger.Ledger) (any, error) { return l.Open(t.Context(), m, "EUR") })
	}
	y.world.keep("east/", 30*day)
	var sizes []int
	for today := 1; today <= 365; today++ {
		y.trade()
		y.retire()
		if today%50 == 0 {
			must(y.world.books.Archive(t.Context(), y.accounts[0], 1+y.random.Int64N(900)))(t)
		}
		if today%73 == 0 {
			y.compare()
			y.world.pass()
			sizes = append(sizes, y.world.storedBytes("}/e/", "~e/", "}/left/retired"))
		}
		y.world.advance(day)
		y.twin.advance(day)
	}
	y.compare()
	all := y.twin.storedBytes("}/e/")
	t.Logf("entries and indexes took %v bytes, and end at %d without retention. IDs take %d, and days' sums and marks %d",
		sizes, all, y.world.storedBytes("}/id/", "~id/", "~declined/"), y.world.storedBytes("}/on/", "}/day/"))
	for _, size := range sizes {
		if month := all * 31 / 365; size > month*13/10 || size < month*7/10 {
			t.Errorf("entries and indexes take %d bytes, where a month's entries have about %d", size, month)
		}
	}
}
