package transport

import (
	"io"
	"testing"
	"time"
)

// The sender's window stays shut for longer than progressTimeout, though bytes are taken all the time.
func TestASnapshotThatArrivesSlowlyIsNotCutOff(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	b.snapshot = func(r io.Reader) error {
		for began := time.Now(); time.Since(began) < progressTimeout+2*time.Second; time.Sleep(time.Second) {
			if _, err := io.CopyN(io.Discard, r, 32<<10); err != nil {
				return err
			}
		}
		_, err := io.Copy(io.Discard, r)
		return err
	}
	must(t, a.sendSnapshot(2, make([]byte, 8<<20)))
}
