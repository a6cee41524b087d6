package txn_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/testkit/books"
)

var walks = flag.Uint64("walks", 400, "how many random histories the model tries for each kind of fault")

// TestModel runs the real rules and drivers over ranges in memory. Steps arrive in any order, more
// than once or never, and any holder may start another driver at any moment. The simulation
// covers the log and the leases, but cannot lose a range's data or wait ten minutes.
func TestModel(t *testing.T) {
	for _, fault := range []modelFault{messagesOnly, ageing, recovery} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			done := 0
			for seed := range *walks {
				m := newModel(seed, fault)
				if err := m.walk(); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				done += m.books.Count(books.Transfer, books.Done)
			}
			if t.Logf("%d transfers were acknowledged", done); done == 0 {
				t.Error("the model tests nothing")
			}
		})
	}
}

type modelFault string

const (
	messagesOnly modelFault = "messages"
	// ageing makes every ID too old for some holders, and young again for their successors.
	ageing modelFault = "ageing"
	// recovery rebuilds the first range from an earlier copy, which may have an entry that never committed.
	// The clock that dates its epoch may be an hour wrong either way.
	recovery modelFault = "recovery"
)

const modelUnixMilli = 1_800_000_000_000

// modelRange has one key group, and implements txn.Data for the step that it is taking.
type modelRange struct {
	keys   map[string]batch.Record
	memory map[txn.ID]txn.Memory
	parts  map[txn.ID][]byte
	holder txn.Holder
	// late means that every ID is too old for the holder, and forgotten that it is for every later one too.
	late, forgotten bool
	// mark is the time before which the range has lost its request IDs.
	mark     int64
	stepping txn.ID
}

func (r *modelRange) clone() *modelRange {
	c := *r
	c.keys, c.memory, c.parts = maps.Clone(r.keys), maps.Clone(r.memory), maps.Clone(r.parts)
	return &c
}

func (r *modelRange) Get(key []byte) (batch.Record, error) { return r.keys[string(key)], nil }

func (r *modelRange) Scan(keys.Span, bool, func([]byte, batch.Record) bool) error {
	panic("the workload has no scans")
}

func (r *modelRange) Recall() (txn.Memory, error) {
	memory := r.memory[r.stepping]
	memory.TooOld, memory.PresentUnixMilli = r.late || r.forgotten || r.stepping.UnixMilli() < r.mark, max(modelUnixMilli, r.mark)
	return memory, nil
}

func (r *modelRange) evaluate(b *api.Batch) (*api.Response, *batch.Evaluator) {
	resp, e := new(api.Response), &batch.Evaluator{UnixMilli: r.holder.Now}
	check(e.Run(b, r, keys.Span{}, 1, resp))
	return resp, e
}

func (r *modelRange) Try(b *api.Batch) (*api.Response, int, error) {
	resp, _ := r.evaluate(b)
	return resp, 0, nil
}

func (r *modelRange) Run(b *api.Batch) (*api.Response, error) {
	resp, e := r.evaluate(b)
	for key, record := range e.Writes() {
		r.keys[string(key)] = record
	}
	return resp, nil
}

// records decodes the parts afresh, as a new holder would.
func (r *modelRange) records() (all []*txn.Record, table *txn.Table) {
	table = new(txn.Table)
	for _, data := range slices.SortedFunc(maps.Values(r.parts), bytes.Compare) {
		record, err := txn.DecodeRecord(data)
		check(err)
		table.Put(record)
		all = append(all, record)
	}
	return all, table
}

// step returns nil if the step must wait.
func (r *modelRange) step(req *api.Request) *api.Response {
	step := batch.StepOf(req.Batch)
	r.stepping, r.holder.Time = txn.IDOf(req.Id), max(r.holder.Time, clock.Timestamp(step.CommitTime))+1
	_, table := r.records()
	d, err := table.Decide(r.stepping, step, r.holder, r)
	if check(err); d.Vote == nil {
		return nil
	}
	for _, record := range d.Drop {
		delete(r.parts, record.ID)
	}
	if d.Save != nil {
		r.parts[r.stepping] = d.Save.Encode()
	}
	if d.Remember {
		r.memory[r.stepping] = txn.Memory{Found: true, Digest: step.Digest, Vote: d.Vote}
	}
	return &api.Response{Vote: d.Vote, RecoveryEpoch: uint64(r.holder.Epoch)}
}

