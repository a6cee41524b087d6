package recovery

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

var noon = time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)

// generation is where the ranges of the epoch begin.
func (o outset) generation() uint64 {
	var desc ranges.Descriptor
	desc.StartEpoch(o.epoch, nil, 0, 0)
	return desc.Generation
}

// recoverAt plans from one survivor of five, which last heard from a holder at the given time.
func recoverAt(t *testing.T, now time.Time, revision int64, heard time.Time) outset {
	t.Helper()
	census := censusOf([]uint32{1}, []held{{node: 1, id: 9, generation: 3, term: 7, edit: func(c *api.RangeCopy) {
		c.Revision, c.HeardUnixMilli = revision, max(heard.UnixMilli(), 0)
	}}})
	census.Taken = now
	plan, err := NewPlan(census, Options{})
	if err != nil || len(plan.Ranges) != 1 || plan.Ranges[0].Desc.Generation != plan.outset.generation() {
		t.Fatalf("got %+v, %v", plan, err)
	}
	return plan.outset
}

// The first recovery's range then takes 100,000 writes, an election and a move in each second.
func TestARecoveryPassesAnEarlierOneThatItsDiskMissed(t *testing.T) {
	for name, revision := range map[string]int64{
		"a cluster made by init":         500,
		"one that was just restored":     noon.Add(-time.Second).UnixMicro(),
		"one that is ahead of the clock": noon.Add(time.Hour).UnixMicro(),
	} {
		first, second := recoverAt(t, noon.Add(time.Minute), revision, noon), recoverAt(t, noon.Add(2*time.Minute), revision, noon)
		if second.revision <= first.revision+60*100_000 || second.term <= first.term+60 || second.generation() <= first.generation()+60*4 {
			t.Errorf("%s: the first begins at %+v, and the second at %+v", name, first, second)
		}
	}
}

// A restore begins at the time in microseconds, so it passes a recovery that does not gain on that.
func TestARecoveryTakesNoRevisionPastTheClock(t *testing.T) {
	restored, now := noon.Add(-time.Second).UnixMicro(), noon.Add(time.Minute)
	for name, heard := range map[string]time.Time{"a copy that had a holder": noon, "one that never had": {}} {
		if got := recoverAt(t, now, restored, heard).revision; got != now.UnixMicro() {
			t.Errorf("%s: it begins at %d, at the time %d", name, got, now.UnixMicro())
		}
	}
}

func TestARecoveryLeapsIfItsClockIsBehind(t *testing.T) {
	reached := noon.Add(-time.Minute).UnixMicro()
	for _, now := range []time.Time{noon.Add(-time.Hour), time.Unix(0, 0)} {
		if got := recoverAt(t, now, reached, noon); got.revision < reached+revisionLeap || got.term < 7+termLeap || got.generation() < 3+ranges.GenerationLeap {
			t.Errorf("at %v it begins at %+v", now, got)
		}
	}
}

func TestTwoRecoveriesOfARestoredClusterBeginAtDifferentTerms(t *testing.T) {
	ahead := noon.Add(time.Hour).UnixMicro()
	restored := &api.RangeCopy{Revision: ahead, Last: &api.LogPosition{Term: uint64(ahead)}, HeardUnixMilli: noon.UnixMilli()}
	var first, second outset
	first.pass(restored, noon.Add(time.Minute))
	if second.pass(restored, noon.Add(2*time.Minute)); second.term < first.term+termLeap {
		t.Errorf("the first begins at %+v, and the second at %+v", first, second)
	}
}

