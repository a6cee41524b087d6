package backup

import (
	"fmt"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/ops/backup/backuplog"
	"tallybrook.example/leasekeeper/internal/testkit/known"
)

// Shard 0 goes on saving, so its writes could be restored if the other's did not have to fit them.
func TestAnOutageOfOneShardLeavesOnlyTheLastSecondsUnsaved(t *testing.T) {
	const promised, firstMissed, lastSaved = 15 * time.Second, 10, 14
	for name, duringOutage := range map[string]func(s sketch, number int64){
		"it cannot reach the storage": func(sketch, int64) {},
		"one of its ranges is down, so its mark stands still": func(s sketch, number int64) {
			h, err := s.header(t.Context(), 1, firstMissed-1)
			s.check(err)
			segment, err := backuplog.Encode(backuplog.Header{Place: s.place(1, number), Mark: h.Mark}, nil)
			s.check(err)
			s.check(s.log(1).Put(t.Context(), backuplog.Name(number), segment))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			for number := int64(firstMissed); number <= lastSaved; number++ {
				s.save(0, number)
				duringOutage(s, number)
			}
			unsavedAt := func(second int64) time.Duration {
				found, err := s.survey(t.Context())
				s.check(err)
				now := time.Unix(second, 0)
				_, moment, err := choose(found.reaches, now)
				s.check(err)
				return now.Sub(moment)
			}
			var bug error
			if unsaved := unsavedAt(10 * lastSaved); unsaved > promised {
				bug = fmt.Errorf("the last %v cannot be restored", unsaved)
			}
			known.Failure(t, "backup-waits-out-an-outage", bug)
			if unsaved := unsavedAt(10 * (firstMissed - 1)); unsaved > promised {
				t.Errorf("so cannot the %v before the outage", unsaved)
			}
		})
	}
}
