package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

// namedError gives one of the Ledger service's names to a failure that is not a final answer from it.
type namedError struct {
	error
	name string
}

func (e namedError) Unwrap() error { return e.error }

// ledgerFailure is how a ledger command with --json prints its error.
type ledgerFailure struct {
	Error   string `json:"error"`
	Message string `json:"message"`
}

func isLedgerCommand(cmd *cobra.Command) bool {
	return cmd.HasParent() && (cmd.Parent().Name() == "ledger" || isLedgerCommand(cmd.Parent()))
}

// failureName returns the service's name for the error with which a ledger command exits, or "failed" if it has none.
func failureName(err error, exitCode int) string {
	named, isNamed := errors.AsType[namedError](err)
	switch final := ledgerErrorName(err); {
	case exitCode == exitUnknown:
		// One call's final answer says nothing of the command's other calls.
		return "outcome-unknown"
	case final != "":
		return final
	case isNamed:
		return named.name
	case exitCode == exitUsage:
		return "invalid"
	}
	return "failed"
}
