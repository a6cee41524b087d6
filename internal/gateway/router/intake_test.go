package router

import (
	"context"
	"testing"

	"tallybrook.example/leasekeeper/api"
)

func TestCallsThatHaveGatheredAreTakenInBySlices(t *testing.T) {
	r := New(Config{})
	r.Close() // Each call then ends as it is taken in.
	ended := 0
	for range 2*intakeSlice + 1 {
		r.intake.calls = append(r.intake.calls, &call{ctx: context.Background(), req: readOf("k"), done: func(*api.Response, error) { ended++ }})
	}
	for turn, want := range []int{intakeSlice, 2 * intakeSlice, 2*intakeSlice + 1} {
		if more := r.takeIn(); ended != want || more != (turn < 2) {
			t.Fatalf("after turn %d, %d calls have been taken in, and more is %t", turn, ended, more)
		}
	}
}
