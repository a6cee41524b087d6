package batch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"tallybrook.example/leasekeeper/api"
)

// switching is a store that others switch among some states, whenever no lock prevents it.
type switching struct {
	*rand.Rand
	states []unsplit
	// commits counts the transactions that have written.
	commits int
}

func (s *switching) state() unsplit { return maps.Clone(s.states[s.IntN(len(s.states))]) }

func (s *switching) transact(t *api.Transaction) *api.Response {
	if !t.LastPartWaits {
		// A part that is undone may have been tried at another moment than the rest.
		i := s.IntN(len(t.Parts))
		if resp := s.state().run(t.Parts[i].Batch); resp.Error != nil {
			resp.Error.Part = uint32(i)
			return resp
		}
	}
	resp := s.state().transact(t)
	if resp.Error == nil && resp.Result.Results[0].Transaction.Committed && slices.ContainsFunc(t.Parts, func(p *api.Part) bool {
		return writes(nest(p.Batch))
	}) {
		s.commits++
	}
	return resp
}

func TestADividedBatchFailsOnlyAsItWouldInSomeOneState(t *testing.T) {
	const flag, unreadable = `conditions{key:"flag" comparison:COMPARISON_GREATER} `, `conditions{key:"%s" target:TARGET_INTEGER} `
	type values = map[string]string
	large := string(make([]byte, MaxValueBytes))
	for name, c := range map[string]struct {
		batch  string
		states []values
	}{
		"a bound in each branch": {
			flag + `then_ops{add{key:"a}stock" min:1}} else_ops{add{key:"a}queue" min:1}}`,
			[]values{{"flag": "", "a}stock": "9"}, {"a}queue": "9"}},
		},
		"a value to keep":    {flag + `then_ops{put{key:"k" keep_value:true}} then_ops{put{key:"other"}}`, []values{{"flag": "", "k": ""}, {}}},
		"two broken bounds":  {flag + `conditions{key:"b"} then_ops{add{key:"flag" min:1}} then_ops{add{key:"b" min:1}}`, []values{{"flag": "0"}}},
		"a broken else":      {flag + `else_ops{add{key:"b" min:1}}`, []values{{}}},
		"too large a result": {flag + `then_ops{get{key:"k"}} then_ops{get{key:"k"}} then_ops{get{key:"k"}} then_ops{get{key:"k"}}`, []values{{"k": large}}},
		"guarded conditions": {flag + fmt.Sprintf(unreadable+unreadable, "a", "b") + `else_ops{put{key:"c"}}`, []values{{"a": "x", "b": "x"}}},
		"unguarded ones":     {flag + fmt.Sprintf(unreadable+unreadable, "a", "b"), []values{{"flag": "", "a": "x", "b": "x"}}},
	} {
		t.Run(name, func(t *testing.T) {
			var b api.Batch
			if err := prototext.Unmarshal([]byte(c.batch), &b); err != nil {
				t.Fatal(err)
			}
			divided, _ := Divide(&b)
			store, possible := switching{Rand: rand.New(rand.NewPCG(1, 1))}, map[api.Code]bool{}
			for _, state := range c.states {
				u := unsplit{}
				for key, value := range state {
					u[key] = Record{Value: []byte(value), Version: 1}
				}
				store.states, possible[maps.Clone(u).run(&b).Error.GetCode()] = append(store.states, u), true
			}
			for range 100 {
				store.commits = 0
				if got := divided.Run(store.transact); !possible[got.Error.GetCode()] || store.commits > 1 || got.Error != nil && store.commits > 0 {
					t.Fatalf("it gave the error %v after %d commits, and only these are possible: %v", got.Error, store.commits, possible)
				}
			}
		})
	}
}

func TestABatchAtTheLimitsCanBeRehearsed(t *testing.T) {
	broken := &api.Op{Op: &api.Op_Add{Add: &api.Add{Key: []byte("k"), Min: new(int64(1))}}}
	fill := func(size int) *api.Op {
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte("k"), Value: make([]byte, size)}}}
	}
	conditions := []*api.Condition{{Key: []byte("flag")}}
	large := []*api.Op{broken, fill(MaxValueBytes), fill(1 << 18)}
	size := (&api.Part{Batch: &api.Batch{ThenOps: large}}).SizeVT() + (&api.Part{Batch: &api.Batch{Conditions: conditions}}).SizeVT()
	large[2] = fill(1<<18 + MaxTransactionBytes - size)
	for _, ops := range [][]*api.Op{slices.Repeat([]*api.Op{broken}, MaxOps), large} {
		divided, _ := Divide(&api.Batch{Conditions: conditions, ThenOps: ops})
		if got := divided.Run(unsplit{}.transact); got.Error.GetCode() != api.Code_CODE_OUT_OF_BOUNDS {
			t.Errorf("%d operations gave %v", len(ops), got.Error)
		}
	}
}
