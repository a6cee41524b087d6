package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
)

// twin is one range that is called directly, and whose clock the test sets.
type twin struct {
	kv      client.Requester
	support api.LedgerSupport
	books   *Ledger
	// server stands in for the node, if books delegates.
	server Server

	mu     sync.Mutex
	engine *state.Engine
	state  replica.State
	now    time.Time
	// twice has every write arrive again, and answers with what that copy gets.
	twice    bool
	requests atomic.Uint64
	// remembered counts the request IDs that have been stored.
	remembered int
	// posts counts those that callers have sent.
	posts atomic.Int64
	// seeLeg, if it is set, sees each leg of a transaction first.
	seeLeg func(*api.LedgerOp)
}

func newTwin(t testing.TB, support api.LedgerSupport) *twin {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	w := &twin{engine: engine, state: replica.Initial(&ranges.Descriptor{ID: 1}, 0), now: time.Date(2027, 1, 10, 23, 0, 0, 0, time.UTC)}
	w.kv = waiting{client.Through(w.do).(client.Transactor)}
	w.support = support
	w.restart()
	return w
}

// waiting does nothing in the background.
type waiting struct{ client.Transactor }

func (w waiting) Start(ctx context.Context, b client.Batch, done func(client.Result, error)) {
	done(w.Do(ctx, b))
}

const (
	general = api.LedgerSupport_LEDGER_SUPPORT_NONE
	typed   = api.LedgerSupport_LEDGER_SUPPORT_OPS
	whole   = api.LedgerSupport_LEDGER_SUPPORT_CALLS
)

func supporting(support api.LedgerSupport) func() api.LedgerSupport {
	return func() api.LedgerSupport { return support }
}

// restart makes the caller and the node forget what they have learned.
func (w *twin) restart() {
	ledger := func(support api.LedgerSupport) *Ledger {
		l := NewDeterministic(w.kv, func() time.Time { return w.now })
		l.support, l.pause = supporting(support), 0
		return l
	}
	w.books, w.server = ledger(w.support), NewServer(ledger(typed))
}

// do is a node, in the way of ledgerapi.Holder.
func (w *twin) do(ctx context.Context, req *api.Request) (resp *api.Response, err error) {
	op := batch.LedgerOpOf(req.Batch)
	if !account.MayTakeMore(op) {
		return w.store(req)
	}
	if _, err := batch.Check(req); err != nil {
		return nil, err
	}
	w.posts.Add(int64(len(op.GetPosts().GetPosts())))
	var begun *api.Posted
	if req.Id = w.newID(); op.GetPosts() != nil {
		if resp, err = w.store(req); err != nil || resp.Error != nil {
			return resp, err
		} else if begun = resp.Result.Results[0].Posted; begun.Obstacle == api.Obstacle_OBSTACLE_NONE {
			return resp, nil
		}
	}
	result, failure := w.server.Serve(ctx, op, req.Id, begun)
	if w.twice {
		result, failure = w.server.Serve(ctx, op, req.Id, begun)
	}
	if failure != nil {
		return &api.Response{Error: failure}, nil
	}
	return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}}, nil
}

func (w *twin) newID() *api.RequestID {
	return &api.RequestID{UnixMilli: w.now.UnixMilli(), Nonce: fmt.Appendf(nil, "%016d", w.requests.Add(1))}
}

