package checker

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
)

func op(sent, returned time.Duration, step Step, outcome Outcome, results ...Result) Op {
	return Op{Request: Request{Then: []Step{step}}, Answer: Answer{Outcome: outcome, Results: results}, Sent: sent, Returned: returned}
}

func put(sent, returned time.Duration, n int64, outcome Outcome) Op {
	return op(sent, returned, Step{Verb: Put, N: n}, outcome, Result{})
}

func get(sent, returned time.Duration, value, version int64) Op {
	return op(sent, returned, Step{Verb: Get}, Done, Result{Found: State{{value, version}}})
}

func marked(o Op) Op {
	o.Request.Mark = 1
	return o
}

func TestHistories(t *testing.T) {
	swap := func(sent, returned time.Duration, n int64) Op {
		o := put(sent, returned, n, Done)
		o.Request.If = &Test{}
		return o
	}
	transfer := Op{Request: Request{Then: []Step{{Add, 0, 5}, {Add, 1, -5}}}, Answer: Answer{Outcome: Undone}, Sent: 1, Returned: 2}
	for _, c := range []struct {
		name  string
		ops   []Op
		marks Marks
		legal bool
	}{
		{name: "a read finds the last write", legal: true, ops: []Op{put(1, 2, 7, Done), get(3, 4, 7, 1)}},
		{name: "a read misses a write in flight", legal: true, ops: []Op{put(1, 4, 7, Done), get(2, 3, 0, 0)}},
		{name: "a stale read", ops: []Op{put(1, 2, 7, Done), put(3, 4, 8, Done), get(5, 6, 7, 1)}},
		{name: "a read from the future", ops: []Op{get(1, 2, 7, 1), put(3, 4, 7, Done)}},
		{name: "a read goes back", ops: []Op{put(1, 9, 7, Done), get(2, 3, 7, 1), get(4, 5, 0, 0)}},
		{name: "a put applied twice", ops: []Op{put(1, 2, 7, Done), get(3, 4, 7, 2)}},
		{name: "two swaps both win", ops: []Op{swap(1, 4, 7), swap(2, 3, 8)}},
		{name: "an undone batch leaves nothing", legal: true, ops: []Op{transfer, get(3, 4, 0, 0)}},
		{name: "an undone batch leaves its first half", ops: []Op{transfer, get(3, 4, 5, 1)}},
		{name: "an add undone for no reason", ops: []Op{op(1, 2, Step{Verb: Add, N: 1}, Undone)}},
		{name: "a delete that finds nothing to delete", ops: []Op{put(1, 2, 7, Done), op(3, 4, Step{Verb: Delete}, Done, Result{})}},
		{name: "nonsense", ops: []Op{op(1, 2, Step{Verb: Get}, Nonsense)}},

		{name: "a refused write is not seen", legal: true, ops: []Op{put(1, 2, 7, Refused), get(3, 4, 0, 0)}},
		{name: "a refused write is seen", ops: []Op{put(1, 2, 7, Refused), get(3, 4, 7, 1)}},
		{name: "a refused write is overwritten", ops: []Op{put(1, 2, 7, Refused), put(3, 4, 8, Done), get(5, 6, 8, 2)}},

		{name: "an unknown write never happens", legal: true, ops: []Op{put(1, 2, 7, Unknown), get(3, 4, 0, 0)}},
		{name: "an unknown write happens late", legal: true, ops: []Op{put(1, 2, 7, Unknown), get(3, 4, 0, 0), get(5, 6, 7, 1)}},
		{name: "an unknown write happens twice", ops: []Op{put(1, 2, 7, Unknown), get(3, 4, 7, 1), get(5, 6, 7, 2)}},
		{name: "an unknown write comes with its mark", legal: true, marks: Marks{1: 1}, ops: []Op{marked(put(1, 2, 7, Unknown)), get(3, 4, 7, 1)}},
		{name: "an unknown write comes without its mark", marks: Marks{}, ops: []Op{marked(put(1, 2, 7, Unknown)), get(3, 4, 7, 1)}},
		{name: "marks were not read", legal: true, ops: []Op{marked(put(1, 2, 7, Unknown)), get(3, 4, 7, 1)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			err := History{Ops: c.ops, Marks: c.marks}.Check(0)
			if c.legal && err != nil || !c.legal && !errors.Is(err, ErrNotLinearizable) {
				t.Errorf("legal is %v, and Check returned %v", c.legal, err)
			}
		})
	}
}

