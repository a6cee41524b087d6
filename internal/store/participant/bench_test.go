package participant

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/rules/txn"
	"tallybrook.example/leasekeeper/internal/storage/state"
)

// BenchmarkALegOfABusyAccount times all that one goroutine must do for a leg, and so bounds the rate of one account.
// At 20,000 a second, 800 legs are open, and twice as many entries have yet to apply.
func BenchmarkALegOfABusyAccount(b *testing.B) {
	const open, together, today = 800, 120, nowUnixMilli / (24 * 60 * 60 * 1000)
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 256 << 20})
	if err != nil {
		b.Fatal(err)
	}
	defer engine.Close()
	locks, evaluator := new(Set).NewLocks(false, now), engine.NewEvaluator(&replica.State{Desc: &ranges.Descriptor{ID: 1}})
	var logged []state.Evaluation
	run := func(req *api.Request) {
		shape, _ := batch.Check(req)
		out, err := locks.Evaluate(evaluator, req, shape, now())
		if err != nil || out.Response.Vote.GetStanding() == txn.Refused {
			b.Fatal(out.Response, err)
		}
		if logged = append(logged, out); len(logged) < 2*open+together {
			return
		}
		b.StopTimer()
		w := engine.NewWriter()
		for _, out := range logged[:together] {
			w.Store(out.Command.Data)
		}
		if err := w.Commit(); err != nil {
			b.Fatal(err)
		}
		locks.watched = nil
		b.StartTimer()
		for _, out := range logged[:together] {
			locks.Stored(out.Number)
			evaluator.Stored(out.Number)
		}
		logged = logged[:copy(logged, logged[together:])]
	}
	group := []byte("east/{00000001}")
	put := func(name, value string) *api.Op {
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(string(group) + name), Value: []byte(value)}}}
	}
	run(&api.Request{Batch: &api.Batch{ThenOps: []*api.Op{put("/balance", "0 0 0 0 0 0"), put("/currency", "EUR")}}})
	idOf := func(n int) (of txn.ID) {
		of = id(n / 20)
		binary.BigEndian.PutUint64(of[8:], uint64(n))
		return of
	}
	data := fmt.Appendf(nil, "%032d %100d", 0, 0)
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		leg := &api.LegOp{Currency: "EUR", Upkeep: new(api.Upkeep), Post: &api.Post{Id: fmt.Appendf(nil, "%016x", rand.Uint64()), Amount: 1, Data: data}}
		prepare := &api.Step{
			Verb: api.Verb_VERB_PREPARE, Group: group, Groups: [][]byte{group, []byte("west/{00000002}")},
			Part: &api.Part{Commuting: true, Batch: batch.Calling(&api.LedgerOp{Account: group, Call: &api.LedgerOp_Leg{Leg: leg}})},
		}
		if ended := idOf(max(n-2*open, 0)); n >= 2*open {
			prepare.AlsoForget = []*api.PartName{{Group: group, Id: ended[:]}}
		}
		if run(txn.Request(idOf(n), prepare)); n >= open {
			run(txn.Request(idOf(n-open), &api.Step{Verb: api.Verb_VERB_COMMIT, Group: group, CommitDay: today}))
		}
	}
}
