package ledger

import (
	"errors"
	"sync/atomic"
	"testing"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
)

func TestPostAllHasAnUnknownOutcomeOnlyIfItFailsAfterPosting(t *testing.T) {
	for room := range int64(2) {
		s := newMarket(t)
		var writes atomic.Int64
		s.intercept.Store(new(func(*api.Request) bool { return writes.Add(1) > room }))
		_, err := New(unhurried{s.ledger(nil).transactor}).PostAll(t.Context(), shop, firstPosts(300))
		if !errors.Is(err, client.ErrDiskFull) || errors.Is(err, client.ErrOutcomeUnknown) != (room > 0) {
			t.Errorf("with room for %d batches, got %v", room, err)
		}
	}
}

// A caller that is told of an unknown outcome repeats the call, and must come to hear what stops it.
func TestARepeatOfPostAllThatPostsNothingNamesItsObstacle(t *testing.T) {
	s := newMarket(t)
	l := New(unhurried{s.ledger(nil).transactor})
	for repeats := range 2 {
		var writes atomic.Int64
		s.intercept.Store(new(func(*api.Request) bool { return writes.Add(1) > 1 }))
		_, err := l.PostAll(t.Context(), shop, firstPosts(300))
		if !errors.Is(err, client.ErrDiskFull) || errors.Is(err, client.ErrOutcomeUnknown) != (repeats == 0) {
			t.Errorf("after %d repeats, got %v", repeats, err)
		}
	}
}
