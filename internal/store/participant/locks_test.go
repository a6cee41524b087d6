package participant

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

const (
	nowUnixMilli = 1_800_000_000_000
	getBalance   = `then_ops{get{key:"a}n"}}`
)

func now() clock.Wall { return clock.Wall(nowUnixMilli * time.Millisecond) }

// holder is one range's leaseholder, whose log applies only when a test says so.
type holder struct {
	*testing.T
	set       Set
	engine    *state.Engine
	locks     *Locks
	evaluator *state.Evaluator
	logged    []state.Evaluation
	// resumed has the requests whose waits have ended well, and finished the transactions given to a driver.
	resumed  []*api.Request
	refused  int
	finished []txn.ID
}

func newHolder(t *testing.T) *holder {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = engine.Close() })
	h := &holder{T: t, engine: engine}
	h.set.Finish = func(r *txn.Record, _ bool) { h.finished = append(h.finished, r.ID) }
	h.acquire(false)
	return h
}

// acquire starts a new lease, which inherits the entries that have not applied.
func (h *holder) acquire(mayHaveRecords bool) {
	st := replica.State{Desc: &ranges.Descriptor{ID: 1}}
	if h.locks != nil {
		st.Parts = h.locks.table.Len()
	}
	h.locks.Close()
	h.locks, h.evaluator = h.set.NewLocks(mayHaveRecords, now), h.engine.NewEvaluator(&st)
	for _, out := range h.logged {
		h.evaluator.Inherit([]state.Effects{out.Command.Data})
	}
}

func (h *holder) request(text string) *api.Request {
	req := &api.Request{Batch: new(api.Batch), Id: id(-100 - len(h.logged)).Proto()}
	if err := prototext.Unmarshal([]byte(text), req.Batch); err != nil {
		h.Fatal(err)
	}
	return req
}

// id names a transaction by when it began, in milliseconds from now.
func id(began int) txn.ID { return txn.IDOf(&api.RequestID{UnixMilli: nowUnixMilli + int64(began)}) }

func (h *holder) prepare(began int, commuting bool, delta int) *api.Request {
	part := &api.Part{Commuting: commuting, Batch: h.request(fmt.Sprintf(`then_ops{add{key:"a}n" delta:%d min:-10}}`, delta)).Batch}
	group := []byte("a}")
	return txn.Request(id(began), &api.Step{Verb: api.Verb_VERB_PREPARE, Group: group, Groups: [][]byte{group}, Part: part, BeganUnixMilli: id(began).UnixMilli()})
}

func commit(began int) *api.Request {
	return txn.Request(id(began), &api.Step{Verb: api.Verb_VERB_COMMIT, Group: []byte("a}")})
}

// try reports whether req has run, and otherwise queues it. meanwhile happens in the middle of a read.
func (h *holder) try(req *api.Request, meanwhile func()) bool {
	h.Helper()
	shape, err := batch.Check(req)
	if err == nil && shape.Writes {
		var out state.Evaluation
		if out, err = h.locks.Evaluate(h.evaluator, req, shape, now()); err == nil {
			h.logged = append(h.logged, out)
		}
	} else if err == nil {
		_, err = h.locks.Read(req, shape, func() (*api.Response, error) {
			meanwhile()
			return new(api.Response), nil
		})
	}
	conflict, waits := errors.AsType[*Conflict](err)
	if waits {
		conflict.Wait(func(err error) {
			if err != nil {
				h.refused++
			} else {
				h.resumed = append(h.resumed, req)
			}
		})
	} else if err != nil {
		h.Fatal(err)
	}
	return !waits
}

func (h *holder) runs(req *api.Request) {
	h.Helper()
	if !h.try(req, func() {}) {
		h.Fatalf("this had to wait: %v", req)
	}
}

func (h *holder) waits(req *api.Request) *api.Request {
	h.Helper()
	if h.try(req, func() {}) {
		h.Fatalf("this did not wait: %v", req)
	}
	return req
}

func (h *holder) expectResumed(want ...*api.Request) {
	h.Helper()
	if !slices.Equal(h.resumed, want) {
		h.Fatalf("these were resumed: %v, want %v", h.resumed, want)
	}
	h.resumed = nil
}

func (h *holder) apply() {
	for _, out := range h.logged {
		w := h.engine.NewWriter()
		if w.Store(out.Command.Data); w.Commit() != nil {
			h.Fatal("the commit failed")
		}
		h.locks.Stored(out.Number)
	}
	h.logged = nil
}

func TestAWriteWaitsUntilAResolutionIsEvaluatedAndAReadUntilItHasApplied(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepare(-1, true, 5))
	h.runs(h.request(`overtake:true ` + getBalance))
	h.runs(h.request(`then_ops{scan{start:"b"}}`))
	read, scan := h.waits(h.request(getBalance)), h.waits(h.request(`then_ops{scan{start:"a}m"}}`))
	write, many := h.waits(h.request(`then_ops{delete_range{end:"z"}}`)), h.waits(h.request(`then_ops{put_many{pairs{key:"a"} pairs{key:"a}x"}}}`))
	h.runs(commit(-1))
	h.expectResumed(write, many)
	h.apply()
	h.expectResumed(read, scan)
}

