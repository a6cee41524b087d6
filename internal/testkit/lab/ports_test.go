package lab

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func isReserved(n Node) bool {
	release, err := reserve([]Node{n})
	release()
	return err != nil
}

func TestAFreePortIsReservedAndStillFree(t *testing.T) {
	first, err := FreePort(context.Background(), 2)
	if err != nil {
		t.Fatal(err)
	}
	last := nodeAt(first, 1)
	if err := checkPorts([]Node{last}); err != nil {
		t.Error(err)
	}
	// The collector closes a socket that nothing refers to.
	for range 3 {
		runtime.GC()
	}
	if !isReserved(last) {
		t.Error("another caller could be given the same ports")
	}
}

func TestAReservationEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	first, err := FreePort(ctx, 1)
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); isReserved(nodeAt(first, 0)); time.Sleep(time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatal("the ports are still reserved")
		}
	}
}
