package support

import (
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
)

// about asks, in term 5, about process 1.
func about(id ranges.ID) Question {
	return Question{Range: id, Term: 5, Asker: 2, About: Subject{Node: 9, Process: 1}}
}

// supporting returns a Giver that has promised a period from start.
func supporting() *Giver {
	g := new(Giver)
	g.Heartbeat(1, at(1), start, start, MaxLength)
	return g
}

func TestSecondHeartbeat(t *testing.T) {
	for _, c := range []struct {
		name string
		// These count from the first one.
		arrived, now, length, streak, until clock.Mono
	}{
		{"just in time", period - 1, period - 1, period, 0, 2*period - 1},
		{"as the promise ends", period, period, period, 0, 2 * period},
		{"long after it has ended", 9 * period, 9 * period, period, 0, 10 * period},
		{"in time, but handled after it has ended", period - 1, period, period, 0, 2*period - 1},
		{"a short promise does not shorten the first", 5, 5, 10, 0, period},
	} {
		g := supporting()
		g.Heartbeat(1, at(2), start+c.arrived, start+c.now, c.length.Sub(0))
		p := g.Promise(1, start+c.now)
		if until, _ := g.Ask(about(1), start+c.now); p.Streak != start+c.streak || p.Heartbeat != at(2) || p.Length != c.length.Sub(0) || until != start+c.until {
			t.Errorf("%s: promises %+v until %d", c.name, p, until-start)
		}
	}
}

// An answer that names no range leaves the end of the streak as the only bar to the old holder.
func TestAQuestionDuringALapseEndsTheStreak(t *testing.T) {
	for _, arrived := range []clock.Mono{period - 1, period} {
		g := supporting()
		if until, named := g.Ask(about(1), start+period); until != start+period || named {
			t.Errorf("it answers %d, and named is %t", until-start, named)
		}
		g.Heartbeat(1, at(2), start+arrived, start+period, MaxLength)
		if p := g.Promise(1, start+period); p.Streak != start+period {
			t.Errorf("after a heartbeat that arrived at %d it promises %+v", arrived, p)
		}
	}
}

func TestANameOutlastsALapse(t *testing.T) {
	g := supporting()
	g.Ask(about(1), start)
	if p := g.Promise(1, start+period); p.Streak != 0 {
		t.Errorf("during the lapse it promises %+v", p)
	}
	g.Heartbeat(1, at(2), start+2*period, start+2*period, MaxLength)
	if p := g.Promise(1, start+2*period); p.Streak != start || !slices.Equal(p.Names, []Name{{1, 5}}) {
		t.Errorf("after the lapse it promises %+v", p)
	}
}

func TestHeartbeatThatIsRepeatedOrTooOldMakesNoPromise(t *testing.T) {
	if supporting().Heartbeat(1, at(1), start, start+5, MaxLength) || supporting().Heartbeat(1, at(2), start+1, start+period+1, MaxLength) {
		t.Error("it promised")
	}
}

func TestPromiseOutlastsThePeersRestarts(t *testing.T) {
	g := supporting()
	g.Heartbeat(2, at(1), 0, start+5, MaxLength)
	g.Heartbeat(3, at(1), 0, start+6, MaxLength)
	if until, named := g.Ask(about(1), start+7); until != start+period || named || g.Promise(1, start+7).Streak != 0 {
		t.Errorf("got %+v", g)
	}
	if g.Idle(start+period-1) || !g.Idle(start+period) {
		t.Error("it should become idle as that promise ends")
	}
}

// A node is heard, then a copy of it, and then the node again.
func TestPromiseOutlastsAReturnToItsProcess(t *testing.T) {
	g := supporting()
	first := g.Promise(1, start)
	g.Heartbeat(2, at(1), start, start, MaxLength/4)
	g.Heartbeat(1, at(2), start, start, MaxLength/4)
	if until, _ := g.Ask(about(1), start); until != start+period || g.Promise(1, start).Streak <= first.Streak {
		t.Errorf("it answers %d, and promises %+v after %+v", until-start, g.Promise(1, start), first)
	}
}

func TestNameStaysUntilItsReceipt(t *testing.T) {
	g := supporting()
	g.Ask(about(1), start)
	first := g.Promise(1, start)
	g.Ask(about(2), start)
	g.Heartbeat(1, at(2), start+5, start+5, MaxLength)
	if p := g.Promise(1, start+5); p.Streak != first.Streak || !slices.Equal(p.Names, []Name{{1, 5}, {2, 5}}) {
		t.Fatalf("after two questions it promises %+v", p)
	}
	if due := slices.Concat(g.Settle(2, Receipt{first.Streak, 9}), g.Settle(1, Receipt{first.Streak - 1, 9})); len(due) > 0 {
		t.Errorf("receipts for another process and another streak settled %v", due)
	}
	due := g.Settle(1, Receipt{first.Streak, first.Serial})
	if p := g.Promise(1, start+5); !slices.Equal(due, []Question{about(1)}) || !slices.Equal(p.Names, []Name{{2, 5}}) {
		t.Errorf("a receipt for the first name settled %v, and left %v", due, p.Names)
	}
}

func TestAnotherQuestionAboutARangeNeedsAnotherReceipt(t *testing.T) {
	g, late := supporting(), about(1)
	late.Term = 4
	g.Ask(about(1), start)
	first := g.Promise(1, start)
	if _, named := g.Ask(about(1), start); named {
		t.Error("a repeat was named again")
	}
	g.Ask(late, start)
	if due := g.Settle(1, Receipt{first.Streak, first.Serial}); len(due) > 0 || !slices.Equal(g.Promise(1, start).Names, []Name{{1, 5}}) {
		t.Errorf("it settled %v, and names %v", due, g.Promise(1, start).Names)
	}
}

func TestOneNameTooManyEndsTheStreak(t *testing.T) {
	g := supporting()
	for id := range ranges.ID(MaxNames) {
		g.Ask(about(id), start)
	}
	full := g.Promise(1, start)
	until, _ := g.Ask(about(MaxNames), start)
	g.Heartbeat(1, at(2), start, start, MaxLength)
	if next := g.Promise(1, start); len(full.Names) != MaxNames || until != start+period || next.Streak <= full.Streak || len(next.Names) > 0 {
		t.Errorf("after %d names it answers %d and promises %+v", len(full.Names), until-start, next)
	}
}

func TestADateCoversEveryPromiseThatMayBeRunning(t *testing.T) {
	g := supporting()
	g.Heartbeat(1, at(6), start+5, start+5, 10)
	date := g.Date(1, start+5)
	if want := (Date{Heartbeat: at(6).Mono, Length: MaxLength - at(6).Mono.Sub(at(1).Mono)}); date != want {
		t.Errorf("after a long promise and a short one, the date is %+v, and not %+v", date, want)
	}
	if early, same := date.Due(date.Heartbeat-1, 70), date.Due(date.Heartbeat, 70); early != clock.Never || same != clock.Mono(70).Add(date.Length) {
		t.Errorf("it is due at %d by an earlier heartbeat, and at %d by its own", early, same)
	}
	g.Heartbeat(2, at(1), start+6, start+6, 10)
	g.Heartbeat(1, at(7), start+7, start+7, 10)
	if date := g.Date(1, start+period-1); date != (Date{}) {
		t.Errorf("it has forgotten a promise that still runs, and gives the date %+v", date)
	}
}
