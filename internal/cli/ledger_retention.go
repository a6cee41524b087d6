package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
)

func newLedgerRetentionCommand() *cobra.Command {
	return group("retention", "Move old entries to a bucket or a directory", newLedgerRetentionSetCommand(), newLedgerRetentionStatusCommand())
}

// hotFlag is how long entries stay, in seconds. 0 is for ever.
type hotFlag int64

const secondsADay = 24 * 60 * 60

func (*hotFlag) Type() string { return "AGE" }

func (f hotFlag) String() string {
	switch {
	case f == 0:
		return "forever"
	case f%secondsADay == 0:
		return fmt.Sprintf("%dd", f/secondsADay)
	}
	return (time.Duration(f) * time.Second).String()
}

func (f *hotFlag) Set(text string) error {
	age, _ := time.ParseDuration(text) // It is 0 after an error.
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		if days, err := strconv.ParseUint(number, 10, 16); err == nil {
			age = time.Duration(days) * secondsADay * time.Second
		}
	}
	if text != "forever" && (age < time.Second || age%time.Second != 0) {
		return errors.New("write days such as 90d, whole seconds or more such as 36h or 1s, or forever")
	}
	*f = hotFlag(age / time.Second)
	return nil
}

func newLedgerRetentionSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set PREFIX --hot AGE --cold URL",
		Short: "Have the old entries of some accounts leave the cluster",
		Long: `Have the nodes move entries to URL once they were committed AGE ago. PREFIX starts the
accounts' keys, as east/ does, and '' is every account. The longest prefix that fits holds.

No answer changes, and posts do not use URL. Statements, lists, lookups and reconcile read
from it, or fail as cold-unavailable. It then has the only copy of those entries, and backups
do not include it.

URL is s3://BUCKET/PATH, for which each node needs AWS's usual variables, or a directory
that all nodes share. --hot forever stops entries from leaving, and brings none back.`,
		Example: "  leasekeeper ledger retention set east/ --hot 90d --cold s3://books/cold",
		Args:    arguments(1, 1),
	}
	hot := new(hotFlag)
	cmd.Flags().Var(hot, "hot", "how long after its commit an entry stays in the cluster, such as 90d or 36h")
	cold := cmd.Flags().String("cold", "", "where entries then go: s3://BUCKET/PATH, or a directory that all nodes share")
	cluster := addRetentionFlags(cmd)
	explicit(cmd.Flags(), "hot")
	explicit(cmd.Flags(), "cold")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if !cmd.Flags().Changed("hot") || (*hot == 0) != (*cold == "") {
			return usagef(cmd, "give --hot and --cold, or only --hot forever")
		}
		policy := &api.RetentionPolicy{Prefix: args[0], HotSeconds: int64(*hot), Cold: strings.TrimPrefix(*cold, "file://")}
		if policy.Cold != "" && !strings.Contains(policy.Cold, ":") {
			if policy.Cold, err = filepath.Abs(policy.Cold); err != nil {
				return err
			}
		}
		return cluster.withLedgerAs(certs.Admin, func(books api.LedgerClient) error {
			resp, err := books.SetRetention(cmd.Context(), policy)
			if err != nil {
				return err
			}
			result := retentionResultOf(resp)
			return printWritten(cmd, result, result.printPolicies)
		})
	}
	return cmd
}

func newLedgerRetentionStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Print the policies, and what each node has moved",
		Long: `Print the policies, and what each node has moved since it started. A node has moved all
that was due at the time of its last pass. If something keeps entries from leaving, that is
printed too, and the node goes on trying.`,
		Example: "  leasekeeper ledger retention status",
		Args:    arguments(0, 0),
	}
	cluster := addRetentionFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return cluster.withLedgerAs(certs.Admin, func(books api.LedgerClient) error {
			resp, err := books.GetRetention(cmd.Context(), new(api.GetRetentionRequest))
			if err != nil {
				return err
			}
			result := retentionResultOf(resp)
			return printResult(cmd, result, result.print)
		})
	}
	return cmd
}

// addRetentionFlags allows time to write to the bucket, and to wait twice for a node that is silent.
func addRetentionFlags(cmd *cobra.Command) *cluster {
	const timeout = 30 * time.Second
	cluster := addClusterFlags(cmd, certs.Admin)
	cluster.timeout, cmd.Flag("timeout").DefValue = timeout, timeout.String()
	return cluster
}

type retentionResult struct {
	Policies []retentionPolicy `json:"policies"`
	// Entries adds up those of the nodes.
	Entries int64           `json:"entries,string"`
	Nodes   []retentionNode `json:"nodes"`
}

type retentionPolicy struct {
	Prefix string `json:"prefix"`
	Hot    string `json:"hot"`
	Cold   string `json:"cold"`
}

type retentionNode struct {
	Node     uint32 `json:"node"`
	Entries  int64  `json:"entries,string"`
	Objects  int64  `json:"objects,string"`
	Bytes    int64  `json:"bytes,string"`
	LastPass string `json:"last_pass"`
	Obstacle string `json:"obstacle"`
}

func retentionResultOf(r *api.Retention) retentionResult {
	result := retentionResult{Policies: []retentionPolicy{}, Nodes: []retentionNode{}}
	for _, p := range r.Policies {
		result.Policies = append(result.Policies, retentionPolicy{p.Prefix, hotFlag(p.HotSeconds).String(), p.Cold})
	}
	for _, n := range r.Nodes {
		node := retentionNode{Node: n.Node, Entries: n.Entries, Objects: n.Objects, Bytes: n.ObjectBytes, Obstacle: n.Obstacle}
		if n.PassedUnixMilli != 0 {
			node.LastPass = time.UnixMilli(n.PassedUnixMilli).UTC().Format(time.RFC3339)
		}
		result.Nodes, result.Entries = append(result.Nodes, node), result.Entries+n.Entries
	}
	return result
}

func (r retentionResult) printPolicies(w io.Writer) {
	fmt.Fprintln(w, "PREFIX\tHOT\tCOLD")
	for _, p := range r.Policies {
		fmt.Fprintf(w, "%s\t%s\t%s\n", shellWord([]byte(p.Prefix)), p.Hot, cmp.Or(safeLines(p.Cold), "-"))
	}
}

func (r retentionResult) print(w io.Writer) {
	if len(r.Policies) == 0 {
		fmt.Fprintln(w, "There is no policy, so every entry stays in the cluster.")
		return
	}
	r.printPolicies(w)
	fmt.Fprintln(w, "\nNODE\tENTRIES MOVED\tOBJECTS\tSIZE\tLAST PASS\tOBSTACLE")
	for _, n := range r.Nodes {
		fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\t%s\n", n.Node, n.Entries, n.Objects, megabytes(n.Bytes), cmp.Or(n.LastPass, "none yet"), cmp.Or(safeLines(n.Obstacle), "-"))
	}
}
