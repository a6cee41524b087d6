package backup

import (
	"testing"
	"time"
)

// A recovery relies on this to start above every restore, and below every later one.
func TestARestoreStartsFromTheTimeInMicroseconds(t *testing.T) {
	m := Manifest{Began: time.Now()}
	for _, after := range []time.Duration{time.Hour, time.Hour + time.Minute} {
		now := m.Began.Add(after)
		if got := m.firstRevision(now); got != now.UnixMicro() {
			t.Errorf("a restore at %d starts at %d", now.UnixMicro(), got)
		}
	}
}
