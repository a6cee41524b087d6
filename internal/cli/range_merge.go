package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
)

func newMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge KEY",
		Short: "Join the range that starts at a key to the one before it",
		Long: `Join the range that starts at a key to the one before it. That range may have up to
4 MiB, and requests to both wait for a few round trips. Repeating a merge changes nothing.

Ranges that were split for their size or load merge by themselves. This command also
undoes a split that 'init' or 'range split' made, but none that a placement needs.`,
		Example: "  leasekeeper range merge --addr 127.0.0.1:7001 'east/{00000042}'",
		Args:    arguments(1, 1),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	addEscapedFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := parseKey(cmd, args[0])
		if err != nil {
			return err
		}
		resp, err := askOnce(cmd, cluster, api.AdminClient.Merge, &api.MergeRequest{Key: key})
		if err != nil {
			return err
		}
		return printResult(cmd, struct {
			Range  uint64 `json:"range"`
			Merged uint64 `json:"merged"`
		}{resp.GetRangeId(), resp.GetMergedId()}, func(w io.Writer) {
			if resp.GetMergedId() == 0 {
				fmt.Fprintf(w, "no range starts at %s, which is in range %d\n", blob(key), resp.GetRangeId())
			} else {
				fmt.Fprintf(w, "range %d is now part of range %d\n", resp.GetMergedId(), resp.GetRangeId())
			}
		})
	}
	return cmd
}
