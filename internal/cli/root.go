// Package cli is the leasekeeper command. Results go to standard output, as
// text or with --json as JSON. Progress and errors go to standard error, and
// an error names its cause and what to try.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Exit codes. A script must be able to tell "no" from "could not ask", and a
// write that failed from one that may have happened.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitNo      = 3
	exitUnknown = 4
)

// exitError is an error with an exit code other than exitFailed.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// usagef reports a mistake in the command line.
func usagef(cmd *cobra.Command, format string, args ...any) error {
	return exitError{fmt.Errorf("%w\nSee '%s --help'", fmt.Errorf(format, args...), cmd.CommandPath()), exitUsage}
}

// Run runs one command line and returns its exit code. A command winds down
// when ctx ends.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRoot(args...)
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	outliveReader()
	code := exitFailed
	if exit, ok := errors.AsType[exitError](err); ok {
		code = exit.code
	}
	if isLedgerCommand(cmd) && wantsJSON(cmd) {
		_ = writeJSON(root.ErrOrStderr(), ledgerFailure{failureName(err, code), err.Error()}) // There is nowhere left to report a failure.
	} else {
		fmt.Fprintln(root.ErrOrStderr(), "leasekeeper:", safeLines(err.Error()))
	}
	return code
}

func newRoot(line ...string) *cobra.Command {
	root := group("leasekeeper", "A replicated key-value store whose ranges always have a ready leaseholder",
		newStartCommand(),
		newInitCommand(),
		newStatusCommand(),
		newGetCommand(),
		newPutCommand(),
		newDeleteCommand(),
		newScanCommand(),
		newTxnCommand(),
		newFeedCommand(),
		newLedgerCommand(),
		newNodeCommand(),
		newRangeCommand(),
		newLeaseCommand(),
		newPlacementCommand(),
		newCertCommand(),
		newAuditCommand(),
		newTopCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newScrubCommand(),
		newKeysCommand(),
		newRecoverCommand(),
		newUpgradeCommand(),
		newLostCommand(),
		newLabCommand(),
		newDemoCommand(),
		newWorkloadCommand(),
		newVerifyCommand(),
		newVersionCommand(),
	)
	root.Long = root.Short + `.

A flag that is not given is read from the environment: --addr from
LEASEKEEPER_ADDR, and so on. Flags that choose keys, ranges or nodes are not, and
neither are the ledger commands' own. Nor are those that decide one run:
--escaped, start's --moved and --lab, workload's
--addr, --dir and --save, verify's --dir, lab heal's --kind, and the flags of
backup, restore, recover and lost that check, confirm or leave something out.`
	root.Example = `  leasekeeper demo
  leasekeeper put --addr 127.0.0.1:7001 greeting hello`
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if err := errors.Join(refuseMistakes(cmd, line), readEnvironment(cmd.Flags())); err != nil {
			return usagef(cmd, "%w", err)
		}
		if err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), refuseURLs(cmd, args)); err != nil {
			return usagef(cmd, "%w", err)
		}
		return nil
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedShortnames() != "" {
			return usagef(cmd, "%w: write -- before arguments that start with a dash", err)
		}
		return usagef(cmd, "%w", err)
	})
	return root
}

// group returns a command that only holds others, and shows the first example
// of each. Cobra's own would exit 0 on a mistyped subcommand.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.ArbitraryArgs, SuggestionsMinimumDistance: 2,
		// An unknown subcommand's flags must not hide that it is unknown.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			if near := cmd.SuggestionsFor(args[0]); len(near) > 0 {
				return usagef(cmd, "unknown command %q: did you mean %s?", args[0], strings.Join(near, " or "))
			}
			return usagef(cmd, "unknown command %q", args[0])
		},
	}
	var examples []string
	for _, sub := range commands {
		first, _, _ := strings.Cut(sub.Example, "\n")
		examples = append(examples, first)
	}
	cmd.Example = strings.Join(examples, "\n")
	cmd.AddCommand(commands...)
	return cmd
}

// arguments accepts from least to most positional arguments.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usagef(cmd, "too few arguments: the form is '%s'", cmd.UseLine())
		case len(args) > most:
			return usagef(cmd, "unexpected argument %q: the form is '%s'", args[most], cmd.UseLine())
		}
		return nil
	}
}
