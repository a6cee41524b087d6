package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/lease"
	"tallybrook.example/leasekeeper/internal/rules/replica"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestACopyIsDatedByItsLastRenewal(t *testing.T) {
	const now = clock.Wall(1e18)
	var st replica.State
	for _, renewed := range []clock.Wall{now.Add(time.Hour), now} {
		st.Lease = st.Lease.Extend(lease.Period{Expires: renewed.Add(8 * time.Second), Length: 8 * time.Second})
	}
	var wrong error
	if late := HeardAt(&st) - now.UnixMilli(); late != 0 {
		wrong = fmt.Errorf("the copy is dated %d ms too late", late)
	}
	known.Failure(t, "loss-dated-too-late", wrong)
}