// The cluster was restored at noon, three hours ahead of the clock, and has had few writes.
func TestARecoveryFromAFresherCopyPassesAnEarlierOne(t *testing.T) {
	ahead := noon.Add(3 * time.Hour).UnixMicro()
	recoverAfter := func(now, heard time.Duration) outset {
		census := censusOf([]uint32{1}, []held{{node: 1, id: 9, generation: 3, term: uint64(ahead), edit: func(c *api.RangeCopy) {
			c.Revision, c.HeardUnixMilli = ahead+100, noon.Add(heard).UnixMilli()
		}}})
		census.Taken, census.View.Rules.Restore = noon.Add(now), placement.Restore{FirstID: clock.Wall(noon.UnixNano()), Revision: ahead}
		plan, err := NewPlan(census, Options{})
		if err != nil {
			t.Fatal(err)
		}
		return plan.outset
	}
	first, second := recoverAfter(10*time.Minute, time.Minute), recoverAfter(11*time.Minute, 9*time.Minute)
	if second.revision <= first.revision+60*100_000 || second.term < first.term+termLeap {
		t.Errorf("the first begins at %+v, and the second at %+v", first, second)
	}
	if got, now := recoverAfter(6*time.Hour, 5*time.Hour).revision, noon.Add(6*time.Hour).UnixMicro(); got != now {
		t.Errorf("six hours on it begins at %d, at the time %d", got, now)
	}
}

// The cluster was restored at noon, three hours ahead of the clock, from a backup with IDs that were dated 15 minutes ahead.
func TestNoCopyOfARestoredClusterTakesARecoveryPastTheNext(t *testing.T) {
	ahead := noon.Add(3 * time.Hour).UnixMicro()
	restore := placement.Restore{Revision: ahead, Planned: clock.Wall(noon.UnixNano()), FirstID: clock.Wall(noon.Add(15 * time.Minute).UnixNano())}
	recoverFrom := func(heard, now time.Time) outset {
		census := censusOf([]uint32{1}, []held{{node: 1, id: 9, generation: 3, term: uint64(ahead), edit: func(c *api.RangeCopy) {
			c.Revision, c.HeardUnixMilli = ahead+100, max(heard.UnixMilli(), 0)
		}}})
		census.Taken, census.View.Rules.Restore = now, restore
		plan, err := NewPlan(census, Options{})
		if err != nil {
			t.Fatal(err)
		}
		return plan.outset
	}
	for _, after := range []time.Duration{5 * time.Minute, time.Hour} {
		now := noon.Add(after)
		second := recoverFrom(now, now.Add(time.Minute))
		for name, heard := range map[string]time.Time{
			"from before the first ID":              noon.Add(time.Minute),
			"that never had a holder":               {},
			"whose holder's clock is a little fast": now.Add(200 * time.Millisecond),
		} {
			if first := recoverFrom(heard, now); second.revision <= first.revision+60*100_000 || second.term < first.term+termLeap {
				t.Errorf("after %v, from a copy %s: the first begins at %+v, and the second at %+v", after, name, first, second)
			}
		}
	}
	for _, now := range []time.Time{noon.Add(-time.Hour), noon.Add(time.Minute)} {
		if got := recoverFrom(noon.Add(10*time.Minute), now); got.revision < ahead+revisionLeap {
			t.Errorf("with a clock that is behind, at %v, it begins at %+v", now, got)
		}
	}
}

func TestRebuiltRangesStartWithTheLatestBooksOfAnyCopy(t *testing.T) {
	with := func(node uint32, id uint64, start, end string, terms *api.BooksTerms) held {
		return held{node: node, id: id, generation: 2, start: start, end: end, term: 2, index: 10, edit: func(c *api.RangeCopy) { c.Books = terms }}
	}
	p, err := NewPlan(censusOf([]uint32{4, 5}, []held{
		with(4, 9, "", "m", &api.BooksTerms{Revision: 8, Closed: 100, Strict: true}), with(5, 9, "", "m", nil),
		with(5, 10, "m", "", &api.BooksTerms{Revision: 5, Closed: 130}),
	}), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := p.outset.books; got == nil || got.Closed != 130 || !got.Strict {
		t.Errorf("the ranges would start with %+v", got)
	}
}
