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
	Amount  int64     `json:"amount,string,omitempty"`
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
		result := a.holdResult(*id, resp)
		return printWritten(cmd, result, result.print)
	})
}

func (a accountCall) holdResult(id string, resp *api.LedgerHoldResponse) holdResult {
	return holdResult{Account: a.name(), Hold: blob(id), State: resp.State, Amount: resp.Held, Expires: expiryOf(resp.ExpiresUnixMilli), Repeat: resp.Repeat}
}

// expiryOf takes 0 for none.
func expiryOf(unixMilli int64) time.Time {
	if unixMilli == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}

func newLedgerAdjustHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adjust-hold ACCOUNT --hold ID --id ID [--amount AMOUNT] [--for DURATION]",
		Short: "Change a hold's amount or its time",
		Long: `Raise, lower, extend or shorten an open hold. Exits 3 if it has ended, or if a raise
was declined, which leaves it as it was. A repeat changes nothing.`,
		Example: "  leasekeeper ledger adjust-hold east/1 --hold order-7 --id tip-7 --amount 650 --for 24h --floor 0",
	}
	var amount, floor amountFlag
	hold := cmd.Flags().String("hold", "", "the hold's `ID`")
	id := cmd.Flags().String("id", "", "a name that is unique among the account's adjustments")
	cmd.Flags().Var(&amount, "amount", "what the hold is to reserve from now on")
	lasts := cmd.Flags().Duration("for", 0, "how long the hold is to last from now")
	cmd.Flags().Var(&floor, "floor", "decline a raise if it would leave less than this available")
	require(cmd, "hold", "id")
	return onAccount(cmd, func(a accountCall) error {
		req := &api.AdjustHoldRequest{Merchant: a.merchant, Hold: *hold, Id: *id, ForMillis: lasts.Milliseconds(), Floor: floor.value}
		if amount.value != nil {
			req.Amount = *amount.value
		}
		// The service would take either for one that was not given.
		if amount.value != nil && req.Amount == 0 || cmd.Flags().Changed("for") && req.ForMillis == 0 {
			return usagef(cmd, "a hold's amount and time are above zero: to end it, use 'leasekeeper ledger void'")
		}
		resp, err := a.AdjustHold(cmd.Context(), req)
		if err != nil {
			return conflictIsNo(err)
		}
		result := a.holdResult(*hold, resp)
		return printWritten(cmd, result, result.printAdjusted)
	})
}

func (r holdResult) printAdjusted(w io.Writer) {
	fmt.Fprintf(w, "%s: hold %s is %s", r.Account, r.Hold, r.State)
	if !r.Expires.IsZero() {
		fmt.Fprint(w, " for ", r.Amount, " until ", r.Expires.Format(time.RFC3339))
	}
	if r.Repeat {
		fmt.Fprint(w, " (changed earlier)")
	}
	fmt.Fprintln(w)
}

type openHoldResult struct {
	ID      blob      `json:"id"`
	Amount  int64     `json:"amount,string"`
	Expires time.Time `json:"expires"`
}

func newLedgerHoldsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "holds ACCOUNT",
		Short:   "List an account's open holds",
		Example: "  leasekeeper ledger holds east/1 --json",
	}
	return onAccount(cmd, func(a accountCall) error {
		result := struct {
			Holds []openHoldResult `json:"holds"`
		}{[]openHoldResult{}}
		for req := (&api.ListHoldsRequest{Merchant: a.merchant, Limit: ledger.MaxList}); ; {
			page, err := a.ListHolds(cmd.Context(), req)
			if err != nil {
				return adviseOpening(err)
			}
			for _, h := range page.Holds {
				result.Holds = append(result.Holds, openHoldResult{blob(h.Id), h.Amount, expiryOf(h.ExpiresUnixMilli)})
			}
			if req.After = page.Next; len(page.Next) == 0 {
				break
			}
		}
		return printResult(cmd, result, func(w io.Writer) {
			fmt.Fprintln(w, "HOLD\tAMOUNT\tEXPIRES")
			for _, h := range result.Holds {
				fmt.Fprintf(w, "%v\t%d\t%s\n", h.ID, h.Amount, h.Expires.Format(time.RFC3339))
			}
		})
	})
}

func newLedgerCaptureCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "capture ACCOUNT --hold ID --id ID --leg ACCOUNT=AMOUNT...",
		Short: "Transfer money that is held, and free the rest",
		Long: `Make a transfer that takes at most a hold's amount from its account, and free the
rest unless --keep-open is given. If that account is given no leg, it pays for all
the others. Exits 3 if the hold has already ended, or if the transfer was declined.`,
		Example: "  leasekeeper ledger capture east/1 --hold order-7 --id pay-7 --leg east/1=-450 --leg west/2=450",
	}
	hold := cmd.Flags().String("hold", "", "the hold's `ID`")
	keepOpen := cmd.Flags().Bool("keep-open", false, "leave the rest held, for further captures")
	flags := addTransferFlags(cmd)
	require(cmd, "hold", "leg")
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
		resp, err := a.Capture(cmd.Context(), &api.CaptureRequest{Merchant: a.merchant, Hold: *hold, Transfer: transfer, KeepOpen: *keepOpen})
		if err != nil {
			return flags.explain(err)
		}
		return printReceipts(cmd, transfer.Legs, resp.Receipts)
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