func TestAReadRunsAgainIfAPartCameOrWentMeanwhile(t *testing.T) {
	h := newHolder(t)
	read, cameAndWent := h.request(getBalance), func(began int) func() {
		return func() {
			h.runs(h.prepare(began, false, 5))
			h.runs(commit(began))
			h.apply()
		}
	}
	// The second time the read has a place in the queue, which an older transaction passes.
	for began := -2; began < 0; began++ {
		if h.try(read, cameAndWent(began)) {
			t.Fatal("the read was answered")
		}
		h.expectResumed(read)
	}
	h.runs(read)
	if h.try(read, func() { h.runs(h.prepare(1, true, 5)) }) {
		t.Fatal("the read was answered beside an open part")
	}
}

func TestAStreamOfCommutingPartsCannotKeepAWaiterOut(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepare(-1, true, 5))
	read := h.waits(h.request(getBalance))
	second, third := h.waits(h.prepare(1, true, 5)), h.waits(h.prepare(2, true, 5))
	h.runs(commit(-1))
	h.apply()
	h.expectResumed(read)
	h.runs(read)
	h.expectResumed(second, third)
	h.runs(third)
	h.runs(second)
}

func TestAnOvertakingWriteCannotTakeReservedMoney(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepare(-1, true, -6))
	h.runs(h.request(`overtake:true then_ops{add{key:"a}n" delta:-4}}`))
	h.waits(h.request(`overtake:true then_ops{add{key:"a}n" delta:-1}}`))
	h.waits(h.request(`overtake:true then_ops{put{key:"a}n" value:"text"}}`))
}

func TestOnlyAnOlderPrepareWoundsAndTheOldestGoesFirst(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepare(2, false, 1))
	h.runs(h.prepare(2, false, 1))
	if h.waits(h.prepare(3, false, 1)); len(h.finished) > 0 {
		t.Fatal("a younger transaction wounded an older one")
	}
	older := h.waits(h.prepare(1, false, 1))
	if !slices.Equal(h.finished, []txn.ID{id(2)}) {
		t.Fatalf("these were wounded: %v", h.finished)
	}
	h.runs(commit(2))
	h.expectResumed(older)
}

func TestANewHolderTakesOverStoredAndInheritedParts(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepare(-3, true, 1))
	h.runs(h.prepare(-2, true, 1))
	h.apply()
	h.runs(commit(-3))
	h.runs(h.prepare(-1, true, -10))
	h.acquire(true)
	other := h.waits(h.request(`then_ops{get{key:"b"}}`))
	h.runs(FirstStep())
	h.expectResumed(other)
	h.runs(other)
	h.waits(h.prepare(1, true, -2))
	h.set.Tend(1)
	if got := h.set.Census(); len(h.finished) != 2 || got != (Census{Open: 2, Overdue: 2, Committed: 1, Waiting: 1}) {
		t.Fatalf("%d transactions were given to a driver, and the census is %+v", len(h.finished), got)
	}
	if h.set.Tend(clock.Mono(1).Add(maxWait)); h.refused != 1 {
		t.Fatalf("%d requests were refused after the longest wait", h.refused)
	}
	if h.set.Tend(clock.Mono(1).Add(committedPatience)); !slices.Contains(h.finished, id(-3)) {
		t.Fatal("the committed part is never forgotten")
	}
}

// The original cluster may have acknowledged the part's transaction, so even a request
// that asks to overtake must see it, and so must a feed's first mark.
func TestNothingOvertakesARestoredPart(t *testing.T) {
	for name, failsOver := range map[string]bool{"the first holder": false, "a later holder": true} {
		t.Run(name, func(t *testing.T) {
			original := newHolder(t)
			original.runs(original.prepare(1, true, 5))
			record := original.locks.table.Find([]byte("a}"), id(1))

			h := newHolder(t)
			h.evaluator = h.engine.NewEvaluator(&replica.State{Desc: &ranges.Descriptor{ID: 1}, Importing: true})
			part := &api.Import{Part: &api.PartRecord{Group: record.Group, Record: record.Encode()}}
			h.runs(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Import{Import: part}}}}})
			h.apply()
			if failsOver {
				h.acquire(true)
			}
			write := h.waits(h.request(`overtake:true then_ops{add{key:"a}n" delta:1}}`))
			read := h.waits(h.request(`overtake:true ` + getBalance))
			if closed := h.locks.Closable(record.Time - 1); closed != 0 {
				t.Errorf("a feed could get a mark at %d, without the part", closed)
			}
			h.runs(commit(1))
			h.expectResumed(write)
			h.apply()
			h.expectResumed(read)
		})
	}
}

// A fee account's purge is such a write, and the stuck part is a leg whose payer's range is down.
func TestARequestThatWaitsForAStuckPartHoldsNoTransactionBack(t *testing.T) {
	for _, waiter := range []string{`overtake:true then_ops{add{key:"a}n" delta:-6}}`, getBalance} {
		h, began := newHolder(t), clock.Mono(time.Hour)
		h.runs(h.prepare(-1, true, -5))
		h.set.Tend(began)
		h.set.Tend(began.Add(maxWait - TendEvery))
		first := h.waits(h.request(waiter))
		held := h.waits(h.prepare(1, true, 1))
		h.set.Tend(began.Add(maxWait))
		h.expectResumed(held)
		h.runs(held)
		h.runs(h.prepare(2, true, 1))

		// Once that part has ended, new ones cannot keep the request out.
		h.runs(commit(-1))
		h.set.Tend(began.Add(maxWait + TendEvery))
		if !slices.Contains(h.resumed, first) {
			h.waits(h.prepare(3, true, 1))
		}
	}
}
