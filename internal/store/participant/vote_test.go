package participant

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/internal/rules/txn"
)

// answer returns nil for a request that is invalid or would have to wait. Nothing is applied, so
// later requests are evaluated over writes that are still in flight.
func (h *holder) answer(req *api.Request) *api.Response {
	h.Helper()
	shape, err := batch.Check(req)
	if err != nil || !shape.Writes {
		return nil
	}
	out, err := h.locks.Evaluate(h.evaluator, req, shape, now())
	if _, waits := errors.AsType[*Conflict](err); waits {
		return nil
	} else if err != nil {
		h.Fatal(err)
	}
	h.logged = append(h.logged, out)
	return out.Response
}

// write has no request ID.
func (h *holder) write(text string) *api.Response {
	return h.answer(&api.Request{Batch: h.request(text).Batch})
}

// putLarge overtakes.
func (h *holder) putLarge(key string) *api.Response {
	put := &api.Op{Op: &api.Op_Put{Put: &api.Put{Key: []byte(key), Value: make([]byte, batch.MaxValueBytes)}}}
	return h.answer(&api.Request{Batch: &api.Batch{Overtake: true, ThenOps: []*api.Op{put}}})
}

// vote prepares one of the given number of parts.
func (h *holder) vote(began, parts int, commuting bool, text string) *api.Vote {
	step := &api.Step{Verb: api.Verb_VERB_PREPARE, Group: []byte("a}"), Part: &api.Part{Commuting: commuting, Batch: h.request(text).Batch}}
	for i := range parts {
		step.Groups = append(step.Groups, []byte{'a' + byte(i), '}'})
	}
	return h.answer(txn.Request(id(began), step)).GetVote()
}

func (h *holder) expectCommit(began int) *api.BatchResult {
	h.Helper()
	vote := h.answer(commit(began)).GetVote()
	if vote.GetStanding() != txn.Committed || vote.Error != nil || !vote.Result.GetSucceeded() {
		h.Fatalf("part %d voted yes, and its commit gave %v with the error %v", began, vote.GetStanding(), vote.GetError())
	}
	return vote.Result
}

func each(n int, format string) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

func TestAPartCommitsThoughWhatItReadsHasOutgrownTheLimit(t *testing.T) {
	const documents = batch.MaxExaminedBytes/batch.MaxValueBytes + 1
	for name, text := range map[string]string{
		"tested for existence":    each(documents, `conditions{key:"a}%d/1" comparison:COMPARISON_GREATER}`) + `then_ops{add{key:"a}n" delta:1}}`,
		"put under a spliced key": `then_ops{add{key:"a}n" delta:1}}` + each(10, `then_ops{put{key:"a}%d/" key_splices{offset:4}}}`) + splicedTens(),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHolder(t)
			h.write(each(documents, `then_ops{put{key:"a}%d/1"}}`))
			if vote := h.vote(1, 2, true, text); vote.GetStanding() != txn.Prepared {
				t.Fatal(vote)
			}
			for i := range documents {
				if h.putLarge(fmt.Sprintf("a}%d/1", i)) == nil {
					t.Fatal("a put could not overtake")
				}
			}
			h.expectCommit(1)
		})
	}
}

// splicedTens puts the documents from 10 to 69.
func splicedTens() (text string) {
	for tens := '1'; tens <= '6'; tens++ {
		text += each(10, `then_ops{put{key:"a}`+string(tens)+`%d/" key_splices{offset:5}}}`)
	}
	return text
}

