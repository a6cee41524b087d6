package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/ops/recovery"
)

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild ranges that have lost their majority for good",
		Long: `Show which ranges cannot serve again without the nodes that are silent, which
surviving copy of each is the newest, and what may be lost. That changes nothing.

With --confirm, bar the nodes in --lost for ever, and rebuild those ranges from
their newest copies. Writes that only the lost nodes had are gone. First stop any
machine that may still run as a lost node. Leave running a node that waits for a
new ID, and do not wipe it: its files may be the newest copy. Name every running
node in --addr. It refuses while any other node is silent, leaves healthy ranges
serving, and is safe to repeat.

It also settles keys that have two histories, and lists the files in which nodes
keep copies that may have writes which the cluster lacks.`,
		Example: `  leasekeeper recover --addr 127.0.0.1:7001
  leasekeeper recover --addr 127.0.0.1:7001 --lost 3,4,5 --confirm`,
		Args: arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	lost := cmd.Flags().UintSlice("lost", nil, "the IDs of the nodes that will never return")
	confirm := cmd.Flags().Bool("confirm", false, "carry the plan out")
	createEmpty := cmd.Flags().Bool("create-empty", false, "give users' keys that have no copy at all a new range, in which they are lost")
	abandon := cmd.Flags().Bool("abandon-old-files", false, "go on without a node that waited for a new ID and no longer answers")
	maxWait := cmd.Flags().Duration("max-wait", 2*time.Minute, "how long to wait without getting further")
	explicit(cmd.Flags(), "lost", "confirm", "create-empty", "abandon-old-files")
	cmd.AddCommand(newConflictCommand())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		security, err := certs.AdminDialing(cluster.certs)
		if err != nil {
			return err
		}
		pool := rpc.NewPool(security)
		defer pool.Close()
		opts := recovery.Options{Addrs: cluster.addrs.list, Timeout: cluster.timeout, CreateEmpty: *createEmpty, AbandonOldFiles: *abandon}
		opts.Dial = func(addr string) (api.RecoveryClient, error) {
			conn, err := pool.Conn(addr)
			return api.NewRecoveryClient(conn), err
		}
		for _, id := range *lost {
			if id == 0 || id != uint(ranges.NodeID(id)) {
				return usagef(cmd, "--lost: %d is not a node's ID", id)
			}
			opts.Lost = append(opts.Lost, ranges.NodeID(id))
		}
		plan, err := recovery.LookWhenQuiet(cmd.Context(), opts, newProgress(cmd).print)
		if err != nil {
			return err
		}
		recovering := *confirm && (len(plan.Ranges)+len(plan.Choices) > 0 || plan.Begun() || plan.Unconfirmed() != nil)
		if recovering {
			opts.Announce = announceLosses(cmd.ErrOrStderr())
			if err := recovery.Run(cmd.Context(), plan, opts, *maxWait, newProgress(cmd).print); err != nil {
				return err
			}
		}
		result := newRecoveryResult(plan)
		result.Recovered = recovering
		return printResult(cmd, result, result.write)
	}
	return cmd
}

