package txn_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/gateway/transact"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// TestModelOfLegs is TestModel for the ledger's transfers and captures, among three accounts that start in one range, which then splits.
// Each driver has its own idea of the ranges, by which it forgets legs in passing.
// The accounts' clocks differ, and the second's is past midnight.
func TestModelOfLegs(t *testing.T) {
	t.Parallel()
	voted := 0
	for seed := range *walks / 4 {
		m := newLegsModel(seed)
		if err := m.walk(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		voted += m.voted
	}
	if t.Logf("%d legs were committed", voted); voted == 0 {
		t.Error("the model tests too little")
	}
}

// Each account starts with funds, of which some are held. Every debit has a floor of 0.
const funds, held = 10, 4

const dayMillis = 24 * 60 * 60 * 1000

var accountGroups = []string{"e/{00000000}", "e/{00000001}", "e/{00000002}"}

type legsModel struct {
	random *rand.Rand
	// All the ranges share these, and splits has the positions of the accounts that start one.
	keys   map[string]batch.Record
	memory map[string]txn.Memory
	parts  map[string][]byte
	splits []int
	clocks map[string]clock.Timestamp
	// unixMilli is the time of the step that is being taken.
	unixMilli int64
	books     *account.Books
	// stepping is the group and the ID of the step that is being taken, and span has the keys of its range.
	stepping string
	span     keys.Span

	drivers  []*transact.Driver
	calls    []*legsCall
	inFlight []message
	wrong    error
	// calm means that the faults have ended, and so have the wounds.
	calm bool

	// histories has what each transaction's parts have logged.
	histories map[txn.ID]*partsHistory

	// recovers means that the first range may be rebuilt from survivor. It then has an epoch, and may have lost legs.
	recovers bool
	survivor *legsModel
	// deciding means that the survivor's last entry has the only vote that its transaction lacked.
	deciding bool
	epoch    ranges.RecoveryEpoch

	voted int
}

type partsHistory struct {
	// These are the latest of any part.
	voted, resolved clock.Timestamp
	day             int64
	committed       *txn.Record
}

// legsCall is one request, with what its attempts have been told.
type legsCall struct {
	req *api.Request
	// id is the transfer's, which other calls may have too. name is in the data of only this call's legs.
	id, name string
	amounts  map[string]int64
	payer    string
	// claim is the key of its reference, if it has one.
	claim   string
	results *api.TransactionResult
	denied  bool
}

func newLegsModel(seed uint64) *legsModel {
	m := &legsModel{random: rand.New(rand.NewPCG(seed, 1)), keys: map[string]batch.Record{}, memory: map[string]txn.Memory{}, parts: map[string][]byte{}}
	m.clocks, m.histories, m.unixMilli = map[string]clock.Timestamp{}, map[txn.ID]*partsHistory{}, modelUnixMilli
	expires := modelUnixMilli + 2*dayMillis
	for _, group := range accountGroups {
		for name, value := range map[string]string{
			account.HeadKey: fmt.Sprintf("%d 0 0 %d 0 0", funds, int64(account.HoldingMark)), account.FundsKey: fmt.Sprintf("%d %d 1 0", funds-held, held),
			account.CurrencyKey: "EUR", account.OpenHolds + "h": fmt.Sprint(held, expires), fmt.Sprint(account.DueHolds, expires, "h"): fmt.Sprint(held),
		} {
			m.keys[keyOf(group, name)] = batch.Record{Value: []byte(value), Version: 1}
		}
	}
	return m
}

func keyOf(group, name string) string { return strings.TrimSuffix(group, "}") + name }

func (m *legsModel) fail(format string, args ...any) {
	m.wrong = errors.Join(m.wrong, fmt.Errorf(format, args...))
}

func (m *legsModel) Get(key []byte) (batch.Record, error) {
	if !m.span.Contains(key) {
		m.fail("a holder used %q, which is in another range", key)
	}
	return m.keys[string(key)], nil
}

// Scan is asked only for holds that have expired, and none has.
func (*legsModel) Scan(keys.Span, bool, func([]byte, batch.Record) bool) error { return nil }

func (m *legsModel) Recall() (txn.Memory, error) { return m.memory[m.stepping], nil }

func (m *legsModel) evaluate(b *api.Batch, stage batch.Stage) (*api.Response, *batch.Evaluator) {
	resp, e := new(api.Response), &batch.Evaluator{UnixMilli: m.unixMilli, Stage: stage, Books: m.books}
	check(e.Run(b, m, m.span, 1, resp))
	return resp, e
}

func (m *legsModel) Try(b *api.Batch) (*api.Response, int, error) {
	resp, _ := m.evaluate(b, batch.Voting)
	return resp, 0, nil
}

func (m *legsModel) Run(b *api.Batch) (*api.Response, error) {
	resp, e := m.evaluate(b, batch.Committing)
	if resp.Error != nil {
		m.fail("a leg that was accepted could not be posted: %v", resp.Error)
	}
	m.store(e)
	return resp, nil
}

func (m *legsModel) store(e *batch.Evaluator) {
	for key, record := range e.Writes() {
		if m.keys[string(key)] = record; strings.HasSuffix(string(key), account.FundsKey) && record.Value[0] == '-' {
			m.fail("%q is below its floor: %s", key, record.Value)
		}
	}
}

// enter goes to the range of a group, and returns its records as a new holder would load them.
func (m *legsModel) enter(group []byte) (all []*txn.Record, table *txn.Table) {
	m.span, table = keys.Span{}, new(txn.Table)
	for _, at := range m.splits {
		if start := []byte(accountGroups[at]); bytes.Compare(start, group) <= 0 {
			m.span.Start = start
		} else if m.span.End == nil {
			m.span.End = start
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.parts)) {
		record, err := txn.DecodeRecord(m.parts[name])
		if check(err); m.span.Contains(record.Group) {
			table.Put(record)
			all = append(all, record)
		}
	}
	return all, table
}

// step returns nil if the step must wait.
func (m *legsModel) step(req *api.Request) *api.Response {
	_, err := batch.Check(req)
	check(err)
	step, id := batch.StepOf(req.Batch), txn.IDOf(req.Id)
	if step.UnlessDriven {
		if driven := m.drivers[m.random.IntN(len(m.drivers))].Driven(req); driven != nil {
			return driven
		}
	}
	group := string(step.Group)
	now := max(m.clocks[group], clock.Timestamp(max(step.CommitTime, req.After))) + 1 + clock.Timestamp(m.random.IntN(9))
	if m.stepping, m.clocks[group], m.unixMilli = group+id.String(), now, modelUnixMilli; group == accountGroups[1] {
		m.unixMilli += dayMillis
	}
	_, table := m.enter(step.Group)
	d, err := table.Decide(id, step, txn.Holder{Time: now, Now: m.unixMilli, Epoch: m.epochOf(step.Group)}, m)
	if check(err); d.Vote == nil {
		return nil
	}
	if d.Save != nil {
		m.save(d.Save, now)
	}
	for _, r := range d.Drop {
		m.drop(r, now)
	}
	if d.Remember {
		m.memory[m.stepping] = txn.Memory{Found: true, Digest: step.Digest, Vote: d.Vote}
	}
	return &api.Response{Vote: d.Vote, Timestamp: int64(now), RecoveryEpoch: uint64(m.epochOf(step.Group))}
}

func (m *legsModel) save(r *txn.Record, now clock.Timestamp) {
	h := m.histories[r.ID]
	if h == nil {
		h = new(partsHistory)
		m.histories[r.ID] = h
	}
	if _, voted := m.parts[m.stepping]; !voted {
		if h.voted = max(h.voted, now); account.IsGroup(r.Group) {
			h.day = max(h.day, m.unixMilli/dayMillis)
		}
	}
	if m.parts[m.stepping] = r.Encode(); r.Open() {
		return
	}
	if m.voted++; m.epochOf(r.Group) != 0 {
		return
	} else if m.epoch != 0 {
		// A vote may have been lost or brought back, so only the other ranges' commits can be compared.
		if h.committed = cmp.Or(h.committed, r); m.epochOf(h.committed.Group) != 0 {
			h.committed = r
		}
		h.voted, h.day = h.committed.Time, h.committed.Day
	}
	if h.resolved, h.committed = max(h.resolved, now), cmp.Or(h.committed, r); r.Time != h.voted || r.Time != h.committed.Time || r.Day != h.day {
		m.fail("a leg has committed at %d on day %d, and the first at %d. The latest vote was at %d, and for day %d", r.Time, r.Day, h.committed.Time, h.voted, h.day)
	}
}

func (m *legsModel) drop(r *txn.Record, now clock.Timestamp) {
	if delete(m.parts, string(r.Group)+r.ID.String()); r.Open() || m.histories[r.ID] == nil {
		return
	}
	if resolved := m.histories[r.ID].resolved; now <= resolved && m.epoch == 0 {
		m.fail("a part was forgotten at %d, and another committed at %d", now, resolved)
	}
	for name, data := range m.parts {
		if other, _ := txn.DecodeRecord(data); other.Open() && other.ID == r.ID && m.epochOf(other.Group) == 0 && m.epochOf(r.Group) == 0 {
			m.fail("a part was forgotten while %s is open", name)
		}
	}
}

// post takes some money out of an account, if it can do so beside the open legs.
func (m *legsModel) post(group string) {
	_, table := m.enter([]byte(group))
	post := &api.Post{Id: fmt.Append(nil, "id", m.random.IntN(12)), Amount: -m.random.Int64N(3), Floor: new(int64(0))}
	_, e := m.evaluate(batch.Calling(&api.LedgerOp{Account: []byte(group), Call: &api.LedgerOp_Posts{Posts: &api.Posts{Posts: []*api.Post{post}}}}), batch.Plain)
	if may, _ := table.MayOvertake([]byte(group), m, e.Writes()); may {
		m.store(e)
	}
}

func (m *legsModel) newDriver() *transact.Driver {
	oneRange := m.random.IntN(3) > 0
	d := transact.New(transact.Config{
		Send: func(req *api.Request, done func(*api.Response)) {
			m.inFlight = append(m.inFlight, message{req: req, done: done})
		},
		RangeOf: func(group []byte) []byte {
			if oneRange {
				return nil
			}
			return group
		},
		Now: func() clock.Wall { return clock.Wall(modelUnixMilli * time.Millisecond) }, Logger: slog.New(slog.DiscardHandler),
	})
	if m.epoch != 0 && m.random.IntN(3) > 0 {
		d.LearnEpoch(ranges.EpochSpan{Space: api.Space_SPACE_USER, Span: rebuiltSpan, Epoch: m.epoch})
	}
	m.drivers = append(m.drivers, d)
	return d
}

func (m *legsModel) call() {
	c := &legsCall{id: fmt.Sprint("id", m.random.IntN(12)), name: fmt.Sprintf("%032x ", len(m.calls)), amounts: map[string]int64{}}
	order, amount, t := m.random.Perm(3)[:2+m.random.IntN(2)], 1+m.random.Int64N(3), new(api.Transaction)
	for i, at := range order {
		group, leg := accountGroups[at], &api.LegOp{Post: &api.Post{Id: []byte(c.id), Amount: amount, Data: []byte(c.name)}, Currency: "EUR"}
		if i == 0 {
			if leg.Post.Amount, leg.Post.Floor = -amount*int64(len(order)-1), new(int64(0)); m.random.IntN(3) == 0 {
				leg.Hold, c.payer = []byte("h"), group
			}
		}
		c.amounts[group] = leg.Post.Amount
		t.Parts = append(t.Parts, &api.Part{Commuting: true, Batch: batch.Calling(&api.LedgerOp{Account: []byte(group), Call: &api.LedgerOp_Leg{Leg: leg}})})
	}
	m.random.Shuffle(len(order), func(i, j int) { t.Parts[i], t.Parts[j] = t.Parts[j], t.Parts[i] })
	if m.random.IntN(4) == 0 {
		c.claim = account.RefKey(c.name)
		put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(c.claim), Value: []byte(c.name)}}}
		t.Parts = append(t.Parts, &api.Part{Batch: &api.Batch{ThenOps: []*api.Op{put}}})
	}
	c.req = &api.Request{
		Id:    &api.RequestID{UnixMilli: modelUnixMilli, Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(len(m.calls)))},
		Batch: &api.Batch{ThenOps: []*api.Op{{Op: &api.Op_Transaction{Transaction: t}}}},
	}
	m.calls = append(m.calls, c)
	m.attempt(c)
}

