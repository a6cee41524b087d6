package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/ledger"
)

type holdResult struct {
	Account blob      `json:"account"`
	Hold    blob      `json:"hold"`
	State   string    `json:"state"`
	Expires time.Time `json:"expires,omitzero"`
	Repeat  bool      `json:"repeat,omitempty"`
}

func (r holdResult) print(w io.Writer) {
	fmt.Fprintf(w, "%s: hold %s is %s", r.Account, r.Hold, r.State)
	if !r.Expires.IsZero() {
		fmt.Fprint(w, " until ", r.Expires.Format(time.RFC3339))
	}
	if r.Repeat {
		fmt.Fprint(w, " (placed earlier)")
	}
	fmt.Fprintln(w)
}

func newLedgerHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hold ACCOUNT --id ID --amount AMOUNT --for DURATION",
		Short: "Reserve money in an account",
		Long: `Reserve money until it is captured, is voided or expires. The balance stays as it
is, and floors apply to what is not held. Exits 3 if the hold was declined.
From its first hold on, programs of release 0.2 can no longer post to an account.`,
		Example: "  leasekeeper ledger hold east/1 --id order-7 --amount 500 --for 10m --floor 0",
	}
	var amount, floor amountFlag
	id := cmd.Flags().String("id", "", "a name that is unique among the account's holds")
	cmd.Flags().Var(&amount, "amount", "in the currency's smallest unit")
	lasts := cmd.Flags().Duration("for", 0, "how long the hold lasts, such as 10m or 168h")
	cmd.Flags().Var(&floor, "floor", "decline the hold if it would leave less than this available")
	require(cmd, "id", "amount", "for")
	return onAccount(cmd, func(a accountCall) error {
		resp, err := a.Hold(cmd.Context(), &api.LedgerHoldRequest{Merchant: a.merchant, Id: *id, Amount: *amount.value, ForMillis: lasts.Milliseconds(), Floor: floor.value})
		if err != nil {
			return adviseOpening(err)
		}
		result := holdResult{Account: a.name(), Hold: blob(*id), State: resp.State, Repeat: resp.Repeat}
		if resp.ExpiresUnixMilli > 0 {
			result.Expires = time.UnixMilli(resp.ExpiresUnixMilli).UTC()
		}
		return printWritten(cmd, result, result.print)
	})
}

func newLedgerCaptureCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "capture ACCOUNT --hold ID --id ID --leg ACCOUNT=AMOUNT...",
		Short: "Transfer money that is held, and free the rest",
		Long: `Make a transfer that takes at most a hold's amount from its account, and free the
rest. If that account is given no leg, it pays for all the others. Exits 3 if the
hold has already ended, or if the transfer was declined.`,
		Example: "  leasekeeper ledger capture east/1 --hold order-7 --id pay-7 --leg east/1=-450 --leg west/2=450",
	}
	hold := cmd.Flags().String("hold", "", "the hold's `ID`")
	require(cmd, "hold")
	flags := addTransferFlags(cmd)
	return onAccount(cmd, func(a accountCall) error {
		if flags.legs.index(a.account) < 0 {
			own := accountAmount{account: a.account}
			for _, leg := range flags.legs {
				own.amount -= leg.amount // If this wraps round, the ledger finds that the legs do not add up.
			}
			flags.legs = slices.Insert(flags.legs, 0, own)
		}
		transfer, err := flags.request()
		if err != nil {
			return usagef(cmd, "%w", err)
		}
		resp, err := a.Capture(cmd.Context(), &api.CaptureRequest{Merchant: a.merchant, Hold: *hold, Transfer: transfer})
		if err != nil {
			return adviseOpening(err)
		}
		return flags.print(cmd, resp)
	})
}

func newLedgerVoidCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "void ACCOUNT --hold ID",
		Short:   "Free all that a hold has reserved",
		Long:    "Free all that a hold has reserved. Exits 3 if it has been captured or has expired.",
		Example: "  leasekeeper ledger void east/1 --hold order-7",
	}
	hold := cmd.Flags().String("hold", "", "the hold's `ID`")
	require(cmd, "hold")
	return onAccount(cmd, func(a accountCall) error {
		if _, err := a.Void(cmd.Context(), &api.VoidRequest{Merchant: a.merchant, Hold: *hold}); err != nil {
			return err
		}
		result := holdResult{Account: a.name(), Hold: blob(*hold), State: string(ledger.HoldVoided)}
		return printWritten(cmd, result, result.print)
	})
}
