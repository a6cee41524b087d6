package backup

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestPinsAreGivenUpOnceHalfOfTheFreeSpaceHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readings := []uint64{1000, 2000, 500, 499, 0}
		err := guardSpace(t.Context(), func() (free uint64, _ error) {
			free, readings = readings[0], readings[1:]
			return free, nil
		})
		if !errors.Is(err, errNoSpace) || len(readings) != 1 {
			t.Errorf("got %v, with the readings %v still to come", err, readings)
		}
	})
}
