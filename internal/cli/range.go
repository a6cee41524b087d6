package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/admin/explain"
)

func newRangeCommand() *cobra.Command {
	return group("range", "List, show, split and merge ranges", newRangeListCommand(), newRangeShowCommand(), newSplitCommand(), newMergeCommand())
}

// rangeRow is a range as one replica sees it.
type rangeRow struct {
	Range  uint64 `json:"range"`
	System bool   `json:"system"`
	Start  blob   `json:"start"`
	// End is empty for the last range.
	End        blob         `json:"end"`
	Generation uint64       `json:"generation"`
	Replicas   []replicaRow `json:"replicas"`
	// Holder is 0 unless a node answered that it serves the range.
	Holder    uint32   `json:"holder"`
	Region    string   `json:"holder_region,omitempty"`
	Leader    uint32   `json:"leader"`
	Sequence  uint64   `json:"seq"`
	Preferred []string `json:"preferred_regions,omitempty"`
	Load      float64  `json:"requests_per_second"`
	Problems  []string `json:"problems"`
	Reason    string   `json:"reason"`
}

type replicaRow struct {
	Node   uint32 `json:"node"`
	Region string `json:"region"`
	Role   string `json:"role"`
}

func newRangeRow(v *api.ReplicaView) rangeRow {
	desc := v.GetRange()
	row := rangeRow{
		Range: desc.GetId(), System: desc.GetSpace() == api.Space_SPACE_SYSTEM, Start: desc.GetStart(), End: desc.GetEnd(),
		Generation: desc.GetGeneration(), Leader: v.GetLeader(), Sequence: v.GetLeaseSequence(),
		Preferred: v.GetPreferredRegions(), Load: v.GetLoad(), Reason: v.GetReason(), Problems: explain.ProblemsOf(v),
	}
	for _, r := range desc.GetReplicas() {
		row.Replicas = append(row.Replicas, replicaRow{r.GetNodeId(), r.GetRegion(), explain.RoleName(r.GetRole())})
		if v.GetServing() && r.GetNodeId() == v.GetNodeId() {
			row.Holder, row.Region = r.GetNodeId(), r.GetRegion()
		}
	}
	return row
}

func (r rangeRow) String() string {
	end := "(end)"
	if len(r.End) > 0 {
		end = r.End.String()
	}
	return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s", r.Range, r.Start, end, nodeName(r.Holder), join(r.Replicas, ",", replicaRow.String), r.state())
}

func (r rangeRow) state() string { return cmp.Or(strings.Join(r.Problems, ","), "ok") }

func (r replicaRow) String() string {
	if r.Role == "voter" {
		return nodeName(r.Node)
	}
	return fmt.Sprintf("%d(%s)", r.Node, r.Role)
}

// rangeListing is what differs between 'range list' and 'lease list'.
type rangeListing[Row fmt.Stringer] struct {
	name, heading string
	row           func(rangeRow) Row
}

// command completes cmd. The caller may bind more flags to req.
func (l rangeListing[Row]) command(cmd *cobra.Command, req *api.RangesRequest) *cobra.Command {
	cmd.Args = arguments(0, 0)
	cluster := addClusterFlags(cmd, certs.Admin)
	addSpanFlags(cmd)
	filters := strings.Join(explain.ProblemNames(), ", ")
	only := cmd.Flags().String("only", "", "only ranges with this problem: "+filters)
	system := cmd.Flags().Bool("system", false, "the system ranges instead of the user ranges")
	limit := cmd.Flags().Uint32("limit", 0, "the most ranges to print (default all)")
	explicit(cmd.Flags(), "only", "system", "node", "limit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		span, err := parseSpan(cmd, parsePlace)
		if err != nil {
			return err
		}
		problem, known := explain.ProblemNamed(*only)
		if *only != "" && !known {
			return usagef(cmd, "--only takes one of %s, not %s", filters, blob(*only))
		}
		req.Start, req.End, req.Limit, req.Filter = span.Start, span.End, *limit, problem.Filter
		if *system {
			req.Space = api.Space_SPACE_SYSTEM
		}
		return cluster.withAdmin(cmd.Context(), func(node api.AdminClient) error { return l.print(cmd, node, req) })
	}
	return cmd
}

