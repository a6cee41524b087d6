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
		switch _, repeated := n[:i].Between(trip.A, trip.B); {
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
			if _, given := n.Between(a, b); !given && len(n) > 0 {
				return fmt.Errorf("%w: the round trip from %q to %q is missing: give every pair, or none", ErrInvalid, b, a)
			}
		}
	}
	return nil
}

func (t RoundTrip) joins(a, b string) bool { return t.A == a && t.B == b || t.A == b && t.B == a }

// Between returns the round trip of two regions, or the longest possible and false.
func (n Nearness) Between(a, b string) (time.Duration, bool) {
	for _, trip := range n {
		if trip.joins(a, b) {
			return trip.Time, true
		}
	}
	return math.MaxInt64, false
}

// Names reports whether n has a round trip of the region.
func (n Nearness) Names(region string) bool {
	return slices.ContainsFunc(n, func(trip RoundTrip) bool { return trip.A == region || trip.B == region })
}

// With returns n with trip in place of any between the same regions.
func (n Nearness) With(trip RoundTrip) Nearness {
	return append(slices.DeleteFunc(slices.Clone(n), func(old RoundTrip) bool { return old.joins(trip.A, trip.B) }), trip)
}

// extended adds the measured round trips that count for a policy. A region that came after init counts by its
// distance only where the policy names it. Otherwise its first node would be sent a replica of every range near it.
func (n Nearness) extended(measured Nearness, preferred []string) Nearness {
	counts := func(region string) bool { return slices.Contains(preferred, region) || n.Names(region) }
	all := slices.Clip(n)
	for _, trip := range measured {
		if counts(trip.A) && counts(trip.B) {
			all = append(all, trip)
		}
	}
	return all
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
		toA, _ := n.Between(home, a)
		toB, _ := n.Between(home, b)
		return cmp.Compare(toA, toB)
	})
	byDistance := order
	order = slices.Clone(byDistance[:min(2, len(byDistance))])
	add(preferred)
	add(byDistance)
	return order
}
