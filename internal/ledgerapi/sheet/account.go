package sheet

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"tallybrook.example/leasekeeper/ledger"
)

// Account has a file's rows for one account.
type Account struct {
	Merchant ledger.Merchant
	// FirstLine is where the first of them starts.
	FirstLine int
	// packed takes about as much room as the rows' text. A short row's Row takes seven times as much.
	packed []byte
}

func (a *Account) add(row Row) {
	var timeIsDay int64
	if row.TimeIsDay {
		timeIsDay = 1
	}
	// No valid time is before 1970, so -1 can stand for none.
	for _, n := range [...]int64{int64(row.Line), row.Amount, max(row.Time.UnixMilli(), -1), int64(slices.Index(kinds, row.Kind)), int64(row.Effective), timeIsDay} {
		a.packed = binary.AppendVarint(a.packed, n)
	}
	for _, text := range [...]string{row.ID, row.Currency, string(row.Data)} {
		a.packed = append(binary.AppendVarint(a.packed, int64(len(text))), text...)
	}
}

// Rows yields the rows in the file's order, with their times to the millisecond.
func (a *Account) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		rest := a.packed
		number := func() int64 {
			n, size := binary.Varint(rest)
			rest = rest[size:]
			return n
		}
		text := func() (b []byte) {
			size := number()
			b, rest = slices.Clip(rest[:size]), rest[size:]
			return b
		}
		for len(rest) > 0 {
			row := Row{Merchant: a.Merchant, Line: int(number())}
			row.Amount = number()
			if unixMilli := number(); unixMilli >= 0 {
				row.Time = time.UnixMilli(unixMilli).UTC()
			}
			row.Kind, row.Effective, row.TimeIsDay = kinds[number()], ledger.Date(number()), number() != 0
			row.ID, row.Currency, row.Data = string(text()), string(text()), text()
			if !yield(row) {
				return
			}
		}
	}
}