func (l rangeListing[Row]) print(cmd *cobra.Command, node api.AdminClient, req *api.RangesRequest) error {
	table := newTable(cmd.OutOrStdout())
	rows, warned := newList[Row](cmd, table, l.name), map[uint32]bool{}
	if !wantsJSON(cmd) {
		fmt.Fprintln(table, l.heading)
	}
	const alignedRows = 20_000
	for flushed := 0; ; {
		page, err := node.Ranges(cmd.Context(), req)
		if err != nil {
			return err
		}
		for _, silent := range page.GetSilent() {
			if !warned[silent.GetNodeId()] {
				warned[silent.GetNodeId()] = true
				cmd.PrintErrf("node %d did not answer, so what it serves is unknown: %s\n", silent.GetNodeId(), safeLines(silent.GetError()))
			}
		}
		for _, view := range page.GetRanges() {
			if err := rows.add(l.row(newRangeRow(view))); err != nil {
				return err
			}
		}
		got := uint32(len(page.GetRanges()))
		if len(page.GetResume()) == 0 || req.Limit > 0 && got >= req.Limit {
			rows.end()
			return table.Flush()
		}
		req.Resume = page.GetResume()
		if req.Limit > 0 {
			req.Limit -= got
		}
		// Columns line up only among rows that are flushed together.
		if rows.n-flushed >= alignedRows {
			flushed = rows.n
			if err := table.Flush(); err != nil {
				return err
			}
		}
	}
}

func newRangeListCommand() *cobra.Command {
	cmd, req := &cobra.Command{
		Use:   "list",
		Short: "List ranges in key order, with their replicas",
		Example: `  leasekeeper range list --addr 127.0.0.1:7001 --prefix east/
  leasekeeper range list --only under-replicated`,
	}, &api.RangesRequest{}
	cmd.Flags().Uint32Var(&req.ReplicaOn, "node", 0, "only ranges with a replica on this node")
	return rangeListing[rangeRow]{
		name: "ranges", heading: "RANGE\tSTART\tEND\tHOLDER\tREPLICAS\tSTATE",
		row: func(r rangeRow) rangeRow { return r },
	}.command(cmd, req)
}

// rangeCommand completes a command about one range, named by its argument, by
// --range or by --key.
func rangeCommand(cmd *cobra.Command, run func(cmd *cobra.Command, cluster *cluster, ref *api.RangeRef) error) *cobra.Command {
	cmd.Args = arguments(0, 1)
	cluster := addClusterFlags(cmd, certs.Admin)
	addEscapedFlag(cmd)
	id := cmd.Flags().String("range", "", "the range's ID, in place of the argument")
	key := cmd.Flags().String("key", "", "a key of the range")
	explicit(cmd.Flags(), "range", "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *id != "" {
			args = append(args, *id)
		}
		ref := &api.RangeRef{}
		switch byKey := cmd.Flags().Changed("key"); {
		case byKey && len(args) == 0:
			if ref.Key, err = parsePlace(cmd, *key); err != nil {
				return err
			}
		case !byKey && len(args) == 1:
			if ref.Id, err = strconv.ParseUint(args[0], 10, 64); err != nil || ref.Id == 0 {
				return usagef(cmd, "%s is not a range's ID: for a key, write --key %s", blob(args[0]), shellWord([]byte(args[0])))
			}
		default:
			return usagef(cmd, "name one range, by its ID or with --key")
		}
		return run(cmd, cluster, ref)
	}
	return cmd
}

func newRangeShowCommand() *cobra.Command {
	return rangeCommand(&cobra.Command{
		Use:   "show {RANGE | --key KEY}",
		Short: "Show one range's keys, holder and replicas",
		Example: `  leasekeeper range show --addr 127.0.0.1:7001 17
  leasekeeper range show --key 'east/{00000042}/balance'`,
	}, func(cmd *cobra.Command, cluster *cluster, ref *api.RangeRef) error {
		resp, err := ask(cmd, cluster, api.AdminClient.Explain, ref)
		if err != nil {
			return err
		}
		e := newExplanation(resp)
		e.History = nil
		return printResult(cmd, e, e.printRange)
	})
}

func newSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split KEY",
		Short: "Start a new range at a key",
		Long: `Start a new range at a key. A split never cuts a key group, so the key ends with
its first '}' or has none. The two ranges never merge by themselves. Repeating a
split changes nothing.`,
		Example: "  leasekeeper range split --addr 127.0.0.1:7001 'east/{00000042}'",
		Args:    arguments(0, 1),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	addEscapedFlag(cmd)
	flag := cmd.Flags().String("key", "", "the key, in place of the argument")
	explicit(cmd.Flags(), "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text := *flag + strings.Join(args, "")
		if text == "" || len(args) == 1 && *flag != "" {
			return usagef(cmd, "give one key to split at")
		}
		key, err := parseKey(cmd, text)
		if err != nil {
			return err
		}
		resp, err := askOnce(cmd, cluster, api.AdminClient.Split, &api.SplitRequest{Key: key})
		if err != nil {
			return err
		}
		return printResult(cmd, struct {
			Range   uint64 `json:"range"`
			Start   blob   `json:"start"`
			Existed bool   `json:"existed"`
		}{resp.GetRangeId(), key, resp.GetExisted()}, func(w io.Writer) {
			when := "now"
			if resp.GetExisted() {
				when = "already"
			}
			fmt.Fprintf(w, "range %d %s starts at %s\n", resp.GetRangeId(), when, blob(key))
		})
	}
	return cmd
}

func (r rangeRow) span() keys.Span { return keys.Span{Start: r.Start, End: r.End} }
