package rpc

import (
	"testing"

	"google.golang.org/grpc/metadata"
)

func TestACallersClockInAnyOtherUnitIsRefused(t *testing.T) {
	for given, taken := range map[string]bool{
		"1799595528500": true, "1799595528": false, "1799595528.5": false, "1799595528500000": false, "0": false, "": false,
	} {
		_, err := CallersClock(metadata.NewIncomingContext(t.Context(), metadata.Pairs(ClockKey, given)))
		if (err == nil) != taken {
			t.Errorf("a clock of %q gave %v", given, err)
		}
	}
}
