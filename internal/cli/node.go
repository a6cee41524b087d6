package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
)

func newNodeCommand() *cobra.Command {
	return group("node", "List, drain, confirm and decommission nodes",
		newNodeListCommand(),
		newDrainCommand(),
		newUnmarkCommand("undrain", "Let a drained node hold leases again", api.NodeMark_NODE_MARK_DRAINING),
		newDecommissionCommand(),
		newUnmarkCommand("recommission", "Call off a decommission", api.NodeMark_NODE_MARK_DECOMMISSIONING),
		newSafeToStopCommand(),
		newConfirmCommand(),
	)
}

const (
	stateNotReady      = "not ready"
	markDecommissioned = "decommissioned"
)

type nodeRow struct {
	ID     uint32 `json:"id"`
	Region string `json:"region"`
	Zone   string `json:"zone,omitempty"`
	Addr   string `json:"addr"`
	State  string `json:"state"`
	Mark   string `json:"mark,omitempty"`
	// Detail says why the state is not "up".
	Detail string `json:"detail,omitempty"`
	// nodeVitals is nil if the node did not answer.
	*nodeVitals
}

// place is the node's region, and after it any zone.
func (n nodeRow) place() string {
	if n.Zone == "" {
		return blob(n.Region).String()
	}
	return fmt.Sprintf("%s (%s)", blob(n.Region), blob(n.Zone))
}

type nodeVitals struct {
	Replicas uint64  `json:"replicas"`
	Leases   uint64  `json:"leases"`
	Load     float64 `json:"requests_per_second"`
	Version  string  `json:"version"`
}

var markNames = map[api.NodeMark]string{
	api.NodeMark_NODE_MARK_DRAINING:        "draining",
	api.NodeMark_NODE_MARK_DECOMMISSIONING: "decommissioning",
	api.NodeMark_NODE_MARK_DECOMMISSIONED:  markDecommissioned,
	api.NodeMark_NODE_MARK_REPLACED:        "replaced",
}

func newNodeRows(resp *api.StatusResponse) []nodeRow {
	var rows []nodeRow
	for _, n := range resp.GetNodes() {
		row := nodeRow{
			ID: n.GetNode().GetId(), Region: n.GetNode().GetRegion(), Zone: n.GetZone(), Addr: n.GetNode().GetAddr(),
			Mark: markNames[n.GetMark()], State: "no answer", Detail: n.GetError(),
		}
		if v := n.GetVitals(); v != nil {
			row.nodeVitals = &nodeVitals{v.GetReplicas(), v.GetLeases(), v.GetLoad(), v.GetVersion()}
			switch {
			case v.GetNotReady() != "":
				row.State, row.Detail = stateNotReady, v.GetNotReady()
			case !v.GetCaughtUp():
				row.State = "catching up"
			default:
				row.State = "up"
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func newNodeListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the nodes, and what each holds",
		Example: "  leasekeeper node list --addr 127.0.0.1:7001",
		Args:    arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		resp, err := ask(cmd, cluster, api.AdminClient.Status, &api.StatusRequest{})
		if err != nil {
			return err
		}
		rows := newNodeRows(resp)
		return printResult(cmd, map[string][]nodeRow{"nodes": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "NODE\tREGION\tADDR\tREPLICAS\tLEASES\tREQUESTS/S\tVERSION\tSTATE")
			for _, n := range rows {
				vitals, state := "?\t?\t?\t?", n.State
				if n.nodeVitals != nil {
					vitals = fmt.Sprintf("%d\t%d\t%.0f\t%s", n.Replicas, n.Leases, n.Load, blob(n.Version))
				}
				if n.Mark != "" {
					state += ", " + n.Mark
				}
				if n.Detail != "" {
					state += ": " + safeLines(n.Detail)
				}
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", n.ID, n.place(), blob(n.Addr), vitals, state)
			}
		})
	}
	return cmd
}

// nodeCommand completes a command that acts on one node, named by its argument
// or by --node, as the lab's commands name it.
func nodeCommand(cmd *cobra.Command, run func(cmd *cobra.Command, cluster *cluster, node uint32) error) *cobra.Command {
	cmd.Args = arguments(0, 1)
	cluster := addClusterFlags(cmd, certs.Admin)
	flag := cmd.Flags().String("node", "", "the node's ID, in place of the argument")
	explicit(cmd.Flags(), "node")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 1) == (*flag != "") {
			return usagef(cmd, "name one node by its ID, which 'leasekeeper node list' shows")
		}
		text := *flag + strings.Join(args, "")
		node, err := strconv.ParseUint(text, 10, 32)
		if err != nil || node == 0 {
			return usagef(cmd, "%s is not a node's ID: 'leasekeeper node list' shows them", blob(text))
		}
		return run(cmd, cluster, uint32(node))
	}
	return cmd
}

