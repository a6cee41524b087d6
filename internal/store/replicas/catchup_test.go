package replicas

import "testing"

func TestPingsGoFirstAndThenTheBusiestLeasesThatWaitToGoHome(t *testing.T) {
	want := []lackRank{
		{ping: true, homeward: true},
		{ping: true, load: 900},
		{homeward: true, load: 2},
		{homeward: true, load: 1},
		{load: 900},
		{},
	}
	var q lackQueue
	for _, i := range []int{3, 5, 0, 4, 2, 1} {
		q.add(&lack{lackRank: want[i]})
	}
	for i := range want {
		if got := q.take().lackRank; got != want[i] {
			t.Errorf("number %d is %+v, want %+v", i, got, want[i])
		}
	}
}
