package quota

import (
	"testing"
	"testing/synctest"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestSlowCallersLeaveRoomForAPromptOne(t *testing.T) {
	// Three callers take all that they may, and then move so many bytes a second.
	awaitBeside := func(perSecond int64) (err error) {
		synctest.Test(t, func(t *testing.T) {
			q := New(64, "64 things")
			l, began := Laggards{Short: q.Short}, time.Now()
			for caller, amount := range []int{48, 12, 3} {
				claim, err := q.Try(Caller(caller), amount)
				if err != nil {
					t.Fatal(err)
				}
				done := l.Await(Link{Moved: func() int64 { return perSecond * int64(time.Since(began)/time.Second) }, Cut: claim.Release})
				defer done()
			}
			_, err = q.Await(t.Context(), 3, 8)
		})
		return err
	}
	known.Failure(t, "slow-callers-hold-memory", awaitBeside(32<<10))
	if err := awaitBeside(1 << 10); err != nil {
		t.Errorf("beside callers that have all but stalled: %v", err)
	}
}
