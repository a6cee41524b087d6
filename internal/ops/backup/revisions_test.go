package backup

import (
	"errors"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/testkit/known"
)

func TestARestoreStartsAboveAnEarlierOneThatWasRecovered(t *testing.T) {
	const recoveryLeap = 1 << 32
	m := Manifest{Began: time.Now()}
	earlier, later := m.firstRevision(m.Began.Add(time.Hour)), m.firstRevision(m.Began.Add(time.Hour+time.Minute))
	if later <= earlier {
		t.Fatalf("the later restore starts at %d, and the earlier at %d", later, earlier)
	}
	var err error
	if later <= earlier+recoveryLeap {
		err = errors.New("a recovery has taken the earlier cluster past it")
	}
	known.Failure(t, "revisions-after-recovery", err)
}
