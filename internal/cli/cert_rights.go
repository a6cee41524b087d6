package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/rules/auth"
)

const rightsHelp = `

With none of the flags for rights, it may use every user key. With any, it may
do only what they allow. Each can be repeated, and writing implies reading. A
prefix is plain text, so east also covers eastern/: end it with its separator.
For the ledger, east/ is a region's accounts, east/42 is one, and '' is all.`

var rightUsage = map[auth.Right]string{
	auth.Read:        "let it read the keys that start with `PREFIX`",
	auth.Write:       "let it read and write the keys that start with `PREFIX`",
	auth.LedgerRead:  "let it read the accounts that start with `PREFIX`, with no access to their keys",
	auth.LedgerWrite: "let it read and change the accounts that start with `PREFIX`, with no access to their keys",
}

// addRightsFlags returns the function that reads them.
func addRightsFlags(cmd *cobra.Command) func() ([]auth.Grant, error) {
	cmd.Long += rightsHelp
	cmd.Example += `
  leasekeeper cert create-client --ca ca --certs certs/reports --name reports --read east/ --write reports/
  leasekeeper cert create-client --ca ca --certs certs/checkout --name checkout --ledger-write east/`
	prefixes := map[auth.Right]*[]string{}
	for _, right := range auth.AllRights {
		prefixes[right] = cmd.Flags().StringArray(string(right), nil, rightUsage[right])
		explicit(cmd.Flags(), string(right))
	}
	return func() (grants []auth.Grant, _ error) {
		for _, right := range auth.AllRights {
			for _, prefix := range *prefixes[right] {
				grant, err := auth.ParseGrant(right, prefix)
				if err != nil {
					return nil, usagef(cmd, "--%s: %w", right, err)
				}
				if prefix == "" {
					fmt.Fprintf(cmd.ErrOrStderr(), "The prefix of --%s is empty, so it covers everything.\n", right)
				} else if strings.HasSuffix(prefix, "*") {
					fmt.Fprintf(cmd.ErrOrStderr(), "The prefix %q of --%s is no pattern: it covers only what starts with those very characters.\n", prefix, right)
				}
				grants = append(grants, grant)
			}
		}
		return grants, nil
	}
}

// rightsText returns what a certificate may do with users' keys, for a listing.
func rightsText(role string, grants []auth.Grant) string {
	switch {
	case len(grants) > 0:
		return join(grants, ", ", func(g auth.Grant) string { return fmt.Sprintf("%s %q", g.Right, g.Prefix) })
	case role == auth.Client.String():
		return "every key"
	}
	return "-"
}
