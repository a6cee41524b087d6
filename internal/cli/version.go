package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/ops/admin"
)

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version",
		Long:    "Print this program's version. 'node list' shows each node's.",
		Example: "  leasekeeper version --json",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			result := struct {
				Version  string `json:"version"`
				Go       string `json:"go"`
				Platform string `json:"platform"`
			}{admin.Version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return printResult(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "leasekeeper %s (%s, %s)\n", result.Version, result.Go, result.Platform)
			})
		},
	}
	addJSONFlag(cmd)
	return cmd
}