type recoveryResult struct {
	Cluster string `json:"cluster"`
	// Recovered is false for a plan.
	Recovered bool            `json:"recovered"`
	Lost      []ranges.NodeID `json:"lost"`
	Running   []ranges.NodeID `json:"running,omitempty"`
	Silent    []silentNode    `json:"silent,omitempty"`
	// LastKnown is the latest node that was heard of, if later ones may have joined.
	LastKnown  ranges.NodeID `json:"last_known_node,omitempty"`
	Ranges     []lostRange   `json:"ranges"`
	Choices    []choiceRow   `json:"two_histories,omitempty"`
	Missing    []spanRow     `json:"missing,omitempty"`
	Unreadable []nodeFile    `json:"unreadable,omitempty"`
	Conflicts  []nodeFile    `json:"conflicts,omitempty"`
	// MarksLostKeys is always true, for the scripts that test it.
	MarksLostKeys bool `json:"marks_lost_keys"`
	// Obstacle is what must be put right before any node is given up.
	Obstacle string `json:"obstacle,omitempty"`
	// Unconfirmed says how to end the wait of the ranges that need no rebuilding, but have rebooted voters.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

type silentNode struct {
	Node ranges.NodeID `json:"node"`
	Addr string        `json:"addr"`
	Why  string        `json:"why"`
}

type nodeFile struct {
	Addr string `json:"addr"`
	File string `json:"file"`
}

type spanRow struct {
	Start blob `json:"start"`
	End   blob `json:"end"`
}

func newSpanRows(spans ...keys.Span) (rows []spanRow) {
	for _, s := range spans {
		rows = append(rows, spanRow{s.Start, s.End})
	}
	return rows
}

func (s spanRow) String() string { return keys.Span{Start: s.Start, End: s.End}.String() }

type lostRange struct {
	Range  ranges.ID `json:"range"`
	System bool      `json:"system"`
	spanRow
	// Newest is nil for a range that starts empty.
	Newest   *survivor  `json:"newest"`
	Others   []survivor `json:"others"`
	Older    bool       `json:"older,omitempty"`
	Forked   bool       `json:"two_histories,omitempty"`
	Complete bool       `json:"complete"`
	Damaged  []spanRow  `json:"damaged,omitempty"`
	// LostIDs means that the source lacks some request IDs, and so maybe the records of transactions.
	LostIDs bool `json:"lost_request_ids,omitempty"`
}

func newLostRange(r *recovery.Rebuild) lostRange {
	row := lostRange{Range: r.Desc.ID, System: r.Desc.System(), spanRow: newSpanRows(r.Desc.Span)[0], Others: []survivor{}, Older: r.Older, Forked: r.Forked, Complete: r.Complete, Damaged: newSpanRows(r.Damaged...)}
	for _, c := range r.Copies {
		if c == r.Source {
			row.Newest, row.LostIDs = new(newSurvivor(c)), c.GetLostRequestIds()
		} else {
			row.Others = append(row.Others, newSurvivor(c))
		}
	}
	return row
}

// choiceRow is a range that would go on as it is, although its keys have another history.
type choiceRow struct {
	Range ranges.ID `json:"range"`
	spanRow
	// Holder is nil while the range elects one.
	Holder *survivor  `json:"holder"`
	Others []survivor `json:"others"`
}

func newChoiceRow(c *recovery.Choice) choiceRow {
	row := choiceRow{Range: c.Desc.ID, spanRow: newSpanRows(c.Desc.Span)[0]}
	if c.Holder != nil {
		row.Holder = new(newSurvivor(c.Holder))
	}
	for _, other := range c.Others {
		row.Others = append(row.Others, newSurvivor(other))
	}
	return row
}

func (c choiceRow) String() string {
	chosen := "that has a majority"
	if c.Holder != nil {
		chosen = "of " + c.Holder.String()
	}
	return fmt.Sprintf("Range %d %v has two histories. The one %s goes on, and that of %s is kept in conflicts/.",
		c.Range, c.spanRow, chosen, join(c.Others, " and ", survivor.String))
}

type survivor struct {
	Node uint32 `json:"node"`
	// OldFiles is set for a copy that the node at Addr no longer uses.
	OldFiles  string    `json:"old_files,omitempty"`
	Addr      string    `json:"addr"`
	Term      uint64    `json:"term"`
	Index     uint64    `json:"index"`
	Unapplied uint32    `json:"unapplied_writes"`
	Heard     time.Time `json:"heard,omitzero"`
	// Importing means that the copy may have stopped part way through a restore.
	Importing bool `json:"importing,omitempty"`
}

func newSurvivor(c *recovery.Copy) survivor {
	s := survivor{Node: c.Host.GetNodeId(), Addr: c.Host.Addr, Term: c.GetLast().GetTerm(), Index: c.GetLast().GetIndex(), Unapplied: c.GetUnappliedWrites(), Importing: c.GetImporting()}
	if old := c.GetOldFiles(); old != nil {
		s.Node, s.OldFiles = old.GetNodeId(), old.GetPath()
	}
	if at := c.GetHeardUnixMilli(); at > 0 {
		s.Heard = time.UnixMilli(at).UTC()
	}
	return s
}

func (s survivor) String() string {
	whose := "node "
	if s.OldFiles != "" {
		whose = "old files of node "
	}
	return fmt.Sprintf("%s%d at %d/%d", whose, s.Node, s.Term, s.Index)
}

func newRecoveryResult(p *recovery.Plan) recoveryResult {
	result := recoveryResult{Cluster: p.View.Cluster, Lost: append([]ranges.NodeID{}, p.Lost...), Running: p.Running, Ranges: []lostRange{}, Missing: newSpanRows(p.Missing...), MarksLostKeys: true}
	for _, node := range p.Silent {
		result.Silent = append(result.Silent, silentNode{node.ID, node.Addr, p.WhySilent(node)})
	}
	if err := p.Obstacle(); err != nil {
		result.Obstacle = err.Error()
	}
	if err := p.Unconfirmed(); err != nil {
		result.Unconfirmed = err.Error()
	}
	if n := len(p.View.Nodes); n > 0 && p.FromCaches() {
		result.LastKnown = p.View.Nodes[n-1].ID
	}
	for _, r := range p.Ranges {
		result.Ranges = append(result.Ranges, newLostRange(r))
	}
	for _, c := range p.Choices {
		result.Choices = append(result.Choices, newChoiceRow(c))
	}
	for _, h := range p.Hosts {
		for _, why := range h.GetUnreadable() {
			result.Unreadable = append(result.Unreadable, nodeFile{h.Addr, why})
		}
		for _, path := range h.GetConflicts() {
			result.Conflicts = append(result.Conflicts, nodeFile{h.Addr, path})
		}
	}
	return result
}

func (r lostRange) dropsKeys() bool { return !r.System && (r.Newest == nil || len(r.Damaged) > 0) }

// loss says what rebuilding the range may cost.
func (r lostRange) loss() string {
	var loss string
	switch {
	case r.Newest == nil:
		return "everything: no copy is left"
	case r.Forked:
		loss = "the writes of its other history, which are kept in conflicts/"
	case r.Complete:
		loss = "no write"
	case r.Newest.Importing:
		loss = "any key of the backup that was restored, and any later write"
	case r.Newest.Heard.IsZero(), time.Until(r.Newest.Heard) > time.Second: // Some holder's clock was ahead.
		loss = "any write"
	default:
		loss = "writes after " + r.Newest.Heard.Format(time.RFC3339)
	}
	if r.Older {
		loss += ", since the later copies of these keys are damaged"
	}
	if len(r.Damaged) > 0 {
		loss += ", but for certain the damaged keys in " + join(r.Damaged, " and ", spanRow.String)
	}
	if r.LostIDs {
		loss += "; also its part of any transaction that was unfinished, if its record is damaged in every copy"
	}
	return loss
}

// announceLosses returns a function that prints what a plan's ranges may lose, each range once.
func announceLosses(to io.Writer) func(*recovery.Plan) {
	shown := map[*recovery.Rebuild]bool{}
	return func(p *recovery.Plan) {
		var rows []lostRange
		for _, r := range p.Ranges {
			if !shown[r] {
				rows, shown[r] = append(rows, newLostRange(r)), true
			}
		}
		w := newTable(to)
		writeLosses(w, rows)
		_ = w.Flush() // The result has them too.
	}
}

func writeLosses(w io.Writer, rows []lostRange) {
	if len(rows) > 0 {
		fmt.Fprintln(w, "RANGE\tKEYS\tNEWEST COPY (TERM/ENTRY)\tOTHER COPIES\tMAY BE LOST")
	}
	for _, row := range rows {
		name, newest := strconv.FormatUint(uint64(row.Range), 10), "-"
		if row.System {
			name += " (system)"
		}
		if row.Newest != nil {
			newest = row.Newest.String()
		}
		fmt.Fprintf(w, "%s\t%v\t%s\t%s\t%s\n", name, row.spanRow, newest, join(row.Others, ", ", survivor.String), row.loss())
	}
}

func (r recoveryResult) write(w io.Writer) {
	writeLosses(w, r.Ranges)
	for _, row := range r.Choices {
		fmt.Fprintln(w, row)
	}
	for _, span := range r.Missing {
		fmt.Fprintf(w, "The keys in %v have no copy, and stay unavailable. --create-empty gives them a new range.\n", span)
	}
	if slices.ContainsFunc(r.Ranges, lostRange.dropsKeys) {
		fmt.Fprintln(w, "Keys that no copy has are marked as lost, and are unavailable until 'leasekeeper lost restore' or 'leasekeeper lost release'.")
	}
	for _, f := range r.Unreadable {
		fmt.Fprintf(w, "The node at %s cannot read some old files: %s\n", safeLines(f.Addr), safeLines(f.File))
	}
	for _, f := range r.Conflicts {
		fmt.Fprintf(w, "The node at %s keeps a copy that may have writes which the cluster lacks: %s\n", safeLines(f.Addr), safeLines(f.File))
	}
	if r.LastKnown != 0 && !r.Recovered {
		fmt.Fprintf(w, "The list of nodes is from caches, and ends with node %d. Any that joined later may have newer copies: start them, and name them in --addr.\n", r.LastKnown)
	}
	lost := slices.Clone(r.Lost)
	for _, node := range r.Silent {
		lost = append(lost, node.Node)
		fmt.Fprintf(w, "Node %d at %s is silent: %s\n", node.Node, safeLines(node.Addr), safeLines(node.Why))
	}
	lost = slices.DeleteFunc(lost, func(id ranges.NodeID) bool { return slices.Contains(r.Running, id) })
	for _, id := range r.Running {
		fmt.Fprintf(w, "Node %d is running, so it is not lost.\n", id)
	}
	if r.Unconfirmed != "" {
		fmt.Fprintf(w, "Note that %s.\n", r.Unconfirmed)
	}
	switch ids := join(lost, ",", func(id ranges.NodeID) string { return nodeName(uint32(id)) }); {
	case r.Recovered:
		fmt.Fprintf(w, "Rebuilt %s. 'leasekeeper status --check' succeeds once each has five replicas again.\n", count(len(r.Ranges), "range"))
	case len(r.Ranges) == 0 && len(r.Choices) > 0 && len(lost) == 0:
		fmt.Fprintln(w, "Nothing was changed. To go on with those histories, add: --confirm")
	case len(r.Ranges)+len(r.Choices) == 0:
		fmt.Fprintln(w, "No range needs rebuilding. Nothing was changed.")
	case r.Obstacle != "":
		fmt.Fprintf(w, "Nothing was changed, and the plan is not complete: %s.\n", safeLines(r.Obstacle))
	case ids == "":
		fmt.Fprintf(w, "Nothing was changed. To rebuild %s, add: --confirm\n", count(len(r.Ranges), "range"))
	default:
		fmt.Fprintf(w, "Nothing was changed. If the silent nodes return with their disks, nothing is lost. If they never will, rebuild %s with: --lost %s --confirm\n",
			count(len(r.Ranges), "range"), ids)
	}
}