type markResult struct {
	Node uint32 `json:"node"`
	Mark string `json:"mark,omitempty"`
	// Done means that the command saw nothing left to move.
	Done bool `json:"done"`
	// Successor is the node that now runs in this one's place, and keeps replicas.
	Successor uint32 `json:"successor,omitempty"`
}

// leaveCommand completes a command that marks a node, and waits until remains
// returns nothing.
func leaveCommand(cmd *cobra.Command, mark api.NodeMark, maxWait time.Duration, remains func(*api.RemainingResponse) string, done string) *cobra.Command {
	wait := cmd.Flags().Bool("wait", true, "wait until it is done")
	cmd.Flags().DurationVar(&maxWait, "max-wait", maxWait, "how long to wait, or 0 for as long as it takes")
	return nodeCommand(cmd, func(cmd *cobra.Command, cluster *cluster, node uint32) error {
		planned, err := ask(cmd, cluster, api.AdminClient.MarkNode, &api.MarkNodeRequest{NodeId: node, Mark: mark, DryRun: true})
		if err != nil {
			return err
		}
		if err := warnFirst(cmd, planned.GetWarning()); err != nil {
			return err
		}
		marked, err := askOnce(cmd, cluster, api.AdminClient.MarkNode, &api.MarkNodeRequest{NodeId: node, Mark: mark})
		if err != nil {
			return err
		}
		outcome := "is " + markNames[marked.GetMark()]
		var left *api.RemainingResponse
		if *wait {
			outcome = done
			err = await(cmd, maxWait, func() (_ string, err error) {
				left, err = ask(cmd, cluster, api.AdminClient.Remaining, &api.NodeRef{NodeId: node})
				switch {
				case err != nil:
				case left.GetMark() < mark && left.GetUnknown():
					return "the node's mark could not be confirmed", nil
				case left.GetMark() < mark:
					err = errors.New("someone has taken the node's mark off")
				}
				return remains(left), err
			})
		}
		if err != nil {
			return err
		}
		if successor := left.GetSuccessor(); successor != 0 {
			if marked.GetMark() != api.NodeMark_NODE_MARK_REPLACED {
				return fmt.Errorf("node %d came back as node %d meanwhile, which keeps replicas: do not stop it, and repeat the command with that ID", node, successor)
			}
			outcome = fmt.Sprintf("is decommissioned: no range needs its old files. It came back as node %d, which keeps replicas and must stay", successor)
		} else if *wait && mark == api.NodeMark_NODE_MARK_DECOMMISSIONING && left.Conflicts == nil {
			outcome = "is decommissioned: no range needs it. Its conflicts/ could not be checked, so keep any files there when you delete its directory"
		}
		if mark == api.NodeMark_NODE_MARK_DECOMMISSIONING && left.GetAnswered() && left.GetSuccessor() == 0 {
			cmd.PrintErrln("If other nodes have left in the last hour too, keep this one running until every feed and continuous backup has caught up: it may have the only history of some changes.")
		}
		return printResult(cmd, markResult{node, markNames[marked.GetMark()], *wait, left.GetSuccessor()}, func(w io.Writer) {
			fmt.Fprintf(w, "node %d %s\n", node, outcome)
		})
	})
}

func newDrainCommand() *cobra.Command {
	return leaveCommand(&cobra.Command{
		Use:   "drain NODE",
		Short: "Move a node's leases away, before maintenance",
		Long: `Move a node's leases away, and wait until it holds none. It keeps its replicas,
and stays drained, across restarts too, until 'node undrain'.`,
		Example: "  leasekeeper node drain --addr 127.0.0.1:7001 4",
	}, api.NodeMark_NODE_MARK_DRAINING, time.Minute, remainingLeases, "holds no lease, and stays drained until 'leasekeeper node undrain'")
}

func remainingLeases(left *api.RemainingResponse) string {
	switch {
	case !left.GetAnswered():
		return "the node does not answer, so its leases are unknown"
	case left.GetLeases() > 0:
		return "the node still holds " + count(left.GetLeases(), "lease") + describeGroups(left.GetLeaseReasons())
	}
	return ""
}

