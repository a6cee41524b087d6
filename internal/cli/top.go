package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
)

const maxTop = 100

type topReport struct {
	Callers []topCaller     `json:"callers"`
	Groups  []topGroup      `json:"groups"`
	Silent  []unreachedNode `json:"silent"`
}

type requestRates struct {
	Reads  float64 `json:"reads_per_second"`
	Writes float64 `json:"writes_per_second"`
}

type topCaller struct {
	Name string `json:"name"`
	Host string `json:"host"`
	requestRates
}

type topGroup struct {
	Group blob `json:"group"`
	requestRates
}

func (r *topReport) print(w io.Writer) {
	if len(r.Callers) == 0 {
		fmt.Fprintln(w, "No requests in the last few seconds.")
		return
	}
	fmt.Fprintln(w, "CALLER\tHOST\tREADS/S\tWRITES/S")
	for _, c := range r.Callers {
		fmt.Fprintf(w, "%s\t%s\t%.1f\t%.1f\n", cell(c.Name), cell(c.Host), c.Reads, c.Writes)
	}
	fmt.Fprintln(w, "\nKEY GROUP\tREADS/S\tWRITES/S")
	for _, g := range r.Groups {
		fmt.Fprintf(w, "%s\t%.1f\t%.1f\n", g.Group, g.Reads, g.Writes)
	}
}

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "top", Short: "Show the hottest callers and key groups", Args: arguments(0, 0), SuggestFor: []string{"hot", "busy"},
		Long: `Show who has sent the most requests in the last five to ten seconds, and for
which key groups. A caller is a certificate's name on one host. On a busy node the
rates are estimated from a sample.`,
		Example: "  leasekeeper top --addr 127.0.0.1:7001",
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	limit := cmd.Flags().Uint32("limit", 10, "how many of each to show")
	explicit(cmd.Flags(), "limit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *limit < 1 || *limit > maxTop {
			return usagef(cmd, "--limit must be from 1 to %d", maxTop)
		}
		return cluster.withSecurity(cmd.Context(), func(node api.SecurityClient) error {
			resp, err := node.Top(cmd.Context(), &api.TopRequest{Limit: *limit})
			if err != nil {
				return err
			}
			report := &topReport{[]topCaller{}, []topGroup{}, warnOfSilent(cmd, resp.Silent, "its requests are left out")}
			for _, t := range resp.Callers {
				report.Callers = append(report.Callers, topCaller{t.Caller, t.Host, requestRates{t.Reads, t.Writes}})
			}
			for _, t := range resp.Groups {
				report.Groups = append(report.Groups, topGroup{t.Group, requestRates{t.Reads, t.Writes}})
			}
			return printResult(cmd, report, report.print)
		})
	}
	return cmd
}
