package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
)

func newLeaseCommand() *cobra.Command {
	return group("lease", "List, explain and transfer leases", newLeaseListCommand(), newExplainCommand(), newTransferCommand())
}

type leaseRow struct{ rangeRow }

func (r leaseRow) String() string {
	return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%d\t%s\t%s", r.Range, r.Start, nodeName(r.Holder), cmp.Or(r.Region, "-"),
		cmp.Or(strings.Join(r.Preferred, ","), "-"), r.Sequence, r.state(), safeLines(r.Reason))
}

func newLeaseListCommand() *cobra.Command {
	cmd, req := &cobra.Command{
		Use:   "list",
		Short: "List each range's lease, with the keeper's reason",
		Example: `  leasekeeper lease list --addr 127.0.0.1:7001 --only away
  leasekeeper lease list --node 4 --limit 20`,
	}, &api.RangesRequest{}
	cmd.Flags().Uint32Var(&req.HeldBy, "node", 0, "only the leases that this node holds")
	return rangeListing[leaseRow]{
		name: "leases", heading: "RANGE\tSTART\tHOLDER\tREGION\tPREFERRED\tSEQ\tSTATE\tREASON",
		row: func(r rangeRow) leaseRow { return leaseRow{r} },
	}.command(cmd, req)
}

func newExplainCommand() *cobra.Command {
	return rangeCommand(&cobra.Command{
		Use:   "explain {RANGE | --key KEY}",
		Short: "Say who holds a lease, why, and how it came to that",
		Long: `Show a range's holder and leader, the keeper's reason, each replica's view and
lag, the lease's recent changes with their causes, where requests spend their
time, and the busiest key groups. It asks the replicas themselves, so it answers
while the system ranges are down.`,
		Example: "  leasekeeper lease explain --addr 127.0.0.1:7001 --key 'east/{00000042}/balance'",
	}, func(cmd *cobra.Command, cluster *cluster, ref *api.RangeRef) error {
		resp, err := ask(cmd, cluster, api.AdminClient.Explain, ref)
		if err != nil {
			return err
		}
		e := newExplanation(resp)
		return printResult(cmd, e, e.printLease)
	})
}

func newTransferCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "transfer {RANGE | --key KEY} --to NODE",
		Short: "Move a lease to another replica",
		Long: `Move a lease to another replica. It is refused if that replica is behind or its
node is unfit. The keeper may move the lease again, and soon sends one that is
away back home: use 'placement set' or 'node drain' for a lasting move.`,
		Example: "  leasekeeper lease transfer --addr 127.0.0.1:7001 17 --to 4",
	}
	to := cmd.Flags().Uint32("to", 0, "the node that should hold it")
	explicit(cmd.Flags(), "to")
	return rangeCommand(cmd, func(cmd *cobra.Command, cluster *cluster, ref *api.RangeRef) error {
		if *to == 0 {
			return usagef(cmd, "name the new holder with --to: 'leasekeeper range show' lists the replicas")
		}
		resp, err := askOnce(cmd, cluster, api.AdminClient.Transfer, &api.TransferRequest{Range: ref, To: *to})
		if err != nil {
			return err
		}
		return printResult(cmd, struct {
			Range uint64 `json:"range"`
			From  uint32 `json:"from"`
			To    uint32 `json:"to"`
		}{resp.GetRangeId(), resp.GetFrom(), *to}, func(w io.Writer) {
			if resp.GetFrom() == *to {
				fmt.Fprintf(w, "node %d already holds the lease of range %d\n", *to, resp.GetRangeId())
			} else {
				fmt.Fprintf(w, "the lease of range %d moved from node %d to node %d\n", resp.GetRangeId(), resp.GetFrom(), *to)
			}
		})
	})
}
