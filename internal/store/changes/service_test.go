package changes

import "testing"

func TestAFullDiskCostsOnlyTheHistoryBeyondItsShare(t *testing.T) {
	const disk = 1000
	for name, test := range map[string]struct {
		asked, size, spare, want int64
		squeezed                 bool
	}{
		"there is room":                  {size: 40, spare: 500, want: 100},
		"the disk is full":               {size: 40, spare: -200, want: 100},
		"less was asked for":             {asked: 50, size: 40, spare: -200, want: 50},
		"more was asked for, and fits":   {asked: 300, size: 250, spare: 500, want: 300},
		"more was asked for, and is cut": {asked: 300, size: 250, spare: -50, want: 200, squeezed: true},
		"it is cut only to its share":    {asked: 300, size: 250, spare: -200, want: 100, squeezed: true},
	} {
		if got, squeezed := (Retention{Bytes: test.asked}).maxBytes(test.size, disk, test.spare); got != test.want || squeezed != test.squeezed {
			t.Errorf("%s: the limit is %d, and squeezed is %v", name, got, squeezed)
		}
	}
}
