package lab

import "testing"

func TestACensusCountsAMovedLeaseOnce(t *testing.T) {
	census := Census{
		1: {{Range: 7, Sequence: 1}, {Range: 8, Sequence: 1}, {Range: 9, Sequence: 1}},
		2: {{Range: 7, Sequence: 2, Preferred: true}, {Range: 1, Sequence: 1, System: true, Preferred: true}},
	}
	if got, want := census.Counts(), (Counts{User: 3, System: 1, Home: 1}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := census.Busiest([]NodeID{1, 2, 3}); got != 2 {
		t.Errorf("the busiest is node %d, want the holder of the system range", got)
	}
}
