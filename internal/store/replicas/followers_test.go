package replicas

import (
	"testing"
	"time"
)

func TestAFarFollowerOfABusyRangeIsKeepingUp(t *testing.T) {
	// Such a follower was measured to be about 3,750 entries behind.
	if got := entriesInFlight(9000, 340*time.Millisecond); got < 3750 || got > 9000 {
		t.Errorf("it may lack %d entries", got)
	}
	if got := entriesInFlight(0, 0); got != leastTakeOverLag {
		t.Errorf("that of an idle range may lack %d", got)
	}
}
