package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/ledgerapi/sheet"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/ledger"
)

func newLedgerCommand() *cobra.Command {
	cmd := group("ledger", "Keep accounts: open them, move money, and check the books",
		newLedgerOpenCommand(),
		newLedgerPostCommand(),
		newLedgerTransferCommand(),
		newLedgerShowCommand(),
		newLedgerReverseCommand(),
		newLedgerHoldCommand(),
		newLedgerCaptureCommand(),
		newLedgerAdjustHoldCommand(),
		newLedgerVoidCommand(),
		newLedgerHoldsCommand(),
		newLedgerBalanceCommand(),
		newLedgerStatementCommand(),
		newLedgerFeedCommand(),
		newLedgerImportCommand(),
		newLedgerReconcileCommand(),
		newLedgerTrialBalanceCommand(),
		newLedgerCloseCommand(),
		newLedgerMoveCommand(),
		newLedgerFreezeCommand(),
		newLedgerUnfreezeCommand(),
		newLedgerLowerFloorCommand(),
		newLedgerClosePeriodCommand(),
		newLedgerBooksCommand(),
		newLedgerRetentionCommand(),
	)
	cmd.Long = cmd.Short + `.

An account is a region and a number, such as east/42. Amounts are whole numbers
of the currency's smallest unit. Every command is safe to repeat. It exits 3 if
it was declined, and 4 if it may have happened. With --json, an error is the last
line of standard error, in the form {"error":"conflict","message":"..."}.`
	return cmd
}

// addLedgerFlags is addClusterFlags for a command whose own flags have been added. It keeps
// those from being read from the environment, since a forgotten variable must not move money.
func addLedgerFlags(cmd *cobra.Command) *cluster {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { explicit(cmd.Flags(), flag.Name) })
	cluster := addClusterFlags(cmd, certs.Client)
	cluster.checkLedger = func(books api.LedgerClient) error { return checkNewFlags(cmd, books) }
	return cluster
}

// accountCall is a command's way to the account that is its argument.
type accountCall struct {
	api.LedgerClient
	account  ledger.Merchant
	merchant *api.Merchant
}

// onAccount makes cmd call run with the account that is its one argument.
func onAccount(cmd *cobra.Command, run func(accountCall) error) *cobra.Command {
	cluster := addLedgerFlags(cmd)
	cmd.Args = arguments(1, 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m, err := ledger.ParseMerchant(args[0])
		if err != nil {
			return usagef(cmd, "%w", err)
		}
		return cluster.withLedger(func(books api.LedgerClient) error { return run(accountCall{books, m, ledgerapi.Merchant(m)}) })
	}
	return cmd
}

func (a accountCall) name() blob { return blob(a.account.Name()) }

// state fails unless the account has been opened.
func (a accountCall) state(cmd *cobra.Command) (*api.Account, error) {
	state, err := a.GetAccount(cmd.Context(), &api.AccountRequest{Merchant: a.merchant})
	return state, adviseOpening(err)
}

func adviseOpening(err error) error {
	if ledgerErrorName(err) == "no-account" {
		return fmt.Errorf("%w\nCheck its name, or open it with 'leasekeeper ledger open'", err)
	}
	return err
}

// amountFlag is always in decimal, where pflag's own integers would read 0100 as 64.
type amountFlag struct{ value *int64 }

func (f *amountFlag) Type() string { return "AMOUNT" }

func (f *amountFlag) String() string {
	if f.value == nil {
		return ""
	}
	return strconv.FormatInt(*f.value, 10)
}

func (f *amountFlag) Set(text string) error {
	amount, err := sheet.ParseAmount(text)
	f.value = &amount
	return err
}

// money returns an amount with its currency, if it has one.
func money(amount int64, currency string) string {
	return strings.TrimSpace(fmt.Sprint(amount, " ", safeLines(currency)))
}

type accountResult struct {
	Account  blob   `json:"account"`
	Currency string `json:"currency"`
	Closed   bool   `json:"closed"`
	Floor    *int64 `json:"floor,string,omitempty"`
	Frozen   bool   `json:"frozen,omitempty"`
}

func newLedgerOpenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open ACCOUNT --currency CODE [--floor AMOUNT]",
		Short: "Open an account",
		Long: `Open an account, or give a currency to one that already has entries. An
account's currency never changes.

With --floor, every later debit or hold is declined if it would leave less than that
available. A repeat may give an open account a floor, or raise one, but not lower it.`,
		Example: `  leasekeeper ledger open east/42 --currency EUR
  leasekeeper ledger open east/43 --currency EUR --floor 0`,
	}
	currency := cmd.Flags().String("currency", "", "three capital letters, such as EUR")
	var floor floorFlag
	cmd.Flags().Var(&floor, "floor", "the least that any debit or hold may leave available")
	require(cmd, "currency")
	return onAccount(cmd, func(a accountCall) error {
		state, err := a.OpenAccount(cmd.Context(), &api.OpenAccountRequest{Merchant: a.merchant, Currency: *currency, Floor: floor.value})
		if err != nil {
			return err
		}
		return a.printState(cmd, state)
	})
}

func newLedgerCloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close ACCOUNT",
		Short: "Close an empty account for good",
		Long: `Close an empty account. Nothing can post to it afterwards, and it cannot be opened
again. Its statements can still be read.`,
		Example: "  leasekeeper ledger close east/42",
	}
	return onAccount(cmd, func(a accountCall) error {
		state, err := a.CloseAccount(cmd.Context(), &api.AccountRequest{Merchant: a.merchant})
		if err != nil {
			return err
		}
		return a.printState(cmd, state)
	})
}

type receiptResult struct {
	Account blob  `json:"account"`
	Seq     int64 `json:"seq,string"`
	Balance int64 `json:"balance,string"`
	Repeat  bool  `json:"repeat"`
}

func (r receiptResult) String() string {
	text := fmt.Sprintf("%s: entry %d left a balance of %d", r.Account, r.Seq, r.Balance)
	if r.Repeat {
		text += " (posted earlier)"
	}
	return text
}

func newLedgerPostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "post ACCOUNT --id ID --amount AMOUNT",
		Short: "Add one entry to an account",
		Long: `Add one entry to an open account. The first answer for an ID is final, so a repeat
changes nothing and prints that answer again. Exits 3 if the post was declined.`,
		Example: `  leasekeeper ledger post east/42 --id sale-1009 --amount 4000
  leasekeeper ledger post east/42 --id refund-1009 --amount=-250 --floor 0 --data 'one bag returned'`,
	}
	var amount, floor amountFlag
	id := cmd.Flags().String("id", "", "a name for the post that is unique in the account")
	cmd.Flags().Var(&amount, "amount", "in the currency's smallest unit, and negative for a debit")
	cmd.Flags().Var(&floor, "floor", "decline the post if it would leave less than this")
	data := cmd.Flags().String("data", "", "text to keep with the entry")
	effective := addEffectiveFlag(cmd)
	require(cmd, "id", "amount")
	return onAccount(cmd, func(a accountCall) error {
		// The service's Post would open a mistyped account by itself.
		if _, err := a.state(cmd); err != nil {
			return err
		}
		posting := &api.Posting{Id: *id, Amount: *amount.value, Floor: floor.value, Data: []byte(*data), EffectiveDate: string(*effective)}
		r, err := a.Post(cmd.Context(), &api.PostRequest{Merchant: a.merchant, Posting: posting})
		if err != nil {
			return err
		}
		result := receiptResult{a.name(), r.Seq, r.Balance, r.Repeat}
		return printWritten(cmd, result, func(w io.Writer) { fmt.Fprintln(w, result) })
	})
}

func newLedgerBalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance ACCOUNT",
		Short: "Print an account's balance",
		Long: `Print an account's balance. With --at, only the entries that are effective by the
end of that day count. Holds have no dates, so nothing then counts as held.`,
		Example: `  leasekeeper ledger balance east/42
  leasekeeper ledger balance east/42 --at 2027-01-31`,
	}
	at := addAtFlag(cmd)
	return onAccount(cmd, func(a accountCall) error {
		state, err := a.state(cmd)
		if err == nil && *at != "" {
			var then *api.BalanceResponse
			then, err = a.Balance(cmd.Context(), &api.BalanceRequest{Merchant: a.merchant, At: string(*at)})
			state = &api.Account{Currency: state.Currency, Balance: then.GetBalance(), Available: then.GetBalance()}
		}
		if err != nil {
			return err
		}
		return printResult(cmd, struct {
			Balance   int64  `json:"balance,string"`
			Held      int64  `json:"held,string"`
			Available int64  `json:"available,string"`
			Floor     *int64 `json:"floor,string,omitempty"`
			Frozen    bool   `json:"frozen,omitempty"`
		}{state.Balance, state.Held, state.Available, state.Floor, state.Frozen}, func(w io.Writer) {
			text := money(state.Balance, state.Currency)
			if state.Closed {
				text += " (closed)"
			} else if state.Held != 0 {
				text += fmt.Sprintf(" (%d held, %d available)", state.Held, state.Available)
			}
			fmt.Fprintln(w, text+rulesText(state))
		})
	})
}