// A long run of the model itself passes, and one stale answer in it is found and named.
func TestOneStaleReadAmongMany(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var (
		h     History
		state State
	)
	for i := range time.Duration(1000) {
		req := DrawRead(r)
		if r.IntN(2) == 0 {
			req = DrawWrite(r, state)
		}
		o := Op{Request: req, Sent: 10*i - time.Duration(r.IntN(25)), Returned: 10*i + time.Duration(r.IntN(25))}
		state, o.Answer = state.Run(req)
		h.Ops = append(h.Ops, o)
	}
	if err := h.Check(0); err != nil {
		t.Fatal(err)
	}
	stale := get(5000, 5001, 0, 0)
	stale.Request, stale.By = ReadAll, "<deposed>"
	h.Ops = append(h.Ops, stale)
	if err := h.Check(0); !errors.Is(err, ErrNotLinearizable) || !strings.Contains(err.Error(), "<deposed>") {
		t.Errorf("Check returned %v, want the stale read named", err)
	}
	var page bytes.Buffer
	if err := h.Draw(&page, 0); err != nil || !strings.Contains(page.String(), "deposed") {
		t.Errorf("the picture lacks the stale read (%v)", err)
	}
}

func TestASearchThatTimesOutIsNoPass(t *testing.T) {
	var h History
	for n := range int64(64) {
		h.Ops = append(h.Ops, put(1, 2, n, Unknown))
	}
	h.Ops = append(h.Ops, get(3, 4, -1, 1))
	if err := h.Check(time.Millisecond); !errors.Is(err, ErrUndecided) {
		t.Errorf("Check returned %v after 2^64 orders", err)
	}
}

func TestReadingResponses(t *testing.T) {
	const g = Group("a{1}/")
	failed := func(code api.Code) *api.Response { return &api.Response{Error: &api.Error{Code: code}} }
	found := func(keys ...string) *api.Response {
		result := new(api.OpResult)
		for _, key := range keys {
			result.Kvs = append(result.Kvs, &api.KeyValue{Key: []byte(key), Value: []byte("7"), Version: 1})
		}
		return &api.Response{Result: &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}}
	}
	for _, c := range []struct {
		name string
		resp *api.Response
		want Outcome
	}{
		{"silence", nil, Unknown},
		{"an ID too old", failed(api.Code_CODE_ID_TOO_OLD), Unknown},
		{"a redirect", failed(api.Code_CODE_NOT_HOLDER), Refused},
		{"a floor", failed(api.Code_CODE_OUT_OF_BOUNDS), Undone},
		{"a value that nobody wrote", failed(api.Code_CODE_NOT_INTEGER), Nonsense},
		{"keys in order", found(g.Key(0), g.Key(2)), Done},
		{"keys out of order", found(g.Key(2), g.Key(0)), Nonsense},
		{"a key twice", found(g.Key(2), g.Key(2)), Nonsense},
		{"another group's key", found("b{1}/k/0"), Nonsense},
	} {
		if got := ReadAll.Answer(g, c.resp); got.Outcome != c.want {
			t.Errorf("%s is read as %v, want %s", c.name, got, c.want)
		}
	}
}

func TestMarks(t *testing.T) {
	for _, c := range []struct {
		told    Outcome
		applied int64
		want    error
	}{
		{Done, 0, ErrLost}, {Done, 1, nil}, {Done, 2, ErrDoubled},
		{Unknown, 0, nil}, {Unknown, 1, nil}, {Unknown, 2, ErrDoubled},
		{Refused, 0, nil}, {Refused, 1, ErrHappened},
		{Undone, 0, nil}, {Undone, 1, ErrHappened},
	} {
		told := History{Ops: []Op{marked(put(1, 2, 7, c.told))}}.Told()
		if got := errors.Join(told.Check("g", Marks{1: c.applied})...); !errors.Is(got, c.want) {
			t.Errorf("told %s and applied %d times: got %v, want %v", c.told, c.applied, got, c.want)
		}
	}
	if got := errors.Join(Told{}.Check("g", Marks{1: 1})...); !errors.Is(got, ErrHappened) {
		t.Errorf("a mark that nobody sent: got %v", got)
	}
}
