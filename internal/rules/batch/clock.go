package batch

import (
	"fmt"

	"tallybrook.example/leasekeeper/api"
)

const (
	// ClockDigits is the width of the clock in a value.
	ClockDigits = 13
	// maxClock, in the year 2286, is the last time that has that width.
	maxClock = 9_999_999_999_999
)

// clockOr returns the clock in the given unit if the batch asks for it and has one, and otherwise constant.
func (e *Evaluator) clockOr(unit uint32, constant int64) int64 {
	return clockOr(e.UnixMilli, unit, constant)
}

func clockOr(unixMilli int64, unit uint32, constant int64) int64 {
	if unit == 0 || unixMilli <= 0 {
		return constant
	}
	return min(unixMilli, maxClock) / int64(unit)
}

// FixClock turns a condition on the clock into one on the given reading, and leaves any other as it is.
func FixClock(c *api.Condition, unixMilli int64) {
	c.Number, c.ClockUnit = clockOr(unixMilli, c.ClockUnit, c.Number), 0
}

// withClock writes the clock into a put's value, which has been spliced already.
func (e *Evaluator) withClock(put *api.Put, value []byte) []byte {
	if put.ClockEnd == 0 || e.UnixMilli <= 0 {
		return value
	}
	if len(put.ValueSplices) == 0 {
		// The value is still the request's own memory.
		value = append(e.data.scratch.take(len(value), chunkBytes)[:0], value...)
	}
	// Every splice comes before the clock, so together they have moved it by the value's growth.
	end := int(put.ClockEnd) + len(value) - len(put.Value)
	appendPadded(value[:end-ClockDigits], min(e.UnixMilli, maxClock), ClockDigits)
	return value
}

func (c *checker) clock(put *api.Put) error {
	if put.ClockEnd == 0 || c.rules == Format1 {
		return nil
	}
	least := int64(ClockDigits)
	if n := len(put.ValueSplices); n > 0 {
		least += int64(put.ValueSplices[n-1].Offset)
	}
	if end := int64(put.ClockEnd); end < least || end > int64(len(put.Value)) {
		return fmt.Errorf("the clock would end at offset %d: its %d bytes must be in the value, after every splice", end, ClockDigits)
	}
	return nil
}

// Raises returns the least and the most that add may raise its sum to, whatever the clock reads.
func Raises(add *api.Add) (least, most int64) {
	constant := Current.raiseTo(add)
	if add.ClockUnit == 0 {
		return constant, constant
	}
	return min(constant, 0), max(constant, maxClock/int64(add.ClockUnit))
}
