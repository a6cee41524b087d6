// Package jsonint writes 64-bit integers as JSON strings. Most readers of JSON hold
// a number as a float, and silently round one that is past 2^53.
package jsonint

import (
	"encoding/json"
	"fmt"
)

// Wide is an integer that is written as a string. It is read from a string or, since
// earlier versions wrote one, from a number.
type Wide[T ~int64 | ~uint64] struct{ N T }

// MarshalJSON gives the number in decimal, in quotes.
func (w Wide[T]) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, `"%d"`, w.N), nil }

// UnmarshalJSON takes a number, with quotes or without.
func (w *Wide[T]) UnmarshalJSON(data []byte) error {
	var digits json.Number
	if err := json.Unmarshal(data, &digits); err != nil {
		return err
	}
	return json.Unmarshal([]byte(digits), &w.N)
}
