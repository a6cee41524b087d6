package sheet

import (
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// Statement writes one account's entries, with columns that Read takes too.
type Statement struct {
	out               *csv.Writer
	account, currency string
}

// NewStatement writes the columns' names. The caller must Flush.
func NewStatement(w io.Writer, m ledger.Merchant, currency string) (*Statement, error) {
	s := &Statement{out: csv.NewWriter(w), account: textCell(m.Name()), currency: textCell(currency)}
	return s, s.out.Write([]string{"account", "seq", "date", "time", "id", "amount", "balance", "currency", "data", "kind", "transfer", "effective"})
}

// Add writes an entry.
func (s *Statement) Add(e *api.LedgerEntry) error {
	number := func(n int64) string { return strconv.FormatInt(n, 10) }
	return s.out.Write([]string{
		s.account, number(e.Seq), e.Date, Time(e), textCell(e.Id + string(e.RawId)),
		number(e.Amount), number(e.Balance), s.currency, textCell(string(e.Data)), string(KindOf(e)), textCell(e.Transfer), e.EffectiveDate,
	})
}

// Flush writes what is buffered.
func (s *Statement) Flush() error {
	s.out.Flush()
	return s.out.Error()
}

// Time returns an entry's time as in RFC 3339, or nothing if it has none.
func Time(e *api.LedgerEntry) string {
	if e.UnixMilli == nil {
		return ""
	}
	return time.UnixMilli(*e.UnixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
}