func (w *twin) store(req *api.Request) (*api.Response, error) {
	shape, err := batch.Check(req)
	if err != nil {
		return &api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}}, nil
	}
	for _, part := range batch.TransactionOf(req.Batch).GetParts() {
		if op := batch.LegOf(part); op != nil && w.seeLeg != nil {
			w.seeLeg(op)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := clock.Wall(w.now.UnixNano())
	if !shape.Writes {
		resp, err := w.engine.ReadPaced(&api.Request{Batch: req.Batch}, w.state.Desc, nil, now, nil)
		if err == nil && req.WantRevision {
			resp.Revision = w.state.Revision
		}
		return resp, err
	}
	if batch.LedgerOpOf(req.Batch) != nil {
		req.Id = cmp.Or(req.Id, w.newID())
		trial, err := w.engine.NewEvaluator(&w.state).Evaluate(req, shape, now)
		if err != nil {
			return nil, err
		} else if bytes.Contains(trial.Command.Data, req.Id.Nonce) {
			w.remembered++
		}
		if w.twice {
			if _, err := statetest.Write(w.engine, &w.state, req, now); err != nil {
				return nil, err
			}
		}
	}
	return statetest.Write(w.engine, &w.state, req, now)
}

// rounds matches those of a head that has been archived. They are revisions, which differ.
var rounds = regexp.MustCompile(` [1-9]\d* [1-9]\d*$`)

// The general batch gives no effective dates. latest matches where a head or an entry stores one, and printedDay where an entry prints one.
var latest, printedDay = regexp.MustCompile(`^((?:v2|-?\d+) -?\d+ )\d+`), regexp.MustCompile(`(true|false) \d{4}-\d\d-\d\d\}`)

// dump returns all the keys and values of m, without its count of bytes written if it has had a hold.
// There the general batch counts a post twice if it has to look for expired holds.
func (w *twin) dump(t *testing.T, m Merchant) (lines []string) {
	for _, kv := range w.singly(t, m) {
		if strings.HasSuffix(string(kv.Key), fundsKey) {
			kv.Value = kv.Value[:bytes.LastIndexByte(kv.Value, ' ')]
		}
		if strings.HasSuffix(string(kv.Key), headKey) {
			kv.Value = rounds.ReplaceAll(kv.Value, []byte(" ROUND ROUND"))
		}
		if key := string(kv.Key); strings.Contains(key, account.DaySums) || strings.HasSuffix(key, closedKey) {
			continue
		} else if strings.HasSuffix(key, headKey) || strings.Contains(key, "e/0") {
			kv.Value = latest.ReplaceAll(kv.Value, []byte("${1}LATEST"))
		}
		if key := string(kv.Key); strings.Contains(key, refusalLists) || strings.HasSuffix(key, listedKey) {
			continue // The archiver names these by revisions, which differ.
		}
		lines = append(lines, fmt.Sprintf("%q=%q", kv.Key, kv.Value))
	}
	return lines
}

// singly returns m's keys as they would be if its entries had been archived singly.
func (w *twin) singly(t *testing.T, m Merchant) (kvs []*client.KeyValue) {
	for kv, err := range w.kv.All(t.Context(), client.Prefix(string(m.keys())), client.ScanOptions{}) {
		check(t, err)
		if name := m.keys().nameIn("", kv.Key); strings.HasPrefix(name, archiveBlocks) {
			first, values, err := m.parseBlock(kv)
			check(t, err)
			kvs = append(kvs, m.pageOf(run{first: first}, values).KeyValues...)
		} else if !strings.HasPrefix(name, leftKeys) {
			kvs = append(kvs, kv)
		}
	}
	return kvs
}

// show prints an answer, with all that a caller can test its error for.
func show[T any](answer T, err error) string {
	if errors.Is(err, ErrDeclined) {
		return fmt.Sprint(answer, bitsOf(err)) // Only the first copy of a transfer can tell which leg was short.
	}
	return fmt.Sprint(answer, err, bitsOf(err), isDamage(err))
}

// randomCall returns a call to m, which prints its answer.
func randomCall(r *rand.Rand, m, other Merchant) func(context.Context, *twin) string {
	extremes := []int64{0, 1, -1, math.MaxInt64, math.MinInt64, math.MaxInt64 - 5, math.MinInt64 + 5}
	number := func() int64 {
		if r.IntN(8) == 0 {
			return extremes[r.IntN(len(extremes))]
		}
		return 10 * (r.Int64N(7) - 3)
	}
	posting := func() Posting {
		p := Posting{ID: fmt.Sprint("id", r.IntN(24)), Amount: number(), Data: [][]byte{nil, nil, []byte("a b"), []byte(strings.Repeat("0", 32) + " x")}[r.IntN(4)]}
		if r.IntN(2) == 0 {
			p.Floor = new(number())
		}
		if r.IntN(4) == 0 {
			p.Time = time.UnixMilli([]int64{0, 5, 1_900_000_000_000, account.MaxUnixMilli}[r.IntN(4)])
		}
		return p
	}
	p, more, lasts := posting(), []Posting{posting(), posting(), posting()}, time.Duration(1+r.IntN(3))*time.Hour
	transfer := Transfer{ID: p.ID, Data: p.Data, Legs: []Leg{{Merchant: m, Amount: -10, Floor: p.Floor}, {Merchant: other, Amount: 10}}}
	if amount := more[1].Amount; r.IntN(2) == 0 && amount != math.MinInt64 {
		transfer.Legs = []Leg{{Merchant: other, Amount: -amount}, {Merchant: m, Amount: amount, Floor: p.Floor}}
	}
	kind := r.IntN(60)
	return func(ctx context.Context, w *twin) string {
		switch l := w.books; {
		case kind >= 56:
			return show(l.Transfer(ctx, transfer))
		case kind >= 52:
			held, err := l.Hold(ctx, m, Hold{ID: more[0].ID, Amount: 20, For: lasts})
			return show(held, err) + show(l.Capture(ctx, m, more[0].ID, transfer))
		case kind >= 49:
			return show(l.Capture(ctx, m, more[0].ID, transfer))
		case kind >= 46:
			return show(l.Open(ctx, m, "EUR"))
		case kind < 14:
			return show(l.Post(ctx, m, p))
		case kind < 18 && l.typed():
			return show(l.PostAll(ctx, m, more))
		case kind < 18:
			// PostAll's general batch counts the bytes of repeats too, and marks the day sooner.
			var answers []Answer
			for _, p := range more {
				receipt, err := l.Post(ctx, m, p)
				if !isAnswer(err) {
					return show([]Answer(nil), err)
				}
				answers = append(answers, Answer{receipt, err})
			}
			return show(answers, nil)
		case kind < 24:
			return show(l.Hold(ctx, m, Hold{ID: p.ID, Amount: max(p.Amount, -p.Amount, 1), For: lasts, Floor: p.Floor}))
		case kind < 25:
			return show(0, l.Void(ctx, m, p.ID))
		case kind < 26:
			return show(l.Capture(ctx, m, more[0].ID, transfer))
		case kind < 28:
			return show(l.Transfer(ctx, transfer))
		case kind < 31:
			return show(l.Open(ctx, m, "EUR"))
		case kind < 32:
			return show(l.Close(ctx, m))
		case kind < 33:
			return show(l.Archive(ctx, m, 1))
		case kind < 35:
			w.now = w.now.Add(lasts)
		case kind < 36:
			w.restart()
		case kind < 38:
			return show(l.List(ctx, m, int(lasts.Hours())*2))
		case kind < 40:
			return show(l.Lookup(ctx, m, p.ID))
		case kind < 41:
			return show(l.Account(ctx, m))
		case kind < 42:
			return show(l.Period(ctx, m, DateOf(w.now)-1, DateOf(w.now)-1))
		case kind < 44:
			mark, lines := Bookmark{Last: int64(lasts.Hours()) - 1}, ""
			for e, err := range l.DatedEntriesAfter(ctx, m, &mark, 5) {
				lines += fmt.Sprintln(e, err, mark.fingerprint())
			}
			return fmt.Sprint(lines, mark.fingerprint(), mark.LeaseSequence != 0)
		}
		return show(w.books.Balance(ctx, m))
	}
}

func without(lines, others []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
}

// compareTwins makes the same calls of each twin, on a new account.
func compareTwins(t *testing.T, old, tried *twin, number uint32, seed uint64) {
	r, m, other := rand.New(rand.NewPCG(seed, 0)), Merchant{"east", number}, Merchant{"east", MaxMerchant - number}
	// The general batch stores no annex, and has the data in every region.
	tried.seeLeg = func(op *api.LedgerOp) { op.GetLeg().Annex = nil }
	tried.twice = r.IntN(2) == 0
	const format1 = 6
	kind := r.IntN(8)
	start := [][]client.Op{
		format1: {client.Put(m.keys().of(headKey), []byte("0")), client.Put(m.keys().of(seqKey), []byte("0"))},
		{client.Put(m.keys().of(headKey), []byte("suspended"))},
	}[kind]
	for _, w := range []*twin{old, tried} {
		_, err := w.kv.Do(t.Context(), client.Batch{Then: start})
		_, opening := w.books.Open(t.Context(), other, "EUR")
		check(t, errors.Join(err, opening))
	}
	for step := range 60 {
		call := randomCall(r, m, other)
		want, got := call(t.Context(), old), call(t.Context(), tried)
		if printedDay.ReplaceAllString(want, "$1}") != printedDay.ReplaceAllString(got, "$1}") {
			t.Fatalf("seed %d, call %d: the holder's answer is %q, and that of the general batch is %q", seed, step, got, want)
		}
		for _, w := range []*twin{old, tried} {
			// The two may convert an account, or notice an expiry, at different calls. This has both do it.
			if kind == format1 {
				_, _ = w.books.convert(t.Context(), m)
			}
			_, _ = w.books.releaseUncontested(t.Context(), m)
			check(t, w.books.Wait(t.Context()))
		}
		if want, got := append(old.dump(t, m), old.dump(t, other)...), append(tried.dump(t, m), tried.dump(t, other)...); !slices.Equal(want, got) {
			t.Fatalf("seed %d, call %d: only the holder has stored %v, and only the general batch %v", seed, step, without(got, want), without(want, got))
		}
	}
}

// Until an upgrade is final, posts, holds and transfers are the general batches of release 0.4.
func FuzzTheHolderAnswersAndStoresAsTheGeneralBatchDoes(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	old, tried, number := newTwin(f, general), newTwin(f, typed), uint32(0)
	f.Fuzz(func(t *testing.T, seed uint64) {
		number++
		tried.now, tried.support = old.now, []api.LedgerSupport{typed, whole}[seed%2]
		tried.restart()
		compareTwins(t, old, tried, number, seed)
	})
}

func TestOnlyAPostWhoseRecordCannotAnswerItsRetryStoresARequestID(t *testing.T) {
	w, m := newTwin(t, typed), Merchant{"east", 1}
	w.twice = true
	expect := func(p Posting, want Receipt, wantErr error, remembered int) {
		t.Helper()
		w.remembered = 0
		if got, err := w.books.Post(t.Context(), m, p); got != want || !errors.Is(err, wantErr) || w.remembered != remembered {
			t.Fatalf("post %q got %+v and %v, and stored %d request IDs", p.ID, got, err, w.remembered)
		}
	}
	expect(Posting{ID: "a", Amount: 5}, Receipt{Seq: 1, Balance: 5}, nil, 0)
	expect(Posting{ID: "a", Amount: 5}, Receipt{Seq: 1, Balance: 5, Repeat: true}, nil, 0)
	expect(Posting{ID: "b", Amount: -6, Floor: new(int64(0))}, Receipt{}, ErrDeclined, 0)
	expect(Posting{ID: "c", Amount: 1}, Receipt{Seq: 2, Balance: 6}, nil, 0)
	_, err := w.books.Archive(t.Context(), m, 1)
	check(t, err)
	w.restart()
	// The first request is turned away, and the record that the second makes may leave the group.
	expect(Posting{ID: "d", Amount: 1}, Receipt{Seq: 3, Balance: 7}, nil, 2)
}
