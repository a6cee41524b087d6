package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/demo"
)

func newDemoCommand() *cobra.Command {
	var opts demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a nine-node cluster serve a ledger through two failures",
		Long: `Start nine node processes in three regions, run checked ledger traffic, kill one
leaseholder and stall another's disk, and watch the leases return and go home.
It takes about a minute, cleans up, and exits 0 only if every promise held.`,
		Example: "  leasekeeper demo\n  leasekeeper demo --keep",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := untilHangUp(cmd.Context())
			defer stop()
			opts.Story = cmd.ErrOrStderr()
			opts.Colour = isTerminal(opts.Story) && os.Getenv("NO_COLOR") == ""
			result, err := demo.Run(ctx, opts)
			if err != nil && cmd.Context().Err() != nil {
				return errors.New("interrupted: the demo's nodes are stopped")
			} else if err != nil {
				return err
			}
			err = printResult(cmd, result, func(w io.Writer) {
				result.WriteText(w)
				if kept := result.Kept; kept != nil {
					fmt.Fprintf(w, "\nThe cluster is still running.\n  Console:\t%s\n  Use it:\tleasekeeper status --addr %s\n  Stop it:\tleasekeeper lab down --dir %s\n",
						kept.Console, kept.Addr, shellWord([]byte(kept.Dir)))
				}
			})
			return errors.Join(err, result.Err())
		},
	}
	cmd.Flags().BoolVar(&opts.Keep, "keep", false, "leave the cluster running, with its console")
	cmd.Flags().IntVar(&opts.Port, "port", 0, "the first of 27 ports (default free ones)")
	addJSONFlag(cmd)
	return cmd
}

// untilHangUp keeps a closed terminal or pipe from leaving a lab's nodes behind.
// SIGPIPE cannot end the run, since a write to a killed node's socket raises it too.
func untilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