// attempt sends a call to a new driver, or to one that may have parts to forget.
func (m *legsModel) attempt(c *legsCall) {
	if len(m.drivers) == 0 || m.random.IntN(2) == 0 {
		m.newDriver()
	}
	m.drivers[m.random.IntN(len(m.drivers))].Run(c.req, func(resp *api.Response) {
		switch code := resp.Error.GetCode(); {
		case resp.Result.GetSucceeded():
			c.results = resp.Result.Results[0].Transaction
		case resp.Error == nil, code == api.Code_CODE_ABORTED:
			c.denied = true
		case code == api.Code_CODE_ID_TOO_OLD && m.epoch != 0:
		case code != api.Code_CODE_OUTCOME_UNKNOWN && code != api.Code_CODE_UNAVAILABLE:
			m.fail("call %s got %v", c.name, resp.Error)
		}
	})
}

// deliver is as in the other model.
func (m *legsModel) deliver(reliable bool) {
	i := len(m.inFlight) - 1 - min(int(m.random.ExpFloat64()*3), len(m.inFlight)-1)
	if reliable {
		i = 0
	}
	msg, luck := m.inFlight[i], m.random.IntN(25)
	m.inFlight = slices.Delete(m.inFlight, i, i+1)
	if !reliable && luck < 3 {
		m.inFlight = slices.Insert(m.inFlight, m.random.IntN(len(m.inFlight)+1), message{req: msg.req})
	}
	switch {
	case !reliable && (luck == 0 || luck == 3) && msg.done != nil:
		msg.done(&api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN}})
	case msg.resp != nil:
		msg.done(msg.resp)
	case !reliable && m.mayCutOff(msg):
	default:
		if msg.resp = m.step(msg.req); msg.done != nil {
			m.inFlight = append(m.inFlight, msg)
		}
	}
}

