package lab

import "testing"

func TestAFreePortIsReservedAndStillFree(t *testing.T) {
	first, err := FreePort(2)
	if err != nil {
		t.Fatal(err)
	}
	last := []Node{nodeAt(first, 1)}
	if err := checkPorts(last); err != nil {
		t.Error(err)
	}
	release, err := reserve(last)
	defer release()
	if err == nil {
		t.Error("another caller could be given the same ports")
	}
}
