// Fullsize runs real nodes with ranges that are full of data, under checked ledger
// traffic, and times commands on large inputs. Each command prints its figures, and
// exits with 1 if an answer was wrong or a limit was passed.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

type options struct {
	binary string
	port   int
	rtt    lab.RTT
	rate   float64
	// cacheMiB is each node's block cache.
	cacheMiB int
}

// MB is what sizes on the command line count.
const MB = 1_000_000

func main() {
	opts := &options{rtt: lab.DefaultRTT}
	cmd := &cobra.Command{Use: "fullsize", Short: "Test a cluster with full ranges, and with large inputs", SilenceUsage: true}
	f := cmd.PersistentFlags()
	f.StringVar(&opts.binary, "binary", "", "the leasekeeper program to measure")
	f.IntVar(&opts.port, "port", 0, "the cluster's first port (default: free ones)")
	f.Var(&opts.rtt, "rtt", "round trips: east-central, east-west, central-west")
	f.Float64Var(&opts.rate, "rate", 2000, "ledger requests a second")
	f.IntVar(&opts.cacheMiB, "cache-mib", 128, "each node's block cache")
	cobra.CheckErr(cmd.MarkPersistentFlagRequired("binary"))
	cmd.AddCommand(laggingCommand(opts), groupCommand(opts), steadyCommand(opts), costCommand(opts), changesCommand(opts), largeCommand(opts))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cmd.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
