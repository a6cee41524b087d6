package main

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestEachWrongComebackBreaksItsPromise(t *testing.T) {
	for name, c := range map[string]struct {
		comeback
		stuck, wrongID bool
	}{
		"replaced, as it should be":  {comeback{fate: replaced, was: 1, is: 8, whole: true}, false, false},
		"kept, as it should be":      {comeback{fate: kept, was: 1, is: 1, whole: true}, false, false},
		"free to do either":          {comeback{fate: either, was: 1, is: 8, whole: true}, false, false},
		"votes as its old self":      {comeback{fate: replaced, was: 1, is: 1, whole: true}, false, true},
		"gives up an honest disk":    {comeback{fate: kept, was: 1, is: 8, whole: true}, false, true},
		"exits at every start":       {comeback{fate: either, was: 1, exits: 3}, true, false},
		"the rest are whole without": {comeback{fate: replaced, was: 1, whole: true}, true, false},
	} {
		p := newPromises()
		c.check(p)
		if stuck, wrongID := p.returns.broken > 0, p.identity.broken > 0; stuck != c.stuck || wrongID != c.wrongID {
			t.Errorf("%s: stuck is %v, and wrong ID %v", name, stuck, wrongID)
		}
	}
}

func TestHarmToTheLogAimsAtItsLastWrite(t *testing.T) {
	segment := func(label uint64, positions ...uint64) []byte {
		data := make([]byte, 512*(1+len(positions)))
		binary.LittleEndian.PutUint64(data[16:], label)
		for i, position := range positions {
			binary.LittleEndian.PutUint64(data[512*(1+i)+500:], position)
		}
		return data
	}
	s := scene{now: image{
		"log/3.seg": segment(6, 7, 8, 0),
		"log/4.seg": segment(8, 9, 9, 2, 3), // It was once the first segment.
		"log/5.seg": segment(math.MaxUint64, 4, 5, 6),
		"log/6.seg": segment(math.MaxUint64, 0, 0),
	}}
	if name := s.tail(); name != "log/4.seg" || written(s.now[name]) != 3*512 {
		t.Errorf("the log ends at byte %d of %s", written(s.now[name]), name)
	}
}

func TestEachFlawInARefusalBreaksItsPromise(t *testing.T) {
	for name, spoil := range map[string]func(*refusal){
		"honest":              nil,
		"keeps running":       func(r *refusal) { r.lingered = true },
		"exits 0":             func(r *refusal) { r.starts[0].code = 0 },
		"gives no cause":      func(r *refusal) { r.starts[0].said = "use an empty directory" },
		"gives no remedy":     func(r *refusal) { r.starts[0].said = "no identity file" },
		"changes a file":      func(r *refusal) { r.after["plan"] = "b" },
		"adds a file":         func(r *refusal) { r.after["identity"] = "a" },
		"removes a file":      func(r *refusal) { clear(r.after) },
		"answers a read":      func(r *refusal) { r.answers = 1 },
		"keeps its ID":        func(r *refusal) { r.emptied.is = 1 },
		"never joins":         func(r *refusal) { r.emptied.is = 0 },
		"exits once emptied":  func(r *refusal) { r.emptied.exits = 1 },
		"is never made whole": func(r *refusal) { r.emptied.whole = false },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPromises()
			r := refusal{
				starts: []exit{{1, "no identity file: use an empty directory"}},
				before: survey{"plan": "a"}, after: survey{"plan": "a"},
				emptied: comeback{was: 1, is: 8, whole: true},
			}
			var want *promise
			if spoil != nil {
				spoil(&r)
				want = p.disowned
			}
			r.check(p)
			wantBroken(t, p, want)
		})
	}
}

func TestAReplicaThatLacksAnEntryIsFound(t *testing.T) {
	all := entriesOf("a", "b", "c")
	for name, c := range map[string]struct {
		entries []*api.KeyValue
		broken  int
	}{"whole": {all, 0}, "no first": {all[1:], 1}, "no last": {all[:2], 1}, "none": {nil, 1}} {
		p := &promise{}
		checkComplete(p, "", &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Value: []byte("3")}}}, {Kvs: c.entries}}})
		if p.broken != c.broken {
			t.Errorf("%s: broken %d times", name, p.broken)
		}
	}
}

func TestEachFlawOnAFullDiskBreaksItsPromise(t *testing.T) {
	full := &api.Response{Error: &api.Error{Code: api.Code_CODE_DISK_FULL}}
	done := &api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{}}}}
	holding := func(value string) *api.Response {
		return &api.Response{Result: &api.BatchResult{Results: []*api.OpResult{{Kvs: []*api.KeyValue{{Value: []byte(value)}}}}}}
	}
	var p *promises
	var answers []*api.Response // To a put, an add, a get, a delete and a get.
	var vitals *api.NodeVitals
	for name, spoil := range map[string]func() *promise{
		"honest":                   func() *promise { p.checkSpared(done); return nil },
		"keeps a lease":            func() *promise { vitals.Leases = 1; return p.cramped },
		"says that it is ready":    func() *promise { vitals.NotReady = ""; return p.cramped },
		"does not answer":          func() *promise { vitals = nil; return p.cramped },
		"takes a put":              func() *promise { answers[0] = done; return p.cramped },
		"takes an add":             func() *promise { answers[1] = done; return p.cramped },
		"a refused put happened":   func() *promise { answers[2] = holding("2"); return p.cramped },
		"refuses a delete":         func() *promise { answers[3] = full; return p.cramped },
		"a delete did not happen":  func() *promise { answers[4] = holding("1"); return p.cramped },
		"refuses when it need not": func() *promise { p.checkSpared(full); return p.spared },
	} {
		t.Run(name, func(t *testing.T) {
			p, answers, vitals = newPromises(), []*api.Response{full, full, holding("1"), done, done}, &api.NodeVitals{NotReady: "full"}
			want := spoil()
			p.checkStoodDown(vitals)
			p.checkAllFull("k", func(*api.Op) (next *api.Response) { next, answers = answers[0], answers[1:]; return next })
			wantBroken(t, p, want)
		})
	}
}

// The program 'true' passes every backup, and 'false' none.
func TestAcceptingAHarmedBackupIsFound(t *testing.T) {
	for _, program := range []string{"true", "false"} {
		dir := t.TempDir()
		for _, name := range []string{"manifest", "data-00"} {
			if err := os.WriteFile(filepath.Join(dir, name), slices.Repeat([]byte(name), 9), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		r := &run{promises: newPromises(), lab: &lab{binary: program}}
		r.probeSpoiled(dir)
		wantBroken(t, r.promises, map[string]*promise{"true": r.spoiledBackup, "false": r.commands}[program])
	}
}
