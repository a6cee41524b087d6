package ranges

import (
	"testing"
	"time"
)

func TestAnEpochIsAboveAllThatItsOverrideKnewOfAndOtherwiseOrderedByTime(t *testing.T) {
	now := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	first := NextRecoveryEpoch(now, 7)
	if unaware := NextRecoveryEpoch(now.Add(time.Microsecond), 7); unaware <= first {
		t.Errorf("a later override that knew nothing of epoch %d started %d", first, unaware)
	}
	if slow := NextRecoveryEpoch(now.Add(-time.Hour), uint64(first)); slow <= first {
		t.Errorf("with a clock that is behind, epoch %d was followed by %d", first, slow)
	}
}

func TestWhichCopiesAHistoryContinues(t *testing.T) {
	var first, second Descriptor
	first.StartEpoch(100, &Descriptor{}, 3, 40)
	second.StartEpoch(300, &first, 100, 50)
	for _, c := range []struct {
		name        string
		epoch       RecoveryEpoch
		term, index uint64
		want        bool
	}{
		{"the source", 100, 100, 50, true},
		{"one write more than the source", 100, 100, 51, false},
		{"a shorter log of a later term", 100, 101, 45, false},
		{"the source of the recovery before", 0, 3, 40, true},
		{"a longer log of an earlier term, which was never committed", 0, 2, 90, true},
		{"a write that the recovery before gave up", 0, 3, 41, false},
		{"a recovery that this history knows nothing of", 200, 1, 1, false},
	} {
		if got := second.Continues(c.epoch, c.term, c.index); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}
