package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

func newLabFaultCommand() *cobra.Command {
	cmd := group("fault", "Make a node or a region fail",
		newFaultCommand(lab.Kill, "Send SIGKILL", ""),
		newFaultCommand(lab.PowerLoss, "Die, and lose the reboot marker and what was not synced", ""),
		newFaultCommand(lab.Pause, "Send SIGSTOP", ""),
		newFaultCommand(lab.Freeze, "Send SIGSTOP, and stop the monotonic clock as a paused virtual machine does", ""),
		newFaultCommand(lab.FreezeMachine, "Send SIGSTOP, and stop both clocks, so that the node cannot tell", ""),
		newFaultCommand(lab.Throttle, "Let a node run for only part of each period", " --run 15ms --every 200ms"),
		newFaultCommand(lab.Isolate, "Silently drop all traffic with other nodes, or with other regions", ""),
		newFaultCommand(lab.Cut, "Silently drop what one node sends to another", " --to 4"),
		newFaultCommand(lab.HalfOpen, "Silently drop all traffic on the present connections with other nodes, and let new ones work", ""),
		newFaultCommand(lab.Delay, "Delay what is sent to other nodes, or to other regions", " --by 200ms"),
		newFaultCommand(lab.SlowLink, "Limit what a node receives from all other nodes", " --rate 10MB/s"),
		newFaultCommand(lab.StallDisk, "Block the disk's reads, writes and syncs", ""),
		newFaultCommand(lab.SlowDisk, "Delay each sync", " --by 300ms"),
		newFaultCommand(lab.LowDisk, "Report no free space, and let writes succeed", ""),
		newFaultCommand(lab.FullDisk, "Fail writes with ENOSPC, and report no free space", ""),
		newFaultCommand(lab.Skew, "Offset the wall clock", " --by=-250ms"),
	)
	cmd.Long = cmd.Short + `. The command returns once the fault is in force.
A fault other than kill and power-loss lasts until 'lab heal', through restarts,
and can be set on a dead node. A node that those two stopped, or that exited on
full-disk, needs 'lab start'.`
	return cmd
}

func newFaultCommand(kind lab.Kind, short, example string) *cobra.Command {
	var (
		fault    = lab.Fault{Kind: kind}
		from, to labNodes
		rate     byteRate
	)
	cmd := labCommand("fault "+string(kind), short, " --node 3"+example, func(cmd *cobra.Command, l *lab.Lab) error {
		c, err := l.Cluster()
		if err != nil {
			return err
		}
		if fault.Nodes, err = from.resolve(c); err != nil {
			return err
		}
		if fault.To, err = to.resolve(c); err != nil {
			return err
		}
		fault.Rate = int64(rate.byteSize)
		return l.Inject(cmd.Context(), fault)
	})
	cmd.Use = strings.TrimPrefix(cmd.Use, "fault ")
	from.addFlags(cmd, "node", "region", "to fail")
	cmd.MarkFlagsOneRequired("node", "region")
	switch kind {
	case lab.Cut:
		to.addFlags(cmd, "to", "to-region", "that no longer hears them")
		cmd.MarkFlagsOneRequired("to", "to-region")
	case lab.Delay, lab.SlowDisk, lab.Skew:
		cmd.Flags().DurationVar(&fault.By, "by", 0, "by how much")
		require(cmd, "by")
	case lab.Throttle:
		cmd.Flags().DurationVar(&fault.By, "run", 15*time.Millisecond, "how long it runs in each period")
		cmd.Flags().DurationVar(&fault.Every, "every", 200*time.Millisecond, "the period")
	case lab.SlowLink:
		cmd.Flags().Var(&rate, "rate", "bytes a second")
		require(cmd, "rate")
	}
	return cmd
}

func newLabHealCommand() *cobra.Command {
	var (
		kind  string
		nodes labNodes
	)
	cmd := labCommand("heal", "End every fault but kill and power-loss, or only those named", " --kind freeze-machine --node 3",
		func(cmd *cobra.Command, l *lab.Lab) error {
			c, err := l.Cluster()
			if err != nil {
				return err
			}
			ids, err := nodes.resolve(c)
			if err != nil {
				return err
			}
			return l.HealOnly(cmd.Context(), lab.Kind(kind), ids...)
		})
	cmd.Flags().StringVar(&kind, "kind", "", "the kind of fault to end (default all)")
	explicit(cmd.Flags(), "kind")
	nodes.addFlags(cmd, "node", "region", "to heal")
	return cmd
}

// labNodes are some of a lab's nodes, named by number or by region.
type labNodes struct {
	ids    []int
	region string
}

func (n *labNodes) addFlags(cmd *cobra.Command, byNumber, byRegion, role string) {
	cmd.Flags().IntSliceVar(&n.ids, byNumber, nil, "the node "+role+", or several with commas")
	cmd.Flags().StringVar(&n.region, byRegion, "", "the region "+role)
	explicit(cmd.Flags(), byNumber, byRegion)
	cmd.MarkFlagsMutuallyExclusive(byNumber, byRegion)
}

func (n *labNodes) resolve(c *lab.Cluster) (ids []lab.NodeID, err error) {
	if n.region != "" {
		return c.InRegion(n.region)
	}
	for _, id := range n.ids {
		ids = append(ids, lab.NodeID(id))
	}
	return ids, nil
}
