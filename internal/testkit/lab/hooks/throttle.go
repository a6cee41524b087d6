package hooks

import (
	"errors"
	"fmt"
	"os/exec"
	"time"
)

// stopper stops its parent for each number of seconds that it reads, and then answers. A process
// cannot resume itself, and no other of the lab's outlives the command that set the fault.
const stopper = `while read -r seconds; do kill -STOP $PPID; sleep "$seconds"; kill -CONT $PPID; echo; done`

// throttle lets the process run for only its share of each period, for as long as w lasts.
func (w *weather) throttle() error {
	cmd := exec.Command("sh", "-c", stopper)
	ask, askErr := cmd.StdinPipe()
	resumed, resumedErr := cmd.StdoutPipe()
	if err := errors.Join(askErr, resumedErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("a throttle needs a shell: %w", err)
	}
	go func() {
		defer cmd.Wait() //nolint:errcheck // It only reaps the shell, which ends with its input.
		defer ask.Close()
		for {
			select {
			case <-w.over:
				return
			case <-time.After(w.RunFor):
			}
			if _, err := fmt.Fprintf(ask, "%.3f\n", w.StopFor.Seconds()); err != nil {
				return
			}
			if _, err := resumed.Read(make([]byte, 1)); err != nil {
				return
			}
		}
	}()
	return nil
}
