package vouch

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"tallybrook.example/leasekeeper/internal/clock"
	"tallybrook.example/leasekeeper/internal/wire"
)

var holder, restarted = Subject{Node: 1, Process: 10}, Subject{Node: 1, Process: 11}

func TestOnlyAnAnswerFromAfterTheElectionCounts(t *testing.T) {
	for _, c := range []struct {
		name  string
		about Subject
		echo  clock.Mono
		want  bool
	}{
		{"echoes a frame from before the win", holder, start - 1, false},
		{"echoes the frame of the turn that won", holder, start, true},
		{"is about another process", restarted, start, false},
	} {
		var q Inquiry
		q.Ask(holder, start, start)
		q.Hear(&Note{Denied: []Subject{c.about}}, c.echo)
		if q.Denied(holder, start) != c.want {
			t.Errorf("%s: should count is %t", c.name, c.want)
		}
	}
}

// The holder may have come back between the two, and renewed the second range.
func TestLaterElectionNeedsALaterAnswer(t *testing.T) {
	var q Inquiry
	answer := &Note{Denied: []Subject{holder}}
	if !q.Ask(holder, start, start) || q.Ask(holder, start, start+1) || !q.Hear(answer, start+5) || q.Hear(answer, start+6) {
		t.Error("a question and its answer should each be news once")
	}
	if !q.Ask(holder, start+7, start+7) || q.Denied(holder, start+7) || !q.Denied(holder, start) {
		t.Error("the first election's answer should serve for it alone")
	}
	if !q.Hear(answer, start+7) || !q.Denied(holder, start+7) {
		t.Error("a fresh answer should serve for the second")
	}
}

func TestQuestionIsRepeatedUntilNobodyWantsIt(t *testing.T) {
	var q Inquiry
	q.Ask(holder, start, start)
	q.Ask(restarted, start-1, start+1)
	for i, want := range []Note{{Asking: []Subject{holder, restarted}, Won: start}, {Asking: []Subject{restarted}, Won: start}, {}} {
		var got Note
		q.Fill(&got, start.Add(questionLife)+clock.Mono(i))
		if !cmp.Equal(got, want) {
			t.Errorf("frame %d: got %+v", i, got)
		}
	}
}

func TestReply(t *testing.T) {
	var r Reply
	until := func(Subject) clock.Mono { return start }
	for _, step := range []struct {
		name          string
		won, now, due clock.Mono
		denied        bool
	}{
		{"while it vouches", 1, start - 1, start, false},
		{"as that ends", 1, start, start, true},
		{"the answer is repeated, in frames that go anyway", 1, start + 1, clock.Never, true},
		{"another election wants one at once", 2, start + 2, start, true},
	} {
		var n Note
		r.Hear(&Note{Asking: []Subject{holder}, Won: step.won})
		due := r.Due(until)
		r.Fill(&n, until, step.now)
		if due != step.due || slices.Contains(n.Denied, holder) != step.denied {
			t.Errorf("%s: due at %d, denying %v", step.name, due, n.Denied)
		}
	}
}

func FuzzNote(f *testing.F) {
	check := func(t testing.TB, want Note) {
		var got Note
		r := wire.NewReader(want.Encode(nil))
		if err := got.Decode(&r); err != nil || r.More() || !cmp.Equal(got, want, cmpopts.EquateEmpty()) {
			t.Fatalf("%+v came back as %+v, %v", want, got, err)
		}
	}
	for _, seed := range []Note{{}, {Promise: Promise{Streak: 1, Heartbeat: at(2)}, Asking: []Subject{holder, restarted}, Won: 3, Denied: []Subject{restarted}}} {
		check(f, seed)
		f.Add(seed.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var n Note
		if r := wire.NewReader(data); n.Decode(&r) == nil {
			check(t, n)
		}
	})
}
