package cli

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
	"tallybrook.example/leasekeeper/internal/testkit/verify"
)

func newVerifyCommand() *cobra.Command {
	opts := verify.Options{RTT: lab.DefaultRTT}
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check the main promises from outside, on a local cluster under faults",
		Long: `Start a cluster of node processes on this machine, send it ledger and key-value
traffic, inject a seeded schedule of faults, and give a verdict for each promise.
It touches no other cluster. It exits 0 only if it finished and no promise was
broken, and otherwise keeps a timeline, the histories at fault and the nodes' logs.`,
		Example: "  leasekeeper verify\n  leasekeeper verify --duration 1h --seed 7 --faults stall-disk,pause,split --dir run7",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := opts.Validate(); err != nil {
				return usagef(cmd, "%w", err)
			}
			if !cmd.Flags().Changed("seed") {
				opts.Seed = uint64(rand.Uint32())
			}
			ctx, stop := untilHangUp(cmd.Context())
			defer stop()
			opts.Story = cmd.ErrOrStderr()
			result, err := verify.Run(ctx, opts)
			if err != nil {
				return err
			}
			return errors.Join(printResult(cmd, result, result.WriteText), result.Err())
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&opts.Duration, "duration", 5*time.Minute, "start no round of faults after this long")
	flags.Uint64Var(&opts.Seed, "seed", 0, "decides the faults and the requests (default a new one)")
	flags.IntVar(&opts.Nodes, "nodes", 9, "node processes, from 5")
	flags.IntVar(&opts.Ranges, "ranges", 300, "user ranges, a multiple of 3")
	flags.Var(&opts.RTT, "rtt", "round trips east-central, east-west and central-west, or 0 for no delay")
	flags.Float64Var(&opts.Rate, "rate", 2000, "the most requests a second, half of them the ledger's")
	flags.StringSliceVar(&opts.Faults, "faults", nil, "only these of "+strings.Join(verify.Kinds(), ", "))
	flags.StringVar(&opts.Dir, "dir", "", "a new directory for the cluster and the evidence (default a temporary one, kept on failure)")
	flags.IntVar(&opts.Port, "port", 0, "the first of three ports for each node (default free ones)")
	// LEASEKEEPER_DIR may well name a real node's directory.
	explicit(flags, "dir")
	addJSONFlag(cmd)
	return cmd
}
