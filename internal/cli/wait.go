package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

const (
	firstPoll, slowestPoll = 100 * time.Millisecond, 2 * time.Second
	// maxFailedPolls rides out a restart of the node that is asked.
	maxFailedPolls = 15
)

// await shows what check says remains, until it says nothing. It gives up after
// limit, unless that is 0. The work itself goes on in the cluster regardless.
func await(cmd *cobra.Command, limit time.Duration, check func() (remains string, err error)) error {
	report, failed := newProgress(cmd), 0
	for pause := firstPoll; ; pause = min(2*pause, slowestPoll) {
		remains, err := check()
		switch {
		case err != nil:
			remains = "progress is unknown: " + err.Error()
			failed++
		case remains == "":
			return nil
		default:
			failed = 0
		}
		if failed == maxFailedPolls || limit > 0 && time.Since(report.began) >= limit {
			return fmt.Errorf("not finished after %v: %s\nThe cluster goes on with it: repeat the command to wait again", time.Since(report.began).Round(time.Second), remains)
		}
		report.print(remains)
		select {
		case <-time.After(pause):
		case <-cmd.Context().Done():
			return errors.New("interrupted. The cluster goes on with it: repeat the command to wait again")
		}
	}
}

// progress reports long work on standard error: a line when something has
// changed, at most each second, and a reminder when nothing has.
type progress struct {
	w           io.Writer
	began, last time.Time
	line        string
}

func newProgress(cmd *cobra.Command) *progress {
	return &progress{w: cmd.ErrOrStderr(), began: time.Now()}
}

func (p *progress) print(line string) {
	gap := time.Second
	if line == p.line {
		gap = 10 * time.Second
	}
	if time.Since(p.last) >= gap {
		p.line, p.last = line, time.Now()
		fmt.Fprintf(p.w, "[%v] %s\n", time.Since(p.began).Round(time.Second), safeLines(line))
	}
}

// meanwhile runs work, and reports what status says each second until it returns.
func meanwhile[T any](cmd *cobra.Command, status func() string, work func() (T, error)) (result T, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = work()
	}()
	for report, tick := newProgress(cmd), time.Tick(time.Second); ; {
		select {
		case <-tick:
			report.print(status())
		case <-done:
			return result, err
		}
	}
}
