package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/scrub"
)

// maxFindingsShown keeps a node that is down from filling the screen with its ranges.
const maxFindingsShown = 20

func newScrubCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scrub [--range RANGE | --key KEY]",
		Short: "Look for damaged or differing replicas now, and wait for their repair",
		Long: `Verify every block of every node's tables, and compare each range's replicas by
checksum. Nodes do this by themselves, slowly, about once a day. This does it
now, for all ranges or for one, and waits until what it found has been repaired.
It exits with 3 if something is still wrong, or could not be checked.`,
		Example: `  leasekeeper scrub --addr 127.0.0.1:7001
  leasekeeper scrub --key 'east/{00000042}/balance'`,
		Args: arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	addEscapedFlag(cmd)
	var opts scrub.Options
	cmd.Flags().Uint64Var(&opts.Range, "range", 0, "only the range with this ID")
	key := cmd.Flags().String("key", "", "only the range that has this key")
	cmd.Flags().DurationVar(&opts.MaxWait, "max-wait", time.Minute, "how long to wait for a silent node, or for a repair")
	explicit(cmd.Flags(), "range", "key")
	cmd.MarkFlagsMutuallyExclusive("range", "key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		switch opts.Timeout = cluster.timeout; {
		case opts.Timeout <= 0 || opts.MaxWait <= 0:
			return usagef(cmd, "--timeout and --max-wait must be above zero")
		case cmd.Flags().Changed("range") && opts.Range == 0:
			return usagef(cmd, "0 is not a range's ID: leave --range out to scrub them all")
		case cmd.Flags().Changed("key"):
			if opts.Range, err = rangeOfKey(cmd, cluster, *key); err != nil {
				return err
			}
		}
		report, err := runScrub(cmd, cluster, opts)
		if err != nil {
			return err
		}
		if err := printResult(cmd, report, func(w io.Writer) { printScrub(w, report) }); err != nil || report.Sound() {
			return err
		}
		return exitError{errors.New("not everything is known to be sound: repairs go on, and the scrub is safe to repeat"), exitNo}
	}
	return cmd
}

func rangeOfKey(cmd *cobra.Command, cluster *cluster, text string) (uint64, error) {
	key, err := parsePlace(cmd, text)
	if err != nil {
		return 0, err
	}
	resp, err := ask(cmd, cluster, api.AdminClient.Explain, &api.RangeRef{Key: key})
	if err != nil {
		return 0, err
	}
	if len(resp.Replicas) == 0 {
		return 0, errors.New("no node that answers has a replica for that key")
	}
	return resp.Replicas[0].GetRange().GetId(), nil
}

func runScrub(cmd *cobra.Command, cluster *cluster, opts scrub.Options) (*scrub.Report, error) {
	security, err := certs.AdminDialing(cluster.certs)
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(security)
	defer pool.Close()
	opts.Refresh = func() (map[uint32]api.ScrubClient, error) {
		members, err := ask(cmd, cluster, api.AdminClient.Status, &api.StatusRequest{})
		if err != nil {
			return nil, err
		}
		nodes := make(map[uint32]api.ScrubClient)
		for _, n := range members.Nodes {
			if n.Mark == api.NodeMark_NODE_MARK_DECOMMISSIONED || n.Mark == api.NodeMark_NODE_MARK_REPLACED {
				continue
			}
			conn, err := pool.Conn(n.GetNode().GetAddr())
			if err != nil {
				return nil, err
			}
			nodes[n.GetNode().GetId()] = api.NewScrubClient(conn)
		}
		return nodes, nil
	}
	if opts.Nodes, err = opts.Refresh(); err != nil {
		return nil, err
	}
	var p scrub.Progress
	report, err := meanwhile(cmd, func() string {
		return fmt.Sprintf("checked %s of %s, and compared %d of %s",
			megabytes(p.Bytes.Load()), megabytes(p.TotalBytes.Load()), p.Ranges.Load(), count(p.TotalRanges.Load(), "range"))
	}, func() (*scrub.Report, error) { return scrub.Run(cmd.Context(), opts, &p) })
	if cmd.Context().Err() != nil {
		return nil, errors.New("interrupted: whatever was found will still be repaired")
	}
	if err != nil || opts.Range != 0 || !report.Sound() {
		return report, err
	}
	status, err := ask(cmd, cluster, api.AdminClient.Status, &api.StatusRequest{})
	report.MissingSpans = status.GetMissingCount()
	return report, err
}

func printScrub(w io.Writer, r *scrub.Report) {
	for _, n := range r.Nodes {
		if n.BadBlocks > 0 {
			fmt.Fprintf(w, "node %d: found %s\n", n.Node, count(n.BadBlocks, "bad block"))
		}
		if n.Problem != "" {
			fmt.Fprintf(w, "node %d: not checked: %s\n", n.Node, safeLines(n.Problem))
		}
	}
	for _, f := range r.Findings[:min(len(r.Findings), maxFindingsShown)] {
		var parts []string
		if len(f.Differed) > 0 {
			parts = append(parts, "differed on node "+join(f.Differed, ", ", nodeName))
		}
		if f.Problem == "" {
			parts = append(parts, "repaired")
		} else {
			parts = append(parts, safeLines(f.Problem))
		}
		fmt.Fprintf(w, "range %d: %s\n", f.Range, strings.Join(parts, "; "))
	}
	if more := len(r.Findings) - maxFindingsShown; more > 0 {
		fmt.Fprintf(w, "and %s: --json lists them all\n", count(more, "more range"))
	}
	if r.MissingSpans > 0 {
		fmt.Fprintf(w, "no node that answered has a copy of %s of keys: see 'leasekeeper status'\n", count(r.MissingSpans, "span"))
	}
	fmt.Fprintf(w, "checked %s of tables, and the replicas of %s agree\n", megabytes(r.Bytes), count(r.Ranges, "range"))
}
