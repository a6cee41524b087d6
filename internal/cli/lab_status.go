package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// faultRow gives a fault's duration as a string. A clock that is skewed by four months
// is off by more than 2^53 nanoseconds, and a reader of JSON may round such a number.
type faultRow struct {
	lab.Fault
	By time.Duration `json:"by_ns,omitempty,string"`
}

func newLabStatusCommand() *cobra.Command {
	var over time.Duration
	cmd := labCommand("status", "Show each node's state, leases, CPU, memory, renewals and syncs", " --over 30s",
		func(cmd *cobra.Command, l *lab.Lab) error {
			if over <= 0 {
				return usagef(cmd, "--over must be above zero")
			}
			c, err := l.Cluster()
			if err != nil {
				return err
			}
			if over > time.Second {
				newProgress(cmd).print("measuring for " + over.String())
			}
			nodes, err := c.Status(cmd.Context(), over)
			if err != nil {
				return err
			}
			result := struct {
				Nodes  []lab.NodeStatus `json:"nodes"`
				Faults []faultRow       `json:"faults,omitempty"`
			}{Nodes: nodes}
			for _, f := range c.Faults {
				result.Faults = append(result.Faults, faultRow{f, f.By})
			}
			return printResult(cmd, result, func(w io.Writer) {
				printLabNodes(w, nodes)
				printFaults(w, c.Faults)
			})
		})
	cmd.Flags().DurationVar(&over, "over", time.Second, "how long to measure")
	addJSONFlag(cmd)
	return cmd
}

func printLabNodes(w io.Writer, nodes []lab.NodeStatus) {
	var (
		counts = map[lab.NodeID]lab.Counts{}
		total  lab.Usage
	)
	row := func(name string, leases *lab.Counts, usage *lab.Usage) {
		leaseCells, usageCells := "-\t-\t-", "-\t-\t-\t-\t-"
		if leases != nil {
			leaseCells = fmt.Sprintf("%d\t%d\t%d", leases.System, leases.User, leases.Home)
		}
		if usage != nil {
			usageCells = fmt.Sprintf("%.3f\t%.0f\t%.0f\t%.0f\t%.1f",
				usage.Cores, float64(usage.ResidentBytes)/1e6, usage.RenewalsPerSecond, usage.AcquisitionsPerSecond, usage.SyncsPerSecond)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", name, leaseCells, usageCells)
	}
	fmt.Fprintln(w, "NODE\tREGION\tSTATE\tSYSTEM\tUSER\tHOME\tCORES\tMB\tRENEWALS/S\tACQUIRED/S\tSYNCS/S")
	for _, n := range nodes {
		row(fmt.Sprintf("%d\t%s\t%s", n.ID, n.Region, n.State), n.Leases, n.Usage)
		if n.Leases != nil {
			counts[n.ID] = *n.Leases
		}
		if n.Usage != nil {
			total = total.Plus(*n.Usage)
		}
	}
	row("all\t\t", new(lab.Total(counts)), &total)
	for _, n := range nodes {
		if n.Error != "" {
			fmt.Fprintf(w, "Node %d: %s\n", n.ID, safeLines(n.Error))
		}
	}
}

func printFaults(w io.Writer, faults []lab.Fault) {
	for _, f := range faults {
		fmt.Fprintf(w, "Until 'lab heal': %v\n", f)
	}
}
