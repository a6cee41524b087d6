package main

import "testing"

func TestABackupOfSeveralMomentsIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		numbers []int64
		floor   int64
		broken  int
	}{
		"one instant":           {[]int64{18, 19, 20, 12, 13, 14, 15, 16, 17}, 20, 0},
		"in the first lap":      {[]int64{0, 1, 2, 0, 0, 0, 0, 0, 0}, 1, 0},
		"one range is behind":   {[]int64{18, 19, 20, 12, 13, 14, 15, 16, 8}, 1, 1},
		"one range is ahead":    {[]int64{18, 19, 20, 12, 22, 14, 15, 16, 17}, 1, 1},
		"older than its outset": {[]int64{18, 19, 20, 12, 13, 14, 15, 16, 17}, 21, 1},
	} {
		p := &promise{}
		if checkRelay(p, c.numbers, c.floor); p.broken != c.broken {
			t.Errorf("%s: broken %d times", name, p.broken)
		}
	}
}
