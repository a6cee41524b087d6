package main

import (
	"slices"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

func TestEachFlawUnderOverloadBreaksItsPromise(t *testing.T) {
	var p *promises
	well, unwell := []tally{{offered: 100, prompt: 99}}, []tally{{offered: 100, prompt: 98}}
	recovery := func(after int) { p.checkRecovery(slices.Concat(slices.Repeat(unwell, after), slices.Repeat(well, 5))) }
	// Three writes were acknowledged, and one more may have happened.
	merchant := func() *till { return &till{shown: 3, acknowledged: 3, possible: 4} }
	read := func(sum string) {
		result := &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Value: []byte(sum)}}}}}
		(&shot{till: merchant(), floor: 3}).served(p.floodExact, &api.Response{Result: result})
	}
	for name, spoil := range map[string]func() []*promise{
		"honest": func() []*promise {
			p.checkShed(tally{overloaded: 1}, time.Second)
			p.checkKept(2, 2)
			recovery(10)
			read("3")
			merchant().check(p.floodExact, 4)
			return nil
		},
		"nothing refused":      func() []*promise { p.checkShed(tally{late: 1}, time.Second); return []*promise{p.shed} },
		"a final refusal":      func() []*promise { p.checkShed(tally{overloaded: 1, final: 1}, time.Second); return []*promise{p.shed} },
		"a lease lost":         func() []*promise { p.checkKept(3, 2); return []*promise{p.kept} },
		"slow to recover":      func() []*promise { recovery(11); return []*promise{p.recovered} },
		"stale read":           func() []*promise { read("2"); return []*promise{p.floodExact} },
		"lost write":           func() []*promise { merchant().check(p.floodExact, 2); return []*promise{p.floodExact} },
		"refused but happened": func() []*promise { merchant().check(p.floodExact, 5); return []*promise{p.floodExact} },
		"keeps relapsing": func() []*promise {
			p.checkRecovery(slices.Repeat(slices.Concat(well, well, unwell), 8))
			return []*promise{p.recovered}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p = newPromises()
			wantBroken(t, p, spoil()...)
		})
	}
}
