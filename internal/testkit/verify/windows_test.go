package verify

import (
	"testing"
	"time"
)

func TestOnlyAStopUnderWrongClocksExcusesAHoleInTheWindows(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	whole, holed := []window{{at(1), at(200)}}, []window{{at(1), at(100)}, {at(103), at(200)}}
	for name, c := range map[string]struct {
		course  backupCourse
		windows []window
		right   bool
	}{
		"one window":                {backupCourse{beginnings: 2}, whole, true},
		"no window":                 {backupCourse{beginnings: 2}, nil, false},
		"a stop under wrong clocks": {backupCourse{at(90), []time.Time{at(30), at(93)}, 2}, holed, true},
		"right clocks":              {backupCourse{time.Time{}, []time.Time{at(93)}, 2}, holed, false},
		"wrong clocks only later":   {backupCourse{at(110), []time.Time{at(93)}, 2}, holed, false},
		"stops at other times":      {backupCourse{at(50), []time.Time{at(84), at(104)}, 2}, holed, false},
		"a hole that goes on":       {backupCourse{at(90), []time.Time{at(93)}, 2}, []window{{at(1), at(100)}, {at(109), at(200)}}, false},
		"a stop within the hole":    {backupCourse{at(90), []time.Time{at(102)}, 2}, holed, false},
		"a hole between two stops":  {backupCourse{at(90), []time.Time{at(93), at(155)}, 2}, []window{{at(1), at(100)}, {at(160), at(200)}}, false},
		"a log that began again":    {backupCourse{at(90), []time.Time{at(93)}, 3}, holed, false},
	} {
		if err := c.course.judge(c.windows); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
	for asked, want := range map[int64]int64{50: 50, 102: 100, 103: 103} {
		if got := restoredFor(holed, at(asked)); got.Unix() != want {
			t.Errorf("second %d gave %d", asked, got.Unix())
		}
	}
}
