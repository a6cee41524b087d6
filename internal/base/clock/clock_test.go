package clock

import (
	"testing"
	"time"
)

func TestBeforeNeedsBothClocks(t *testing.T) {
	deadline := Time{Wall: 1000, Mono: 50}
	for _, c := range []struct {
		name string
		now  Time
		want bool
	}{
		{"both just short", Time{999, 49}, true},
		{"the monotonic clock was stopped", Time{1000, 1}, false},
		{"the wall clock was stepped back", Time{1, 50}, false},
		{"both there", deadline, false},
	} {
		if got := c.now.Before(deadline); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func TestSystemReadingsAreAboveZeroAndNeverFall(t *testing.T) {
	first, second := System{}.Now(), System{}.Now()
	if first.Mono <= 0 || second.Mono < first.Mono {
		t.Errorf("read %d and then %d", first.Mono, second.Mono)
	}
}

func TestWallAgreesWithPackageTime(t *testing.T) {
	instant := time.Date(2027, 1, 5, 12, 0, 0, 999_999_999, time.UTC)
	if w := Wall(instant.UnixNano()); !w.Time().Equal(instant) || w.UnixMilli() != instant.UnixMilli() {
		t.Errorf("%v became %v, or %d ms", instant, w.Time(), w.UnixMilli())
	}
}
