package batch

import (
	"bytes"
	"fmt"
	"strconv"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// maxDigits is the most that a 64-bit integer has, without its sign.
const maxDigits = 19

// fielded is an Add or an integer condition, each of which names one of the
// integers in a value.
type fielded interface {
	GetField() uint32
	GetFields() uint32
}

// counters is a value that has been read as integers.
type counters struct {
	values [MaxFields]int64
	count  int
}

// readCounters reads a value of exactly count integers, which are all 0 if the key
// is missing. Any other value undoes the batch, so that a program which expects one
// layout of the value can never change another.
func readCounters(key []byte, r Record, count int) (counters, error) {
	c := counters{count: count}
	if !r.Exists() {
		return c, nil
	}
	rest := r.Value
	for i := range count {
		digits, after, more := bytes.Cut(rest, []byte{' '})
		n, err := strconv.ParseInt(string(digits), 10, 64)
		if err != nil || more != (i < count-1) {
			return c, notInteger(key, count)
		}
		c.values[i], rest = n, after
	}
	return c, nil
}

// Integer returns one of the count integers in r, or false if r does not hold just so many.
func Integer(r Record, position, count int) (int64, bool) {
	c, err := readCounters(nil, r, count)
	return c.values[position], err == nil
}

func notInteger(key []byte, count int) error {
	if count == 1 {
		return undo(api.Code_CODE_NOT_INTEGER, fmt.Sprintf("key %q does not hold a 64-bit decimal integer", key))
	}
	return undo(api.Code_CODE_NOT_INTEGER, fmt.Sprintf("key %q does not hold %d decimal integers with a space between each two", key, count))
}

func (c *counters) appendTo(buf []byte) []byte {
	for i, n := range c.values[:c.count] {
		if i > 0 {
			buf = append(buf, ' ')
		}
		buf = strconv.AppendInt(buf, n, 10)
	}
	return buf
}

func (e *Evaluator) add(add *api.Add, out *api.OpResult) error {
	if e.Dated && e.Stage != Committing && account.GoesRoundRules(add) {
		return undo(api.Code_CODE_INVALID, account.Rebuild)
	}
	found, err := e.data.load(add.Key)
	if err != nil {
		return err
	}
	field, count := e.Rules.field(add)
	c, err := readCounters(add.Key, found.now, count)
	if err != nil {
		return err
	}
	was := c.values[field]
	sum := was + add.Delta
	if (sum > was) != (add.Delta > 0) {
		return undo(api.Code_CODE_OVERFLOW, fmt.Sprintf("adding %d to %d in key %q overflows 64 bits", add.Delta, was, add.Key))
	}
	sum = max(sum, e.clockOr(add.ClockUnit, e.Rules.raiseTo(add)))
	switch {
	case add.Min != nil && sum < *add.Min:
		return undo(api.Code_CODE_OUT_OF_BOUNDS, fmt.Sprintf("key %q would be %d, below the minimum of %d", add.Key, sum, *add.Min))
	case add.Max != nil && sum > *add.Max:
		return undo(api.Code_CODE_OUT_OF_BOUNDS, fmt.Sprintf("key %q would be %d, above the maximum of %d", add.Key, sum, *add.Max))
	}
	out.Number, c.values[field] = sum, sum
	e.set(found, c.appendTo(e.data.scratch.take(count*(len(" -")+maxDigits), chunkBytes)[:0]), 0)
	return nil
}
