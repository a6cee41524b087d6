package cli

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/placement"
)

func newLedgerMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move ACCOUNT --home REGION",
		Short: "Serve an account from another region",
		Long: `Give an account, with its archive, another home region, and wait until it is served
there. It keeps its name, and calls go on meanwhile. A name takes along the accounts
under it, so east/acct_1NfZ moves that whole merchant.

An account cannot leave the regions that 'placement set --only' has given it. With
TLS this needs an admin's certificate.`,
		Example: "  leasekeeper ledger move east/42 --home west",
		Args:    arguments(1, 1),
	}
	placing := addPlacingFlags(cmd, true)
	home := cmd.Flags().String("home", "", "the region that is to serve the account")
	explicit(cmd.Flags(), "home")
	require(cmd, "home")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		prefix, ok := account.PrefixOf(args[0])
		if region, number, _ := account.SplitName(args[0]); account.IsNamed(region, number) {
			prefix = region
		} else if !ok {
			return usagef(cmd, "%q is not the name of an account, such as east/42", args[0])
		}
		resp, err := ask(cmd, placing.cluster, api.AdminClient.ListPlacement, &api.ListPlacementRequest{})
		if err != nil {
			return err
		}
		table, err := placement.NewTable(bootstrap.LayoutFromProto(&api.InitRequest{Policies: resp.GetPolicies()}).Policies)
		if err != nil {
			return err
		}
		policy, err := rehomed(table.At([]byte(prefix)), []byte(prefix), *home)
		if err == nil {
			err = placing.set(cmd, policy)
		}
		if err != nil {
			return err
		}
		return printResult(cmd, newPolicyRow(policy), func(w io.Writer) { fmt.Fprintf(w, "%s has its home in %s\n", args[0], *home) })
	}
	return cmd
}

// rehomed returns the policy for a prefix that was under old. The other regions stay, for leases to fall back to.
func rehomed(old placement.Policy, prefix []byte, home string) (*api.PlacementPolicy, error) {
	others := slices.DeleteFunc(slices.Clone(old.Regions), func(region string) bool { return region == home })
	if old.Only && len(others) == len(old.Regions) {
		return nil, fmt.Errorf("the keys under %s may be only in %s, so the account cannot move to %s", blob(old.Prefix), strings.Join(old.Regions, ","), blob(home))
	}
	return &api.PlacementPolicy{Prefix: prefix, Regions: slices.Insert(others, 0, home), Only: old.Only && bytes.Equal(old.Prefix, prefix)}, nil
}
