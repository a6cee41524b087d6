package lab

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const maxRTT = 10_000

// RTT is the round trips east-central, east-west and central-west, in
// milliseconds. It is a command-line flag's value.
type RTT [3]float64

// DefaultRTT is what the time targets are stated for.
var DefaultRTT = RTT{30, 75, 45}

// OneWay returns the delay from one region to another.
func (r RTT) OneWay(from, to string) time.Duration {
	a, b := slices.Index(Regions[:], from), slices.Index(Regions[:], to)
	if a == b || a < 0 || b < 0 {
		return 0
	}
	return time.Duration(r[a+b-1] / 2 * float64(time.Millisecond))
}

// Set reads three round trips, or one that stands for all three.
func (r *RTT) Set(text string) error {
	fields := strings.Split(text, ",")
	if len(fields) == 1 {
		fields = slices.Repeat(fields, len(r))
	}
	if len(fields) != len(r) {
		return fmt.Errorf("want three round trips, such as %v, or 0", DefaultRTT)
	}
	var parsed RTT
	for i, field := range fields {
		ms, err := strconv.ParseFloat(strings.TrimSpace(field), 64)
		if inRange := ms >= 0 && ms <= maxRTT; err != nil || !inRange {
			return fmt.Errorf("%q is not a number of milliseconds from 0 to %d", field, maxRTT)
		}
		parsed[i] = ms
	}
	*r = parsed
	return nil
}

func (r RTT) String() string { return fmt.Sprintf("%g,%g,%g", r[0], r[1], r[2]) }

// Type names the value in a command's help.
func (RTT) Type() string { return "ms,ms,ms" }
