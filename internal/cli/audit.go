package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/audit"
)

// auditLine is one record as the command prints it.
type auditLine struct {
	Time   time.Time `json:"time"`
	Kind   string    `json:"kind"`
	Who    string    `json:"who"`
	Key    string    `json:"key"`
	From   string    `json:"from"`
	Node   string    `json:"node"`
	Action string    `json:"action"`
	Detail string    `json:"detail,omitempty"`
	Error  string    `json:"error,omitempty"`
	Count  uint64    `json:"count,string"`
}

// what says in a few words what happened.
func (l auditLine) what() string {
	text := strings.TrimSpace(l.Action + " " + l.Detail)
	switch {
	case l.Error == "":
	case l.Kind == string(audit.Refusal):
		text += " refused: " + l.Error
	default:
		text += " failed: " + l.Error
	}
	return text
}

type auditReport struct {
	Records []auditLine     `json:"records"`
	Silent  []unreachedNode `json:"silent"`
}

func (r *auditReport) print(w io.Writer) {
	fmt.Fprintln(w, "TIME\tKIND\tWHO\tFROM\tNODE\tTIMES\tWHAT")
	for _, l := range r.Records {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", l.Time.Format(time.RFC3339), cell(l.Kind), cell(l.Who), cell(l.From), cell(l.Node), l.Count, cell(l.what()))
	}
}

func newAuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "audit", Short: "Print who did what, and what was refused", Args: arguments(0, 0),
		Long: `Print every node's audit log, oldest first: operators' commands and queries,
deletes of spans, and what was refused for lack of rights. Each line says who it
was, when, and from which address. Repeats within ten seconds share a line.`,
		Example: `  leasekeeper audit --addr n1.example.com:7001 --certs certs/admin --since 24h
  leasekeeper audit --who reports --kind refusal --json`,
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	req := &api.AuditRequest{}
	since := cmd.Flags().String("since", "", "how far back to go, as in 90m, 24h or 7d, or a date or an RFC 3339 time (default all that is kept)")
	cmd.Flags().StringVar(&req.Who, "who", "", "only the caller with this certificate `NAME`, or with this key")
	cmd.Flags().StringSliceVar(&req.Kinds, "kind", nil, fmt.Sprintf("only records of this `KIND`, one of %v", audit.Kinds))
	explicit(cmd.Flags(), "since", "who", "kind")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		from, ok := parseSince(*since, time.Now())
		if !ok {
			return usagef(cmd, "--since %q is not in the past, or is not written like 90m, 24h, 7d, 2027-01-31 or 2027-01-31T09:00:00Z", *since)
		}
		for _, kind := range req.Kinds {
			if !slices.Contains(audit.Kinds, audit.Kind(kind)) {
				return usagef(cmd, "--kind %q is none of %v", kind, audit.Kinds)
			}
		}
		if from.Unix() > 0 {
			req.AfterUnixNano = from.UnixNano() - 1
		}
		return cluster.withSecurity(cmd.Context(), func(node api.SecurityClient) error {
			report, err := readAudit(cmd, node, req)
			if err != nil {
				return err
			}
			return printResult(cmd, report, report.print)
		})
	}
	return cmd
}

func readAudit(cmd *cobra.Command, node api.SecurityClient, req *api.AuditRequest) (*auditReport, error) {
	report := &auditReport{Records: []auditLine{}}
	var silent []*api.UnreachedNode
	for {
		page, err := node.Audit(cmd.Context(), req)
		if err != nil {
			return nil, err
		}
		for _, r := range page.Records {
			report.Records = append(report.Records, auditLine{time.Unix(0, r.UnixNano).UTC(), r.Kind, r.Who, r.Key, r.From, r.Node, r.Action, r.Detail, r.Error, r.Count})
			req.AfterUnixNano = r.UnixNano
		}
		for _, n := range page.Silent {
			if !slices.ContainsFunc(silent, func(known *api.UnreachedNode) bool { return known.Id == n.Id }) {
				silent = append(silent, n)
			}
		}
		if !page.More {
			report.Silent = warnOfSilent(cmd, silent, "only its commands and span deletes are listed, from other nodes' copies")
			return report, nil
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Read %s so far\n", count(len(report.Records), "record"))
	}
}

// parseSince returns the moment that text names, which is the zero time for no text. A date is in UTC.
func parseSince(text string, now time.Time) (_ time.Time, ok bool) {
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age), age >= 0
	}
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		days, err := strconv.ParseUint(number, 10, 16)
		return now.AddDate(0, 0, -int(days)), err == nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil {
			return at, !at.After(now)
		}
	}
	return time.Time{}, text == ""
}
