package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
)

func newConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm NODE...",
		Short: "Say that nodes' disks were not restored, so that ranges stop waiting",
		Long: `Say that the nodes' disks were not restored from a snapshot or an older copy.

After a reboot a node counts in a range only once the other replicas have shown
it to be current. If too many of those are down the range waits, and 'status'
names the nodes. Bringing the others back is always safe. This command ends the
wait without them, and works while the system ranges wait too.

It also ends the wait of copied directories that cannot prove each other. A copy
must still be seen by every node that it shares a range with, and the command
fails while one of those is down. Delete the originals once the copies serve.

If a disk was restored after all, ranges go on without writes that they had
acknowledged. The word holds until the node's next reboot.`,
		Example: "  leasekeeper node confirm --addr 127.0.0.1:7001 3 4",
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return usagef(cmd, "name the nodes by their IDs, which 'leasekeeper status' shows")
		}
		var ids []uint32
		for _, text := range args {
			id, err := strconv.ParseUint(text, 10, 32)
			if err != nil || id == 0 {
				return usagef(cmd, "%s is not a node's ID: 'leasekeeper node list' shows them", blob(text))
			}
			if !slices.Contains(ids, uint32(id)) {
				ids = append(ids, uint32(id))
			}
		}
		if _, err := askOnce(cmd, cluster, api.AdminClient.Confirm, &api.ConfirmRequest{NodeIds: ids}); err != nil {
			return err
		}
		return printResult(cmd, map[string][]uint32{"confirmed": ids}, func(w io.Writer) {
			for _, id := range ids {
				fmt.Fprintf(w, "node %d is confirmed until its next reboot\n", id)
			}
		})
	}
	return cmd
}

// waitingRanges is the part of a status about ranges that wait for rebooted nodes to be proved.
type waitingRanges struct {
	User     []uint64 `json:"user_ranges,omitempty"`
	System   []uint64 `json:"system_ranges,omitempty"`
	Unproved []uint32 `json:"unproved_nodes"`
	Silent   []uint32 `json:"silent_nodes,omitempty"`
	Command  string   `json:"command"`
}

func (s *clusterStatus) addWaiting(w *api.WaitingRanges) {
	if w != nil {
		s.Waiting = &waitingRanges{w.GetUser(), w.GetSystem(), w.GetUnproved(), w.GetSilent(), explain.ConfirmCommand(w)}
		s.problemf("%s", explain.Waiting(w))
	}
}
