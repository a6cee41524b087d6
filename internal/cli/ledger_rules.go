package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// floorFlag is an account's stored floor.
type floorFlag struct{ amountFlag }

// rulesText describes an account's floor and freeze, each after a comma.
func rulesText(state *api.Account) (text string) {
	if state.Floor != nil {
		text = fmt.Sprintf(", with a floor of %d", *state.Floor)
	}
	if state.Frozen {
		text += ", frozen"
	}
	return text
}

func newLedgerFreezeCommand() *cobra.Command {
	return turning(api.LedgerClient.FreezeAccount, &cobra.Command{
		Use:   "freeze ACCOUNT",
		Short: "Have an account refuse debits",
		Long: `Have an account refuse new debits, holds and captures as frozen. Once the command has
ended, none applies until 'ledger unfreeze'. Credits, voids and expiries go on.
The refusal is not final, so a caller may repeat its call later with the same ID.`,
		Example: "  leasekeeper ledger freeze east/42",
	})
}

func newLedgerUnfreezeCommand() *cobra.Command {
	return turning(api.LedgerClient.UnfreezeAccount, &cobra.Command{
		Use:     "unfreeze ACCOUNT",
		Short:   "Let a frozen account take debits again",
		Example: "  leasekeeper ledger unfreeze east/42",
	})
}

func turning(call func(api.LedgerClient, context.Context, *api.AccountRequest, ...grpc.CallOption) (*api.Account, error), cmd *cobra.Command) *cobra.Command {
	return onAccount(cmd, func(a accountCall) error {
		state, err := call(a, cmd.Context(), &api.AccountRequest{Merchant: a.merchant})
		if err != nil {
			return adviseOpening(err)
		}
		return a.printState(cmd, state)
	})
}

func newLedgerLowerFloorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lower-floor ACCOUNT --floor AMOUNT",
		Short: "Lower an account's stored floor",
		Long: `Lower an account's stored floor. That needs the right to write its keys, so that a
caller which the floor binds cannot. 'ledger open' gives a floor, or raises one.`,
		Example: "  leasekeeper ledger lower-floor east/42 --floor=-5000",
	}
	var floor amountFlag
	cmd.Flags().Var(&floor, "floor", "the least that a debit may leave available")
	require(cmd, "floor")
	return onAccount(cmd, func(a accountCall) error {
		state, err := a.LowerFloor(cmd.Context(), &api.LowerFloorRequest{Merchant: a.merchant, Floor: *floor.value})
		if err != nil {
			return adviseOpening(err)
		}
		return a.printState(cmd, state)
	})
}

// printState follows a call that has changed the account.
func (a accountCall) printState(cmd *cobra.Command, state *api.Account) error {
	return printWritten(cmd, accountResult{a.name(), state.Currency, state.Closed, state.Floor, state.Frozen}, func(w io.Writer) {
		if state.Closed {
			fmt.Fprintln(w, a.name(), "is closed")
		} else {
			fmt.Fprintf(w, "%s is open, with a balance of %s%s\n", a.name(), money(state.Balance, state.Currency), rulesText(state))
		}
	})
}
