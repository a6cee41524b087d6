package health

import (
	"testing"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/base/wire"
)

func TestRolledBack(t *testing.T) {
	for _, c := range []struct {
		name string
		saw  ranges.HighWater
		want bool
	}{
		{"never seen", ranges.HighWater{}, false},
		{"it started where it was last seen", ranges.HighWater{Process: 1, Position: 50}, false},
		{"it lost one write", ranges.HighWater{Process: 1, Position: 51}, true},
		{"it has written since it started", ranges.HighWater{Process: 2, Position: 51}, false},
		{"its process ID was rolled back too", ranges.HighWater{Process: 3, Position: 51}, true},
	} {
		if got := RolledBack(2, 50, c.saw); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}

func FuzzHeader(f *testing.F) {
	check := func(t testing.TB, want Header) {
		var got Header
		r := wire.NewReader(want.Encode(nil))
		if err := got.Decode(&r); err != nil || r.More() || got != want {
			t.Fatalf("%+v came back as %+v, %v", want, got, err)
		}
	}
	seed := Header{
		Process: 1, Sent: clock.Time{Wall: -2, Mono: 3}, Progress: 4, EchoProcess: 5, Echo: 6, EchoHeld: 7, Started: 8, Synced: 9,
		HighWater: ranges.HighWater{Process: 10, Position: 11}, Flags: Sharing | Behind, Strain: Strained, Work: Work{Leases: 12, Load: 13},
	}
	check(f, seed)
	f.Add(seed.Encode(nil))
	seed.Work.Forecast = Forecast{Capacity: 14, Bequest: 15, Inheritance: 16}
	check(f, seed)
	seed.Edition = 17
	check(f, seed)
	f.Add(seed.Encode(nil))
	seed.Promptness, seed.Strain = Promptness{Tail: 17, Recent: 18, Slow: true}, Lagging
	check(f, seed)
	f.Add(seed.Encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var h Header
		if r := wire.NewReader(data); h.Decode(&r) == nil {
			check(t, h)
		}
	})
}

func TestStrainedKeepsTheNumberThatRelease04GaveIt(t *testing.T) {
	// Only the two numbers of its work follow it.
	if encoded := (&Header{Strain: Strained}).Encode(nil); encoded[len(encoded)-3] != 2 {
		t.Errorf("it is encoded as % x", encoded)
	}
}
