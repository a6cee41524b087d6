package transport

import (
	"testing"
	"time"
)

func TestAPeerIsTriedOnlyOnceItsAddressHasHadTimeToTurnUp(t *testing.T) {
	t.Parallel()
	a, began := start(t, "c", 1), time.Now()
	a.peer.Store(&member{})
	for !a.Tried(2) {
		if time.Since(began) > time.Minute {
			t.Fatal("a peer with no address is waited for for ever")
		}
		a.Send(2, []byte("frame"))
		time.Sleep(10 * time.Millisecond)
	}
	if waited := time.Since(began); waited < openTimeout {
		t.Errorf("it was given up after %v", waited)
	}
}