func newDecommissionCommand() *cobra.Command {
	return leaveCommand(&cobra.Command{
		Use:   "decommission NODE",
		Short: "Move a live or dead node's replicas away for good",
		Long: `Move a live or dead node's replicas to other nodes, and wait until no range
needs it or its set-aside files, and its conflicts/ is empty.
It is refused if too few nodes would be left. If the cluster could then not lose
a region it says so first, and on a terminal asks whether to go on.
'node recommission' calls it off.

A node's history of changes does not move with its replicas. If you replace all
the nodes of some range within an hour, keep the last of them running until every
feed and continuous backup has passed that time.`,
		Example: "  leasekeeper node decommission --addr 127.0.0.1:7001 4",
	}, api.NodeMark_NODE_MARK_DECOMMISSIONING, 0, remainingReplicas, "is decommissioned: no range needs it, so it can be stopped and its directory deleted")
}

func remainingReplicas(left *api.RemainingResponse) string {
	switch {
	case left.GetReplicas() > 0:
		return count(left.GetReplicas(), "replica") + " still to move" + describeGroups(left.GetReplicaReasons())
	case left.GetUnsaved():
		return "its directory may have writes that are nowhere else, and the node that runs there has not said that they are saved: " +
			"see 'leasekeeper status'" + describeGroups(left.GetReplicaReasons())
	case left.GetUnknown():
		return "some node has yet to hear of the decommission, or some ranges have no holder that answers, and may still need the node or its old files" + describeGroups(left.GetReplicaReasons())
	case left.GetConflicts() > 0:
		return "the node keeps " + count(left.GetConflicts(), "file") + " in conflicts/, with writes that may be nowhere else: " +
			"'leasekeeper recover' lists them. Put right what matters, and delete them"
	}
	return ""
}

func newUnmarkCommand(name, short string, mark api.NodeMark) *cobra.Command {
	return nodeCommand(&cobra.Command{
		Use:     name + " NODE",
		Short:   short,
		Example: "  leasekeeper node " + name + " --addr 127.0.0.1:7001 4",
	}, func(cmd *cobra.Command, cluster *cluster, node uint32) error {
		resp, err := askOnce(cmd, cluster, api.AdminClient.MarkNode, &api.MarkNodeRequest{NodeId: node, Mark: mark, Undo: true})
		if err != nil {
			return err
		}
		return printResult(cmd, markResult{Node: node, Mark: markNames[resp.GetMark()], Done: true}, func(w io.Writer) {
			switch resp.GetMark() {
			case api.NodeMark_NODE_MARK_NONE:
				fmt.Fprintf(w, "node %d may take leases and replicas\n", node)
			case api.NodeMark_NODE_MARK_DRAINING:
				fmt.Fprintf(w, "node %d keeps its replicas, and stays drained until 'leasekeeper node undrain'\n", node)
			default:
				fmt.Fprintf(w, "node %d is %s\n", node, markNames[resp.GetMark()])
			}
		})
	})
}

func newSafeToStopCommand() *cobra.Command {
	return nodeCommand(&cobra.Command{
		Use:   "safe-to-stop NODE",
		Short: "Check that every range keeps a majority without a node",
		Long: `Check that every range with a replica on the node keeps a caught-up majority
without it. Exits 3 if one would not, or if that cannot be told. The answer is
for this moment, and for this node alone.`,
		Example: "  leasekeeper node safe-to-stop --addr 127.0.0.1:7001 4 && systemctl restart leasekeeper",
	}, func(cmd *cobra.Command, cluster *cluster, node uint32) error {
		resp, err := ask(cmd, cluster, api.AdminClient.SafeToStop, &api.NodeRef{NodeId: node})
		if err != nil {
			return err
		}
		err = printResult(cmd, struct {
			Node      uint32       `json:"node"`
			Safe      bool         `json:"safe"`
			Ranges    uint64       `json:"ranges"`
			Obstacles []rangeGroup `json:"obstacles"`
		}{node, resp.GetSafe(), resp.GetRanges(), newRangeGroups(resp.GetObstacles())}, func(w io.Writer) {
			if resp.GetSafe() {
				fmt.Fprintf(w, "node %d is safe to stop: checked %s\n", node, count(resp.GetRanges(), "range"))
			}
		})
		if err != nil || resp.GetSafe() {
			return err
		}
		return exitError{fmt.Errorf("node %d is not safe to stop%s\nBring back the nodes that are down or let them catch up, then ask again", node, describeGroups(resp.GetObstacles())), exitNo}
	})
}
