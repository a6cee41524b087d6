package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// mirror is the only writer of a key group, and predicts each answer to its random batches.
type mirror struct {
	*run
	group  string
	random *rand.Rand
	keys   store
	writes []exchange
}

type exchange struct {
	at       time.Duration
	request  *api.Request
	response *api.Response
}

func modelled(ctx context.Context, r *run) func(context.Context) {
	var all []*mirror
	var running sync.WaitGroup
	for region := range regions {
		m := &mirror{run: r, group: merchant(region, 10*modelMerchant), random: r.random(600 + region), keys: store{}}
		all = append(all, m)
		running.Go(func() {
			for sleep(ctx, 10*time.Millisecond) {
				if m.send(ctx, m.batch(2)); m.random.IntN(4) == 0 {
					m.repeat(ctx)
				}
			}
		})
	}
	running.Wait()
	return func(ctx context.Context) {
		for _, m := range all {
			for range 10 {
				m.repeat(ctx)
			}
			m.send(ctx, batch(scan(m.group, after(m.group), false, 0)))
		}
	}
}

func (m *mirror) send(ctx context.Context, b *api.Batch) {
	at, req := now(), m.client.write(b)
	resp := m.client.settle(ctx, req)
	if writes(b) {
		m.writes = append(m.writes, exchange{at, req, proto.CloneOf(resp)})
	}
	revision := resp.Revision
	if resp.Error != nil {
		// An undone batch reports no revision. Its nested conditions still saw its
		// writes as later than any before them.
		revision = math.MaxInt64
	}
	keys, want, code := m.keys.apply(b, revision)
	dropResumes(resp.Result)
	if !m.semantics.check(resp.GetError().GetCode() == code && proto.Equal(resp.Result, want), func() string {
		return fmt.Sprintf("\n got %v\nwant %v %v\nfor %v", resp, want, code, b)
	}) {
		// Start again from what is there, so that one fault is counted once.
		kvs, _ := m.client.scanAll(ctx, m.group, after(m.group), false, 0)
		keys = store{}
		for _, kv := range kvs {
			keys[string(kv.Key)] = kv
		}
	}
	m.keys = keys
}

func (m *mirror) repeat(ctx context.Context) { m.repeatOne(ctx, m.random, m.writes) }

// repeatOne sends an old write again. One that was declined, or whose condition
// failed, must not get a second chance on the data as it is now.
func (r *run) repeatOne(ctx context.Context, random *rand.Rand, writes []exchange) {
	if len(writes) == 0 {
		return
	}
	first := writes[random.IntN(len(writes))]
	if now()-first.at > 8*time.Minute {
		return
	}
	again := r.client.insist(ctx, first.request)
	r.firstResult.check(proto.Equal(again.Result, first.response.Result) && again.GetError().GetCode() == first.response.GetError().GetCode(), func() string {
		return fmt.Sprintf("after %v\nfirst %v\nagain %v\nfor %v", now()-first.at, first.response, again, first.request)
	})
}

func writes(b *api.Batch) bool {
	for _, ops := range [][]*api.Op{b.ThenOps, b.ElseOps} {
		for _, op := range ops {
			if op.GetGet() == nil && op.GetScan() == nil && (op.GetBatch() == nil || writes(op.GetBatch())) {
				return true
			}
		}
	}
	return false
}

// dropResumes removes what the API leaves open. The spans workload follows resume keys.
func dropResumes(b *api.BatchResult) {
	for _, result := range b.GetResults() {
		result.Resume = nil
		dropResumes(result.Batch)
	}
}

func (m *mirror) key() string { return m.group + pick(m.random, "", "a", "a\x00", "b", "c", "d") }

func (m *mirror) value() string {
	return pick(m.random, "0", "7", "-3", "41", "12", "text", "3 -4", "9 0", "")
}

func (m *mirror) field() (field, fields uint32) {
	if m.random.IntN(4) > 0 {
		return 0, m.random.Uint32N(2)
	}
	return m.random.Uint32N(2), 2
}

func (m *mirror) coin() bool { return m.random.IntN(2) == 0 }

func (m *mirror) batch(depth int) *api.Batch {
	b := &api.Batch{ThenOps: m.ops(depth), ElseOps: m.ops(depth), ConditionsFirst: m.random.IntN(4) == 0}
	for range m.random.IntN(3) {
		c := &api.Condition{Key: []byte(m.key()), Target: api.Target(m.random.IntN(5)), Comparison: api.Comparison(m.random.IntN(4))}
		if kv := m.keys[string(c.Key)]; c.Target == api.Target_TARGET_VALUE {
			c.Value = []byte(m.value())
		} else if c.Target == api.Target_TARGET_INTEGER {
			c.Number = pick[int64](m.random, 0, 7, -4, 10)
			c.Field, c.Fields = m.field()
		} else {
			c.Number = pick(m.random, 0, kv.GetVersion(), kv.GetCreateRevision(), kv.GetModRevision())
		}
		if m.random.IntN(4) == 0 {
			c.End = []byte(m.key())
		}
		b.Conditions = append(b.Conditions, c)
	}
	return b
}

func (m *mirror) ops(depth int) (ops []*api.Op) {
	for range 1 + m.random.IntN(4) {
		op := get(m.key())
		switch m.random.IntN(10) {
		case 0:
			op = scan(m.key(), pick(m.random, m.key(), after(m.group)), m.coin(), m.random.Uint32N(4))
			op.GetScan().KeysOnly, op.GetScan().Count = m.coin(), m.coin()
		case 1, 2, 3:
			op = put(m.key(), m.value())
			p := op.GetPut()
			p.ReturnPrevious = m.coin()
			if last := len(ops) - 1; last >= 0 && ops[last].GetAdd() != nil {
				p.Value, p.ValueSplices = []byte("<>"), []*api.Splice{{Op: uint32(last), Offset: 1}, {Op: uint32(last), Offset: 2}}
			} else if m.random.IntN(6) == 0 {
				p.Value, p.KeepValue = nil, true
			}
		case 4:
			op = &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Key: []byte(m.key()), ReturnPrevious: m.coin()}}}
		case 5:
			op = deleteRange(m.key(), m.key())
			op.GetDeleteRange().ReturnPrevious = m.coin()
		case 6, 7:
			op = add(m.key(), pick[int64](m.random, 0, 1, 5, -7, 3, math.MaxInt64, math.MinInt64))
			op.GetAdd().Field, op.GetAdd().Fields = m.field()
			if m.random.IntN(4) == 0 {
				op.GetAdd().RaiseTo = new(pick[int64](m.random, -2, 9, 13))
			}
			if m.random.IntN(3) == 0 {
				op.GetAdd().Min, op.GetAdd().Max = new(int64(0)), new(int64(12))
			}
		case 8:
			if depth > 0 {
				op = nest(m.batch(depth - 1))
			}
		}
		ops = append(ops, op)
	}
	return ops
}