type message struct {
	req *api.Request
	// done is nil for a copy, whose answer nobody hears. resp is set on the way back.
	done func(*api.Response)
	resp *api.Response
}

type model struct {
	random   *rand.Rand
	fault    modelFault
	books    *books.Books
	ranges   []*modelRange
	survivor *modelRange
	rebuilt  bool
	drivers  []*transact.Driver
	// attempts has, for each call so far, a function that sends it to a new driver.
	attempts []func()
	inFlight []message
	now      time.Duration
	// contradiction is set once two attempts of one call have had answers that cannot both be true.
	contradiction error
}

func newModel(seed uint64, fault modelFault) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), fault: fault, books: books.New([]string{"0}", "1}", "2}"})}
	for range 3 {
		r := &modelRange{keys: map[string]batch.Record{}, memory: map[txn.ID]txn.Memory{}, parts: map[txn.ID][]byte{}}
		r.holder.Time = clock.Timestamp(m.random.IntN(100))
		m.ranges = append(m.ranges, r)
	}
	m.survivor = m.ranges[0].clone()
	return m
}

func (m *model) newDriver() *transact.Driver {
	d := transact.New(transact.Config{
		Send: func(req *api.Request, done func(*api.Response)) {
			m.inFlight = append(m.inFlight, message{req: req, done: done})
		},
		Now: func() clock.Wall { return clock.Wall(modelUnixMilli * time.Millisecond) }, Logger: slog.New(slog.DiscardHandler),
	})
	if m.random.IntN(3) > 0 {
		d.LearnEpoch(ranges.EpochSpan{Space: api.Space_SPACE_USER, Span: m.books.Span(0), Epoch: m.ranges[0].holder.Epoch})
	}
	m.drivers = append(m.drivers, d)
	return d
}

func (m *model) call() {
	op := m.books.Draw(m.random)
	for op.Kind != books.Transfer && op.Kind != books.Audit {
		op = m.books.Draw(m.random)
	}
	m.books.Begin(op, m.now)
	id := &api.RequestID{UnixMilli: modelUnixMilli, Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(op.Number))}
	attempt := func() {
		m.newDriver().Run(&api.Request{Id: id, Batch: m.books.Batch(op)}, func(resp *api.Response) { m.answer(op, resp) })
	}
	m.attempts = append(m.attempts, attempt)
	attempt()
}

// answer gives the judge a call's first definite answer. Every later one must agree on whether a transfer committed.
func (m *model) answer(op *books.Op, resp *api.Response) {
	if op.Outcome == books.Unknown {
		m.books.End(op, resp, m.now)
		return
	}
	repeat := *op
	repeat.Outcome, repeat.Legs = books.Unknown, slices.Clone(op.Legs)
	m.books.End(&repeat, resp, m.now)
	if op.Kind == books.Transfer && repeat.Outcome != books.Unknown && (repeat.Outcome == books.Done) != (op.Outcome == books.Done) {
		m.contradiction = fmt.Errorf("two attempts of one transfer were told different things: %+v, and then %+v", *op, repeat)
	}
}

func (m *model) rangeOf(req *api.Request) *modelRange {
	return m.ranges[batch.StepOf(req.Batch).Group[0]-'0']
}

// deliver moves one message on. Unless the network is reliable, it may be lost or copied instead.
func (m *model) deliver(reliable bool) {
	// The latest are the likeliest, so that a few are held up for very long.
	i := len(m.inFlight) - 1 - min(int(m.random.ExpFloat64()*3), len(m.inFlight)-1)
	if reliable {
		i = 0
	}
	msg, luck := m.inFlight[i], m.random.IntN(20)
	m.inFlight = slices.Delete(m.inFlight, i, i+1)
	if !reliable && luck < 3 {
		m.inFlight = slices.Insert(m.inFlight, m.random.IntN(len(m.inFlight)+1), message{req: msg.req})
	}
	switch {
	case !reliable && (luck == 0 || luck == 3) && msg.done != nil:
		// The sender gives up. In the first case a copy still arrives, and in the second none does.
		msg.done(&api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN}})
	case msg.resp != nil:
		msg.done(msg.resp)
	default:
		if msg.resp = m.rangeOf(msg.req).step(msg.req); msg.done != nil {
			m.inFlight = append(m.inFlight, msg)
		}
	}
}

