package client

import "time"

// A batch may use the store's clock, which is the time at which the leaseholder
// runs it. Each use also takes the caller's own time. That stands in for the store's clock
// on a node of release 0.2. A commuting part's conditions take the time at which it votes.

// ClockDigits is how many bytes of a value PutWithClock replaces.
const ClockDigits = 13

// GetWithClock is Get, whose result also has the store's clock as its Number, in Unix milliseconds.
// A node of release 0.2 gives 0.
func GetWithClock(key string) Op {
	op := Get(key)
	op.p.GetGet().WithClock = true
	return op
}

// IsNow is Is, with the store's clock as the constant. The clock counts whole units since 1970,
// and a unit is a whole number of milliseconds up to 49 days.
func (f Field) IsNow(is Comparison, unit time.Duration, own time.Time) Condition {
	millis, count := inUnits(unit, own)
	c := f.Is(is, count)
	c.p.ClockUnit = millis
	return c
}

// RaiseToNow is Raise, to the store's clock as IsNow counts it.
func (f Field) RaiseToNow(unit time.Duration, own time.Time) Op {
	millis, count := inUnits(unit, own)
	op := f.Raise(count)
	op.p.GetAdd().ClockUnit = millis
	return op
}

func inUnits(unit time.Duration, t time.Time) (millis uint32, count int64) {
	millis = clamp(int(max(1, unit.Milliseconds())))
	return millis, t.UnixMilli() / int64(millis)
}

// PutWithClock is Put, and writes the store's clock, in Unix milliseconds, over the ClockDigits bytes
// of value that start at offset. Put the caller's own time there. No splice may come after offset.
func PutWithClock(key string, value []byte, offset int, splices ...Splice) Op {
	op := Put(key, value, splices...)
	op.p.GetPut().ClockEnd = clamp(offset + ClockDigits)
	return op
}