func TestAPartVotesOnTheMostThatItsOwnRevisionCouldSelect(t *testing.T) {
	const touch = `then_ops{put{key:"a}%d" keep_value:true}}`
	scan := func(fields string) string { return `then_ops{scan{start:"a}" end:"a~" ` + fields + `}}` }
	// Five large values take the range to revision 5, and the part commits at 16.
	for name, c := range map[string]struct {
		parts    int
		text     string
		refused  bool
		selected int
	}{
		"too much, once the minimum is reached":   {1, each(5, touch) + scan(`selection{min_mod_revision:9}`), true, 0},
		"more than its share":                     {2, each(3, touch) + scan(`selection{min_mod_revision:9}`), true, 0},
		"no room left for a later read":           {1, each(3, touch) + scan(`selection{min_mod_revision:9}`) + `then_ops{get{key:"a}4"}}`, true, 0},
		"large keys, once small ones are too new": {1, each(5, `then_ops{put{key:"a}+%d"}}`) + scan(`max_keys:5 selection{max_create_revision:9}`), true, 0},
		"little enough either way":                {1, each(3, touch) + scan(`selection{min_mod_revision:9}`), false, 3},
		"few enough either way":                   {1, each(5, touch) + scan(`max_keys:2 selection{min_mod_revision:9}`), false, 2},
		"only keys":                               {1, each(5, touch) + scan(`keys_only:true selection{min_mod_revision:9}`), false, 5},
		"a maximum that has passed":               {1, each(5, touch) + scan(`selection{max_mod_revision:5}`), false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHolder(t)
			for i := range 5 {
				h.putLarge(fmt.Sprintf("a}%d", i))
			}
			vote := h.vote(1, c.parts, false, c.text)
			if refused := vote.Error.GetCode() == api.Code_CODE_INVALID; refused != c.refused {
				t.Fatalf("the vote is %v", vote)
			} else if refused {
				return
			}
			for range 10 {
				h.write(`then_ops{put{key:"z"}}`)
			}
			if results := h.expectCommit(1).Results; len(results[len(results)-1].Kvs) != c.selected {
				t.Errorf("it selected %d keys, want %d", len(results[len(results)-1].Kvs), c.selected)
			}
		})
	}
}

// generator writes random batches for a few keys of one group, so that they often meet.
type generator struct {
	*rand.Rand
	// revision is about the range's.
	revision int64
}

func (g *generator) oneOf(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *generator) some(most int, item func() string) (text string) {
	for range g.IntN(most + 1) {
		text += item()
	}
	return text
}

func (g *generator) document() string { return fmt.Sprintf("a}d%d", g.IntN(6)) }
func (g *generator) counter() string  { return g.oneOf("a}m", "a}n") }
func (g *generator) key() string      { return g.oneOf(g.counter(), g.document()) }
func (g *generator) field() string    { return g.oneOf("", "", "", "", "fields:2", "fields:2 field:1") }
func (g *generator) soon() int64      { return g.revision + 1 + g.Int64N(3) }

func (g *generator) condition() string {
	target := g.oneOf("", "target:TARGET_CREATE_REVISION", `target:TARGET_VALUE value:"1"`, "number:2",
		"target:TARGET_INTEGER number:2 "+g.field(), fmt.Sprint("target:TARGET_MOD_REVISION number:", g.soon()))
	return fmt.Sprintf(`conditions{key:%q %s comparison:%d}`, g.key(), target, g.IntN(4))
}

func (g *generator) add() string {
	return fmt.Sprintf(`then_ops{add{key:%q delta:%d %s %s}}`, g.counter(), g.IntN(7)-3, g.field(), g.oneOf("", "min:0", "max:5", "min:-2 max:4", "raise_to:3"))
}

// commutingOp and op follow an add.
func (g *generator) commutingOp() string {
	return g.oneOf(g.add(), fmt.Sprintf(`then_ops{put{key:"a}d" key_splices{offset:3 width:%d}}}`, g.IntN(2)),
		fmt.Sprintf(`then_ops{put{key:%q value:%q}}`, g.key(), g.oneOf("1", "4", "-1", "1 1", "text", "9223372036854775806")))
}

func (g *generator) op() string {
	bound := g.oneOf("min_mod", "min_mod", "min_mod", "max_mod", "min_create", "max_create")
	selecting := fmt.Sprintf(`then_ops{scan{start:"a}" end:"a~" max_keys:%d selection{%s_revision:%d}}}`, g.IntN(2)*4, bound, g.soon())
	touching := each(3+g.IntN(4), `then_ops{put{key:"a}d%d" keep_value:true}}`)
	return g.oneOf(g.commutingOp(), g.commutingOp(), selecting, touching+selecting, touching+selecting,
		`then_ops{scan{start:"a}" end:"a~"}}`,
		fmt.Sprintf(`then_ops{get{key:%q}}`, g.key()),
		fmt.Sprintf(`then_ops{delete{key:%q return_previous:true}}`, g.key()),
		fmt.Sprintf(`then_ops{batch{%s %s else_ops{put{key:%q keep_value:true}}}}`, g.condition(), g.add(), g.key()))
}

func (g *generator) batch(op func() string) string {
	return g.some(1, g.condition) + g.add() + g.some(2, op)
}

