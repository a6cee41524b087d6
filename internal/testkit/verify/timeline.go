package verify

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// timeline is the run's one true clock, and its record for a person. It is safe
// for concurrent use.
type timeline struct {
	began time.Time

	mu  sync.Mutex
	out io.Writer
}

// now is monotonic, and no fault reaches it.
func (t *timeline) now() time.Duration { return time.Since(t.began) }

// note writes a line under both the time of day, as the nodes' logs have it, and
// the run's time, as histories have it.
func (t *timeline) note(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprintf(t.out, "%s %12v  %s\n", time.Now().Format("15:04:05.000"), t.now().Round(time.Millisecond), fmt.Sprintf(format, args...))
}

// loadAverage tells a slow machine from a slow store.
func loadAverage() (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	load, err := proc.LoadAvg()
	if err != nil {
		return 0, err
	}
	return load.Load1, nil
}
