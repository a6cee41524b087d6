package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
	"tallybrook.example/leasekeeper/ledger"
)

func newLedgerStatementCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Print an account's entries, oldest first",
		Long: `Print an account's entries, oldest first. An entry's date is the day in UTC on which
it was committed, whatever time its poster gave it. So the statement of a day
that is over never changes.`,
		Example: `  leasekeeper ledger statement east/42 --from 2027-01-01 --to 2027-01-31
  leasekeeper ledger statement east/42 --csv > statement.csv`,
	}
	from := cmd.Flags().String("from", "", "the first `DATE`, such as 2027-01-01")
	to := cmd.Flags().String("to", "", "the last `DATE`, which is included")
	asCSV := cmd.Flags().Bool("csv", false, "print CSV for a spreadsheet")
	return onAccount(cmd, func(a accountCall) error {
		if *asCSV && wantsJSON(cmd) {
			return usagef(cmd, "give --csv or --json, not both")
		}
		state, err := a.state(cmd)
		if err != nil {
			return err
		}
		// Nothing is printed until the dates have been accepted.
		page, err := a.Statement(cmd.Context(), &api.StatementRequest{Merchant: a.merchant, FromDate: *from, ToDate: *to, Limit: ledger.MaxList})
		if err != nil {
			return err
		}
		// Without an end, the statement of a busy account might never finish.
		last := state.Entries
		if *to != "" {
			if last = page.LastSeq; !page.Final {
				cmd.PrintErrf("%s is not over in UTC, or the disks are too full to record that, so this statement may still grow.\n", *to)
			}
		}
		each := func(visit func(*api.LedgerEntry) error) error { return a.eachEntry(cmd, page, last, visit) }
		if !*asCSV {
			out := bufio.NewWriter(cmd.OutOrStdout())
			return cmp.Or(printStatement(cmd, out, each), out.Flush())
		}
		out, err := sheet.NewStatement(cmd.OutOrStdout(), a.account, state.Currency)
		if err != nil {
			return err
		}
		return cmp.Or(each(out.Add), out.Flush())
	})
}

// eachEntry shows visit the entries of a page, and those after it up to last.
func (a accountCall) eachEntry(cmd *cobra.Command, page *api.StatementResponse, last int64, visit func(*api.LedgerEntry) error) error {
	for {
		for _, e := range page.Entries {
			if err := visit(e); err != nil {
				return err
			}
		}
		if page.NextSeq == 0 {
			return nil
		}
		var err error
		page, err = a.Statement(cmd.Context(), &api.StatementRequest{Merchant: a.merchant, After: page.Bookmark, LastSeq: &last, Limit: ledger.MaxList})
		if err != nil {
			return fmt.Errorf("the statement is incomplete: %w", err)
		}
	}
}

type statementLine struct {
	Seq       int64      `json:"seq,string"`
	Date      string     `json:"date"`
	Time      string     `json:"time,omitempty"`
	ID        blob       `json:"id"`
	Amount    int64      `json:"amount,string"`
	Balance   int64      `json:"balance,string"`
	Data      blob       `json:"data"`
	Kind      sheet.Kind `json:"kind"`
	Transfer  string     `json:"transfer,omitempty"`
	Effective string     `json:"effective,omitempty"`
}

// statementColumns has fixed widths, since a statement is printed as it comes.
const statementColumns = "%8v  %-10v  %14v  %14v  %-8v  %v"

func (l statementLine) String() string {
	if len(l.Data) == 0 {
		return fmt.Sprintf(statementColumns, l.Seq, l.Date, l.Amount, l.Balance, l.Kind, l.ID)
	}
	return fmt.Sprintf(statementColumns+"\t%v", l.Seq, l.Date, l.Amount, l.Balance, l.Kind, l.ID, l.Data)
}

func printStatement(cmd *cobra.Command, w io.Writer, each func(func(*api.LedgerEntry) error) error) error {
	if !wantsJSON(cmd) {
		fmt.Fprintf(w, statementColumns+"\n", "ENTRY", "DATE", "AMOUNT", "BALANCE", "KIND", "ID AND DATA")
	}
	lines := newList[statementLine](cmd, w, "entries")
	err := each(func(e *api.LedgerEntry) error {
		return lines.add(statementLine{e.Seq, e.Date, sheet.Time(e), append(e.RawId, e.Id...), e.Amount, e.Balance, e.Data, sheet.KindOf(e), e.Transfer, e.EffectiveDate})
	})
	if err == nil {
		lines.end()
	}
	return err
}
