package bank

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/storage/state"
	"tallybrook.example/leasekeeper/internal/storage/state/statetest"
	"tallybrook.example/leasekeeper/ledger"
)

// bug is planted between the ledger and the store. It may change a request, or answer it.
type bug func(req *api.Request, legs []*api.Part, run func(*api.Request) *api.Response) *api.Response

// oneRange returns a store with no replication.
func oneRange(t *testing.T, planted bug) client.DoFunc {
	engine, err := state.Open(state.Options{FS: vfs.NewMem(), Dir: "state", CacheBytes: 8 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		synctest.Wait()
		_ = engine.Close()
	})
	var mu sync.Mutex
	at := replica.State{Desc: &ranges.Descriptor{ID: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}}}
	run := func(req *api.Request) (resp *api.Response) {
		shape, err := batch.Check(req)
		if err == nil && shape.Writes {
			resp, err = statetest.Write(engine, &at, req, clock.Wall(time.Now().UnixNano()))
		} else if err == nil {
			resp, err = engine.ReadPaced(req, at.Desc, nil, clock.Wall(time.Now().UnixNano()), nil)
		}
		if err != nil {
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}}
		}
		return resp
	}
	return func(_ context.Context, req *api.Request) (*api.Response, error) {
		mu.Lock()
		defer mu.Unlock()
		legs := batch.TransactionOf(req.Batch).GetParts()
		if len(legs) == 1 {
			legs = nil // It prepares an account for holds.
		}
		if resp := planted(req, legs, run); resp != nil {
			return resp, nil
		}
		return run(req), nil
	}
}

// inLegs plants a change in each leg of every transfer.
func inLegs(change func(*api.Batch)) bug {
	return func(_ *api.Request, legs []*api.Part, _ func(*api.Request) *api.Response) *api.Response {
		for _, leg := range legs {
			change(leg.Batch)
		}
		return nil
	}
}

// once plants a bug in the first transfer only.
func once(planted bug) bug {
	done := false
	return func(req *api.Request, legs []*api.Part, run func(*api.Request) *api.Response) *api.Response {
		if done || legs == nil {
			return nil
		}
		done = true
		return planted(req, legs, run)
	}
}

func TestTheJudgeCatchesPlantedBugs(t *testing.T) {
	type runner = func(*api.Request) *api.Response
	for name, c := range map[string]struct {
		planted bug
		verdict string
	}{
		"none": {inLegs(func(*api.Batch) {}), "^<nil>$"},
		"a driver dies after one leg": {once(func(_ *api.Request, legs []*api.Part, run runner) *api.Response {
			run(&api.Request{Batch: legs[0].Batch})
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_OUTCOME_UNKNOWN}}
		}), "posted to only 1 of|has lost its leg"},
		"a leg runs twice": {once(func(req *api.Request, legs []*api.Part, run runner) *api.Response {
			defer run(&api.Request{Batch: &api.Batch{ThenOps: legs[1].Batch.ThenOps}})
			return run(req)
		}), "used twice|first answered"},
		"an acknowledged transfer is lost": {once(func(req *api.Request, legs []*api.Part, run runner) *api.Response {
			for _, leg := range legs {
				nothing := &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: append(leg.Batch.ThenOps[0].GetAdd().Key, '!')}}}
				leg.Batch.ThenOps = slices.Repeat([]*api.Op{nothing}, len(leg.Batch.ThenOps))
			}
			return run(req)
		}), "first answered|posted again"},
		"bounds are ignored": {inLegs(func(b *api.Batch) {
			for _, op := range b.ThenOps {
				if add := op.GetAdd(); add != nil {
					add.Min = nil
				}
			}
		}), "below its floor"},
		"a floor ignores what is held": {inLegs(func(b *api.Batch) {
			balance, last := b.ThenOps[1].GetAdd(), b.ThenOps[len(b.ThenOps)-1].GetAdd()
			if last.Min != nil {
				balance.Min, last.Min = last.Min, nil
			}
		}), "below its floor"},
		"a capture keeps the rest of its hold": {inLegs(func(b *api.Batch) {
			if last := b.ThenOps[len(b.ThenOps)-1].GetAdd(); last.Field == 0 {
				last.Delta = b.ThenOps[1].GetAdd().Delta
			}
		}), "is held, but the balance"},
		"a decline is not recorded": {inLegs(func(b *api.Batch) {
			if record := slices.IndexFunc(b.ThenOps, func(op *api.Op) bool { return op.GetPut() != nil }); bytes.HasPrefix(b.ThenOps[record].GetPut().Value, []byte("declined ")) {
				b.ThenOps = b.ThenOps[:record]
			}
		}), "first answered"},
		"a lock is never freed": {func(req *api.Request, _ []*api.Part, _ runner) *api.Response {
			if req.Batch.Overtake || batch.TransactionOf(req.Batch) != nil {
				return nil
			}
			return &api.Response{Error: &api.Error{Code: api.Code_CODE_UNAVAILABLE}}
		}, "stays locked"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				kv := client.Through(oneRange(t, c.planted))
				b, err := Start(t.Context(), Config{Merchants: 90, Regions: []string{"east", "west"}, Rate: 100, Seed: 1}, ledger.New(kv), ledger.New(kv))
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(10 * time.Second)
				b.Stop()
				err = b.Settle(t.Context(), kv, ledger.New(kv))
				if !regexp.MustCompile(c.verdict).MatchString(fmt.Sprint(err)) || err != nil && !errors.Is(err, ErrBroken) {
					t.Errorf("the verdict is %v, want %q", err, c.verdict)
				}
				if r := b.Report(); err == nil && (min(r.Transfers, r.Declines, r.Captures, r.Voids, r.Expiries) == 0 || r.Failure != nil) {
					t.Errorf("something never happened: %+v", r)
				}
			})
		})
	}
}
