package health

import (
	"reflect"
	"slices"
	"testing"

	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

func TestWhatAWitnessProves(t *testing.T) {
	// Process 10 wrote 101 to 200, and process 20 is running.
	accused := History{{10, 100}, {20, 200}}
	for _, c := range []struct {
		name               string
		process            ranges.ProcessID
		position           ranges.LogPosition
		trusted, undoubted bool
	}{
		{"nothing was seen", 0, 0, true, false},
		{"the running process", 20, 900, true, false},
		{"the last write of an earlier one", 10, 200, true, false},
		{"a write past that", 10, 201, false, true},
		{"a process before the history", 5, 100, true, false},
		{"a write that such a process could not have made", 5, 101, false, false},
		{"another directory's process, though it wrote less", 15, 150, false, false},
	} {
		witness := Party{History: History{{1, 0}}, Saw: ranges.HighWater{Process: c.process, Position: c.position}}
		believing, doubting := Party{History: accused}, Party{History: accused, Saw: ranges.HighWater{Process: 2, Position: 1}}
		if witness.Trusts(believing) != c.trusted || witness.ProvesOld(believing) == c.trusted || witness.ProvesOld(doubting) != c.undoubted {
			t.Errorf("%s: trusted %t, proved old %t, and by a witness that is itself doubted %t",
				c.name, witness.Trusts(believing), witness.ProvesOld(believing), witness.ProvesOld(doubting))
		}
	}
}

func TestAHistoryIsBoundedAndOutlastsACrashLoop(t *testing.T) {
	h := History{{1, 0}}
	for process := range ranges.ProcessID(100) {
		h = h.With(Start{2 + process, 50})
	}
	if !slices.Equal(h, History{{1, 0}, {101, 50}}) {
		t.Errorf("after a crash loop: %v", h)
	}
	for i := range 100 {
		h = h.With(Start{ranges.ProcessID(200 + i), ranges.LogPosition(200 + i)})
	}
	if len(h) != maxStarts || h[maxStarts-1].Process != 299 {
		t.Errorf("after many starts: %v", h)
	}
	sent, got := Party{h, ranges.HighWater{Process: 7, Position: 8}, true}, Party{}
	r := wire.NewReader(sent.Encode(nil))
	if err := got.Decode(&r); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("decoded %v, %v", got, err)
	}
}
