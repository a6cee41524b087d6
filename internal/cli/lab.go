package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func newLabCommand() *cobra.Command {
	return group("lab", "Run a cluster on this machine, and make it fail",
		newLabUpCommand(),
		newLabStatusCommand(),
		newLabFaultCommand(),
		newLabHealCommand(),
		labNodeCommand("start", "Start a dead node on whatever its directory holds", (*lab.Lab).Start),
		labNodeCommand("stop", "Send a node SIGTERM, and wait while it hands over its leases", (*lab.Lab).Stop),
		labNodeCommand("wipe", "Kill a node and empty its directory", (*lab.Lab).Wipe),
		newLabAddCommand(),
		labCommand("down", "Kill every node and keep the data, for 'lab up' to bring back", "",
			func(cmd *cobra.Command, l *lab.Lab) error { return l.Down(cmd.Context()) }),
	)
}

func addLabDirFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", "the lab's directory")
	require(cmd, "dir")
	return dir
}

// labCommand returns a command on a lab that exists. name is what follows "lab",
// and example is what follows --dir.
func labCommand(name, short, example string, run func(*cobra.Command, *lab.Lab) error) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: arguments(0, 0),
		Example: fmt.Sprintf("  leasekeeper lab %s --dir mylab%s", name, example),
	}
	dir := addLabDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		l, err := lab.Open(*dir)
		if err != nil {
			return err
		}
		return run(cmd, l)
	}
	return cmd
}

func labNodeCommand(name, short string, run func(*lab.Lab, context.Context, lab.NodeID) error) *cobra.Command {
	var id int
	cmd := labCommand(name, short, " --node 3", func(cmd *cobra.Command, l *lab.Lab) error {
		return run(l, cmd.Context(), lab.NodeID(id))
	})
	cmd.Flags().IntVar(&id, "node", 0, "the node's number in the lab")
	explicit(cmd.Flags(), "node")
	require(cmd, "node")
	return cmd
}

func newLabUpCommand() *cobra.Command {
	var (
		opts    lab.Options
		rtt     = lab.DefaultRTT
		timeout time.Duration
	)
	cmd := &cobra.Command{
		Use:   "up --dir DIR --nodes N --ranges M [-- START FLAGS]",
		Short: "Make a lab, or bring one back",
		Long: `Start node processes on loopback in the regions east, central and west, and leave
them running once every range has a lease at home. On a directory that has a lab,
start its dead nodes: then only --dir is needed. What follows -- is added to every
node's 'start' command from now on.`,
		Example: `  leasekeeper lab up --dir mylab --nodes 9 --ranges 1200
  leasekeeper lab up --dir flat --nodes 5 --ranges 30 --rtt 0 --port 8001 -- --cache 1GiB`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				args, opts.StartFlags = args[:dash], args[dash:]
			}
			return arguments(0, 0)(cmd, args)
		},
	}
	dir := addLabDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("rtt") {
			opts.RTT = &rtt
		}
		progress := newProgress(cmd)
		opts.Dir, opts.Progress = *dir, progress.print
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), timeout, fmt.Errorf("gave up after --timeout %v: see the nodes' logs in %s", timeout, *dir))
		defer cancel()
		l, err := lab.Up(ctx, opts)
		if err != nil {
			return err
		}
		c, err := l.Cluster()
		if err != nil {
			return err
		}
		return printResult(cmd, c, func(w io.Writer) {
			fmt.Fprintln(w, "NODE\tREGION\tADDR\tHTTP\tPID")
			for _, n := range c.Nodes {
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%d\n", n.ID, n.Region, n.Addr, n.HTTP, n.PID)
			}
			printFaults(w, c.Faults)
			if c.Certs != "" {
				fmt.Fprintf(w, "Commands need --certs %s\n", shellWord([]byte(c.Certs)))
			}
			fmt.Fprintf(w, "Up in %v, with %d ranges for %d merchants. To stop it: leasekeeper lab down --dir %s\n",
				time.Since(progress.began).Round(100*time.Millisecond), c.Ranges, c.Merchants, shellWord([]byte(*dir)))
		})
	}
	flags := cmd.Flags()
	flags.IntVar(&opts.Nodes, "nodes", 0, "how many nodes, from 5")
	flags.IntVar(&opts.Ranges, "ranges", 0, "how many user ranges of 75 merchants, a multiple of 3")
	flags.IntVar(&opts.Zones, "zones", 0, "how many zones each region has, to which its nodes are dealt in turn (default none)")
	flags.Var(&rtt, "rtt", "round trips east-central, east-west and central-west, or 0 for no delay")
	flags.IntVar(&opts.Port, "port", 0, fmt.Sprintf("the first port, of three for each node (default %d)", lab.DefaultPort))
	flags.BoolVar(&opts.TLS, "tls", false, "make a new lab use mutual TLS, with certificates in DIR/certs")
	flags.DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait for the leases")
	addJSONFlag(cmd)
	return cmd
}

func newLabAddCommand() *cobra.Command {
	var region string
	cmd := labCommand("add", "Add a node", " --region west", func(cmd *cobra.Command, l *lab.Lab) error {
		n, err := l.Add(cmd.Context(), region)
		if err != nil {
			return err
		}
		return printResult(cmd, n, func(w io.Writer) {
			fmt.Fprintf(w, "Node %d is up in %s, at %s.\n", n.ID, n.Region, n.Addr)
		})
	})
	cmd.Flags().StringVar(&region, "region", "", "east, central or west")
	explicit(cmd.Flags(), "region")
	require(cmd, "region")
	addJSONFlag(cmd)
	return cmd
}