func TestNoRequestBetweenAVoteAndItsCommitUndoesThePart(t *testing.T) {
	committed := 0
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h, g := newHolder(t), generator{Rand: rand.New(rand.NewPCG(seed, 0))}
			var open []int
			for turn := range 400 {
				for i := 0; i < 6 && turn%20 == 0; i++ {
					h.putLarge(fmt.Sprint("a}d", i))
				}
				g.revision = h.write(`then_ops{put{key:"z"}}`).Revision
				switch choice := g.IntN(20); {
				case choice < 8:
					op, commuting := g.commutingOp, choice < 4
					if !commuting {
						op = g.op
					}
					if h.vote(turn, 1+g.IntN(2), commuting, g.batch(op)).GetStanding() == txn.Prepared {
						open = append(open, turn)
					}
				case choice < 11:
					h.write(`overtake:true ` + g.batch(g.op))
				case choice < 14:
					h.write(`overtake:true ` + g.oneOf(`then_ops{delete_range{start:"a}m" end:"a~"}}`, `then_ops{delete_range{start:"a}m" end:"b"}}`,
						fmt.Sprintf(`then_ops{put_many{pairs{key:%q value:"5"}}}`, g.counter())))
				case choice < 15:
					h.putLarge(g.document())
				case len(open) > 0:
					i := g.IntN(len(open))
					if choice == 15 {
						h.answer(txn.Request(id(open[i]), &api.Step{Verb: api.Verb_VERB_ABORT, Group: []byte("a}")}))
					} else {
						h.expectCommit(open[i])
						if h.expectCommit(open[i]); len(h.logged[len(h.logged)-1].Command.Data) > 0 {
							t.Fatalf("part %d wrote again when its commit was repeated", open[i])
						}
						committed++
					}
					open = slices.Delete(open, i, i+1)
				}
			}
		})
	}
	if committed < 200 {
		t.Errorf("only %d parts committed", committed)
	}
}

func TestTheElseOfACommutingPartWaitsForWhatItReads(t *testing.T) {
	const fails = `conditions{key:"a}absent" comparison:COMPARISON_GREATER} `
	h := newHolder(t)
	h.vote(1, 2, true, `then_ops{put{key:"a}k"}}`)
	for _, read := range []string{`get{key:"a}k"}`, `scan{start:"a}" end:"a~"}`, `batch{conditions{key:"a}k"}}`, `batch{then_ops{get{key:"a}k"}}}`} {
		if vote := h.vote(2, 2, true, fails+`else_ops{`+read+`}`); vote != nil {
			t.Errorf("%s read past an open part: %v", read, vote)
		}
	}
	if h.vote(3, 2, true, fails+`else_ops{get{key:"a}other"}}`) == nil {
		t.Error("a read of a key that no part writes had to wait")
	}
	h.expectCommit(1)
	if vote := h.vote(4, 2, true, fails+`else_ops{get{key:"a}k"}}`); len(vote.Result.Results[0].Kvs) != 1 {
		t.Errorf("after the commit the vote is %v", vote)
	}
}

func TestAConditionThatCannotBeTestedHasNotFailed(t *testing.T) {
	h := newHolder(t)
	h.write(`then_ops{put{key:"a}n" value:"text"}}`)
	req := h.prepare(1, false, 0)
	batch.StepOf(req.Batch).Part = &api.Part{Otherwise: true, Batch: h.request(`conditions{key:"a}n" target:TARGET_INTEGER}`).Batch}
	if vote := h.answer(req).Vote; vote.Standing != txn.Refused || vote.Error != nil || !vote.Result.GetSucceeded() {
		t.Errorf("the vote is %v", vote)
	}
}

func TestAHolderWaitsAfreshWhenTheDriverIsStillPreparing(t *testing.T) {
	h, at := newHolder(t), clock.Mono(1)
	h.runs(h.prepare(1, false, 1))
	h.set.Tend(at)
	h.runs(txn.Request(id(1), &api.Step{Verb: api.Verb_VERB_FORGET, Group: []byte("a}"), StillPreparing: true}))
	for want := range 2 {
		at = at.Add(openPatience)
		if h.set.Tend(at); len(h.finished) != want {
			t.Fatalf("it had the transaction finished %d times, want %d", len(h.finished), want)
		}
	}
}