func (m *legsModel) adopt(group string) {
	records, _ := m.enter([]byte(group))
	for _, record := range records {
		m.newDriver().Finish(record, m.random.IntN(4) > 0 || m.calm)
	}
}

func (m *legsModel) flush() {
	for _, d := range m.drivers {
		d.Flush()
	}
}

func (m *legsModel) walk() error {
	for range 150 {
		switch n, at := m.random.IntN(100), m.random.IntN(len(accountGroups)); {
		case n < 8 || len(m.calls) == 0:
			m.call()
		case n < 9 && at > 0 && !slices.Contains(m.splits, at):
			m.splits = append(m.splits, at)
			slices.Sort(m.splits)
		case n < 11:
			m.adopt(accountGroups[at])
		case n < 13:
			m.post(accountGroups[at])
		case n < 22:
			m.flush()
		case n < 28:
			m.attempt(m.calls[m.random.IntN(len(m.calls))])
		case n < 31 && m.recovers:
			m.rebuild()
		case len(m.inFlight) > 0:
			m.deliver(false)
		}
	}
	m.calm = true
	for round := 0; len(m.inFlight)+len(m.parts) > 0; round++ {
		if round == 20 {
			return fmt.Errorf("%d parts stay for ever, with %d steps in flight", len(m.parts), len(m.inFlight))
		}
		for left := 300 + 4*len(m.inFlight); left > 0 && len(m.inFlight) > 0; left-- {
			m.deliver(true)
		}
		m.flush()
		for _, group := range accountGroups {
			m.adopt(group)
		}
	}
	m.judge()
	return m.wrong
}

