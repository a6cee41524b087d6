package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

// dayFlag is a date in the books' time zone, or empty.
type dayFlag string

func (*dayFlag) Type() string     { return "DATE" }
func (f *dayFlag) String() string { return string(*f) }

func (f *dayFlag) Set(text string) error {
	*f = dayFlag(text)
	_, err := ledger.ParseDate(text)
	return err
}

func addEffectiveFlag(cmd *cobra.Command) *dayFlag {
	day := new(dayFlag)
	cmd.Flags().Var(day, "effective", "the day in the books' time zone from which it counts, such as 2027-01-31 (default today)")
	return day
}

func addAtFlag(cmd *cobra.Command) *dayFlag {
	day := new(dayFlag)
	cmd.Flags().Var(day, "at", "count only the entries that are effective by the end of this day, such as 2027-01-31")
	return day
}

// checkNewFlags fails if cmd has been given a flag that the cluster cannot use yet. A node of release 0.4 would ignore it.
func checkNewFlags(cmd *cobra.Command, books api.LedgerClient) (err error) {
	given := false
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		switch flag.Value.(type) {
		case *dayFlag, *floorFlag, *refsFlag, metadataFlag:
			given = true
		default:
			given = given || flag.Name == "keep-open" || flag.Name == "events"
		}
	})
	if given {
		_, err = books.GetBooks(cmd.Context(), new(api.GetBooksRequest))
	}
	return err
}

func newLedgerBooksCommand() *cobra.Command {
	return group("books", "Show or change what holds for all accounts", newLedgerBooksShowCommand(), newLedgerBooksSetCommand())
}

func newLedgerBooksShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show",
		Short:   "Print the books' settings, and the last day that has been closed",
		Example: "  leasekeeper ledger books show",
		Args:    arguments(0, 0),
	}
	cluster := addLedgerFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return cluster.withLedger(func(books api.LedgerClient) error {
			resp, err := books.GetBooks(cmd.Context(), new(api.GetBooksRequest))
			if err != nil {
				return err
			}
			result := booksResultOf(resp)
			return printResult(cmd, result, result.print)
		})
	}
	return cmd
}

func newLedgerBooksSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set [--zone ZONE] [--strict]",
		Short: "Change the books' settings",
		Long: `Change the books' settings. They hold in every account once the command has ended.
The time zone decides the default effective date of later entries, and when a day
can be closed. No entry's date changes, and statements keep their days in UTC.

Strict books refuse plain posts, so money moves only by transfers between accounts that
have been opened. --strict=false allows them again.

With no setting, it gives every range the present ones again.`,
		Example: "  leasekeeper ledger books set --zone Europe/Berlin",
		Args:    arguments(0, 0),
	}
	zone := cmd.Flags().String("zone", "", "the time zone of the books' days, such as Europe/Berlin")
	strict := cmd.Flags().Bool("strict", false, "refuse plain posts")
	return changingBooks(cmd, func(books api.LedgerClient, _ []string) (*api.Books, error) {
		req := new(api.SetBooksRequest)
		if cmd.Flags().Changed("zone") {
			req.Zone = zone
		}
		if cmd.Flags().Changed("strict") {
			req.Strict = strict
		}
		return books.SetBooks(cmd.Context(), req)
	})
}

func newLedgerClosePeriodCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close-period DATE",
		Short: "Close every day up to a date, for good",
		Long: `Close every day up to DATE, which must be over in the books' time zone. That cannot
be undone. Once the command has ended, no balance as of such a day changes, and
a new entry that is effective on one is refused as period-closed.`,
		Example: "  leasekeeper ledger close-period 2027-01-31",
		Args:    arguments(1, 1),
	}
	return changingBooks(cmd, func(books api.LedgerClient, args []string) (*api.Books, error) {
		return books.ClosePeriod(cmd.Context(), &api.ClosePeriodRequest{Date: args[0]})
	})
}

// changingBooks makes cmd run a call that writes to every range.
func changingBooks(cmd *cobra.Command, call func(api.LedgerClient, []string) (*api.Books, error)) *cobra.Command {
	cluster := addLedgerFlags(cmd)
	cluster.timeout, cmd.Flag("timeout").DefValue = booksTimeout, booksTimeout.String()
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return cluster.withLedger(func(books api.LedgerClient) error {
			status := func() string { return "telling every range, which needs them all to be up" }
			resp, err := meanwhile(cmd, status, func() (*api.Books, error) { return call(books, args) })
			if err != nil {
				return err
			}
			result := booksResultOf(resp)
			return printWritten(cmd, result, result.print)
		})
	}
	return cmd
}

// booksTimeout is the default of --timeout. It is as long as a node works on one call.
const booksTimeout = 10 * time.Minute

type booksResult struct {
	Zone          string `json:"zone"`
	Strict        bool   `json:"strict"`
	ClosedThrough string `json:"closed_through"`
	Today         string `json:"today"`
}

func booksResultOf(b *api.Books) booksResult {
	return booksResult{b.Zone, b.Strict, b.ClosedThrough, b.Today}
}

func (b booksResult) print(w io.Writer) {
	fmt.Fprintf(w, "time zone\t%s\nstrict\t%t\ntoday\t%s\nclosed through\t%s\n", safeLines(b.Zone), b.Strict, b.Today, cmp.Or(b.ClosedThrough, "no day yet"))
}
