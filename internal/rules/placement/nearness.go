package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// RoundTrip is the time from region A to region B and back.
type RoundTrip struct {
	A, B string
	Time time.Duration
}

// Nearness is what init was told about the distances between regions. Where it is
// empty, a policy's own order says which region is nearest to its home.
type Nearness []RoundTrip

// compass orders the three conventional regions when nothing else does.
var compass = map[string][]string{
	"east":    {"central", "west"},
	"central": {"east", "west"},
	"west":    {"central", "east"},
}

// Validate checks that n is empty, or has each pair of regions exactly once. With
// a pair missing, a far region could pass for the nearest.
func (n Nearness) Validate(regions []string) error {
	for i, trip := range n {
		switch _, repeated := n[:i].between(trip.A, trip.B); {
		case trip.A == trip.B || !slices.Contains(regions, trip.A) || !slices.Contains(regions, trip.B):
			return fmt.Errorf("%w: the round trip from %q to %q must join two of the regions %q", ErrInvalid, trip.A, trip.B, regions)
		case trip.Time < 0:
			return fmt.Errorf("%w: the round trip from %q to %q is negative", ErrInvalid, trip.A, trip.B)
		case repeated:
			return fmt.Errorf("%w: the round trip from %q to %q is given twice", ErrInvalid, trip.A, trip.B)
		}
	}
	for i, a := range regions {
		for _, b := range regions[:i] {
			if _, given := n.between(a, b); !given && len(n) > 0 {
				return fmt.Errorf("%w: the round trip from %q to %q is missing: give every pair, or none", ErrInvalid, b, a)
			}
		}
	}
	return nil
}

func (n Nearness) between(a, b string) (time.Duration, bool) {
	for _, trip := range n {
		if trip.A == a && trip.B == b || trip.A == b && trip.B == a {
			return trip.Time, true
		}
	}
	return math.MaxInt64, false
}

// order ranks regions for a range's replicas: its home, the region nearest to
// that, its other preferred regions, and then the rest by distance. Home is the
// first of preferred that is in regions, and there must be one.
func (n Nearness) order(preferred, regions []string) []string {
	var order []string
	add := func(names []string) {
		for _, name := range names {
			if slices.Contains(regions, name) && !slices.Contains(order, name) {
				order = append(order, name)
			}
		}
	}
	add(preferred)
	home := order[0]
	add(compass[home])
	add(regions)
	slices.SortStableFunc(order[1:], func(a, b string) int {
		toA, _ := n.between(home, a)
		toB, _ := n.between(home, b)
		return cmp.Compare(toA, toB)
	})
	byDistance := order
	order = slices.Clone(byDistance[:min(2, len(byDistance))])
	add(preferred)
	add(byDistance)
	return order
}
