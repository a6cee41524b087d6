package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
)

// trialBalanceTimeout is the default of --timeout, since one request reads every account.
const trialBalanceTimeout = time.Hour

func newLedgerTrialBalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trial-balance",
		Short: "Add up every account's balance at one moment",
		Long: `Add up the balances of all accounts by currency, as they stood at one moment. Posts
and transfers may go on meanwhile. Every transfer is counted whole or not at all,
so a currency that only transfers have moved adds up to zero. With --at, only the
entries that are effective by the end of that day count.

Accounts that have no currency are added up under "none". The cursor lets
'ledger feed' go on from that moment.`,
		Example: `  leasekeeper ledger trial-balance
  leasekeeper ledger trial-balance --at 2027-01-31
  leasekeeper ledger trial-balance --prefix east/ --json`,
		Args: arguments(0, 0),
	}
	prefix, at := addAccountPrefixFlag(cmd), addAtFlag(cmd)
	cluster := addLedgerFlags(cmd)
	cluster.timeout, cmd.Flag("timeout").DefValue = trialBalanceTimeout, trialBalanceTimeout.String()
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return cluster.withLedger(func(books api.LedgerClient) error {
			status := func() string { return "adding up the accounts, which needs all their ranges to be up" }
			resp, err := meanwhile(cmd, status, func() (*api.TrialBalanceResponse, error) {
				return books.TrialBalance(cmd.Context(), &api.TrialBalanceRequest{Prefix: prefix(), At: string(*at)})
			})
			if err != nil {
				return err
			}
			return printTrialBalance(cmd, resp)
		})
	}
	return cmd
}

func printTrialBalance(cmd *cobra.Command, resp *api.TrialBalanceResponse) error {
	result := struct {
		Totals   map[string]string `json:"totals"`
		Accounts int64             `json:"accounts,string"`
		Time     string            `json:"time"`
		Cursor   string            `json:"cursor"`
		Undated  int64             `json:"undated_accounts,string,omitempty"`
	}{map[string]string{}, resp.Accounts, markTime(resp.Mark.GetUnixMilli()), resp.Mark.GetCursor(), resp.UndatedAccounts}
	for currency, total := range resp.Totals {
		result.Totals[cmp.Or(currency, "none")] = total
	}
	if result.Undated > 0 {
		cmd.PrintErrf("warning: a transfer at that midnight may be counted in part, since release 0.4 dated each leg by itself, and later made entries in %s\n", count(result.Undated, "account"))
	}
	return printResult(cmd, result, func(w io.Writer) {
		fmt.Fprintln(w, "CURRENCY\tTOTAL")
		for _, currency := range slices.Sorted(maps.Keys(result.Totals)) {
			fmt.Fprintf(w, "%s\t%s\n", currency, result.Totals[currency])
		}
		fmt.Fprintf(w, "%s at %s, with the cursor %s\n", count(result.Accounts, "account"), result.Time, result.Cursor)
	})
}