// judge compares what each call was told with the entries.
func (m *legsModel) judge() {
	captured, used := map[string]bool{}, map[string]bool{}
	for _, c := range m.calls {
		posted, legs, rebuilt := 0, 0, false
		for i, part := range batch.TransactionOf(c.req.Batch).Parts[:len(c.amounts)] {
			group := string(batch.LegOf(part).Account)
			intact := m.epochOf([]byte(group)) == 0
			if intact {
				legs++
			}
			for key, record := range m.keys {
				seq, isEntry := strings.CutPrefix(key, keyOf(group, account.Entries))
				if !isEntry || !bytes.HasSuffix(record.Value, []byte(c.id+c.name)) {
					continue
				} else if !intact {
					rebuilt = true
					continue
				}
				if posted++; used[group+c.id] {
					m.fail("%s has two entries with the ID %s", group, c.id)
				}
				if used[group+c.id] = true; c.results == nil {
					continue
				}
				told := c.results.Parts[i].Result.Results[0].Posted.Answers[0]
				if seq != fmt.Sprintf("%012d", told.Seq) || !bytes.HasPrefix(record.Value, fmt.Append(nil, account.EntryTag, told.Balance, " ")) {
					m.fail("call %s was told %v, and %q is %q", c.name, told, key, record.Value)
				}
			}
		}
		if posted != 0 && (posted != legs || c.denied) || posted == 0 && c.results != nil {
			m.fail("call %s has %d of its %d legs, and was told that it had no effect: %v; that it had committed: %v", c.name, posted, legs, c.denied, c.results != nil)
		}
		if rebuilt && posted == 0 {
			m.fail("call %s did not happen, and a recovery has posted one of its legs", c.name)
		}
		if c.claim != "" && m.epochOf([]byte(c.claim)) == 0 && m.keys[c.claim].Exists() != (posted > 0) {
			m.fail("call %s has %d legs, and its reference is %q", c.name, posted, m.keys[c.claim].Value)
		}
		if posted > 0 && c.payer != "" && m.epochOf([]byte(c.payer)) == 0 {
			if captured[c.payer] {
				m.fail("the hold of %s has paid twice", c.payer)
			}
			captured[c.payer] = true
		}
	}
	for _, d := range m.drivers {
		if d.Counters().Torn > 0 && m.epoch == 0 {
			m.fail("a driver has reported a torn transaction")
		}
	}
}