func (m *model) adopt(r *modelRange) {
	records, _ := r.records()
	for _, record := range records {
		m.newDriver().Finish(record, true)
	}
}

func (m *model) flush() {
	for _, d := range m.drivers {
		d.Flush()
	}
}

func (m *model) strike(r *modelRange) {
	switch {
	case m.fault == ageing && m.random.IntN(5) == 0:
		clear(r.memory)
		r.forgotten = true
	case m.fault == ageing:
		r.late = !r.late
	case m.fault != recovery || m.rebuilt:
	case m.random.IntN(3) == 0:
		m.survivor.holder.Epoch = ranges.RecoveryEpoch(modelUnixMilli*1000 + (m.random.Int64N(3)-1)*time.Hour.Microseconds())
		m.ranges[0], m.rebuilt = m.survivor, true
	default:
		m.survivor = m.ranges[0].clone()
		for _, i := range m.random.Perm(len(m.inFlight)) {
			if req := m.inFlight[i].req; m.rangeOf(req) == m.ranges[0] {
				if step := batch.StepOf(req.Batch); m.random.IntN(2) == 0 {
					req = txn.Request(txn.IDOf(req.Id), &api.Step{Verb: api.Verb_VERB_INQUIRE, Group: step.Group, Digest: step.Digest})
				}
				m.survivor.step(req) // No other replica ever has this entry.
				break
			}
		}
	}
}

func (m *model) walk() error {
	calls, adoptions := 1+m.random.IntN(8), m.random.IntN(6)
	for range 150 {
		m.now++
		switch n, r := m.random.IntN(100), m.ranges[m.random.IntN(len(m.ranges))]; {
		case (n < 6 || m.now == 1) && calls > 0:
			calls--
			m.call()
		case n < 14:
			m.strike(r)
		case n < 14+adoptions:
			m.adopt(r)
		case n < 24:
			m.flush()
		case n < 27:
			m.attempts[m.random.IntN(len(m.attempts))]()
		case len(m.inFlight) > 0:
			m.deliver(false)
		}
	}
	if err := m.settle(); err != nil {
		return err
	}
	if m.contradiction != nil {
		return m.contradiction
	}
	stored := make([][]*api.KeyValue, len(m.ranges))
	for i, r := range m.ranges {
		for _, key := range slices.Sorted(maps.Keys(r.keys)) {
			stored[i] = append(stored[i], &api.KeyValue{Key: []byte(key), Value: r.keys[key].Value, Version: r.keys[key].Version})
		}
	}
	if m.rebuilt {
		return m.books.JudgeAfter(books.Loss{Since: m.now + 1, Rebuilt: []int{0}}, stored)
	}
	return m.books.Judge(stored)
}

// settle has the holders finish every transaction by themselves.
func (m *model) settle() error {
	for range 20 {
		for i := 0; i < 300 && len(m.inFlight) > 0; i++ {
			m.now++
			m.deliver(true)
		}
		m.flush()
		for _, r := range m.ranges {
			m.adopt(r)
		}
		if len(m.inFlight) == 0 {
			return nil
		}
	}
	return fmt.Errorf("some part stays in doubt for ever, with %d steps in flight", len(m.inFlight))
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	m := newModel(1, messagesOnly)
	m.call()
	for len(m.inFlight) > 0 {
		m.deliver(true)
		for _, r := range m.ranges {
			for _, data := range r.parts {
				f.Add(data)
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := txn.DecodeRecord(data)
		if err != nil {
			return
		}
		if again, err := txn.DecodeRecord(record.Encode()); err != nil || !bytes.Equal(again.Encode(), record.Encode()) {
			t.Errorf("%+v came back as %+v: %v", record, again, err)
		}
	})
}
