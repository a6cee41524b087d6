package main

import (
	"testing"

	"tallybrook.example/leasekeeper/api"
)

// honestHotGroup has put a, overwritten it, and deleted it with a range.
func honestHotGroup() (h *hotGroup, states []store) {
	h, states = &hotGroup{}, []store{{}}
	for i, op := range []*api.Op{put("a", "1"), put("a", "2"), deleteRange("a", "b")} {
		b := batch(add("n", 1), get("n"), op)
		next, result, _ := states[i].apply(b, int64(10*(i+1)))
		h.writes, states = append(h.writes, hotCall{batch: b, result: result, floor: int64(i)}), append(states, next)
	}
	return h, states
}

func TestEachFlawInAHotGroupsWritesIsFound(t *testing.T) {
	for name, spoil := range map[string]func(h *hotGroup){
		"honest":                       func(*hotGroup) {},
		"lost, and its number reused":  func(h *hotGroup) { h.writes[2] = h.writes[1] },
		"applied twice, leaving a gap": func(h *hotGroup) { h.writes = append(h.writes[:1], h.writes[2]) },
		"never answered":               func(h *hotGroup) { h.writes[2].result = nil },
		"ahead of an earlier answer":   func(h *hotGroup) { h.writes[1].floor = 2 },
		"the delete missed its key":    func(h *hotGroup) { h.writes[2].result.Results[2].Number = 0 },
		"revision goes back":           func(h *hotGroup) { h.writes[2].result.Results[1].Kvs[0].ModRevision = 15 },
	} {
		h, _ := honestHotGroup()
		p := newPromises()
		spoil(h)
		if h.check(p); (p.hotWrites.broken == 0) != (name == "honest") {
			t.Errorf("%s: broken %d times", name, p.hotWrites.broken)
		}
	}
}

// A restored backup is judged as a read is.
func TestAHotReadMustShowAStateThatWasCurrent(t *testing.T) {
	lone, both := batch(get("a")), batch(get("n"), get("a"))
	for name, c := range map[string]struct {
		batch          *api.Batch
		from           []int // The state that each operation sees.
		floor, ceiling int64
		broken         int
	}{
		"fresh":                        {lone, []int{2}, 2, 2, 0},
		"a write was under way":        {lone, []int{1}, 1, 2, 0},
		"overwritten":                  {lone, []int{1}, 2, 3, 1},
		"cached past its range delete": {lone, []int{2}, 3, 3, 1},
		"from the future":              {lone, []int{2}, 0, 1, 1},
		"whole":                        {both, []int{2, 2}, 1, 3, 0},
		"whole, and stale":             {both, []int{1, 1}, 2, 3, 1},
		"torn":                         {both, []int{2, 1}, 1, 3, 1},
	} {
		h, states := honestHotGroup()
		result := &api.BatchResult{Succeeded: true}
		for i, op := range c.batch.ThenOps {
			result.Results = append(result.Results, &api.OpResult{Kvs: states[c.from[i]].one(op.GetGet().Key)})
		}
		h.reads = []hotCall{{batch: c.batch, result: result, floor: c.floor, ceiling: c.ceiling}}
		p := newPromises()
		if h.check(p); p.hotReads.broken != c.broken {
			t.Errorf("%s: broken %d times", name, p.hotReads.broken)
		}
	}
}

func TestAnExitCodeMustMatchTheSum(t *testing.T) {
	for _, c := range []struct {
		code   int
		sum    string
		broken int
	}{{0, "1", 0}, {0, "", 1}, {0, "2", 1}, {1, "", 0}, {1, "1", 1}, {4, "", 0}, {4, "1", 0}, {4, "2", 1}, {2, "", 1}} {
		p := &promise{}
		if (&newcomer{code: c.code}).check(p, c.sum); p.broken != c.broken {
			t.Errorf("%+v: broken %d times", c, p.broken)
		}
	}
}
