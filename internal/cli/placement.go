package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
)

func newPlacementCommand() *cobra.Command {
	return group("placement", "Say which regions keys belong in", newPlacementSetCommand(), newPlacementUnsetCommand(), newPlacementListCommand())
}

type policyRow struct {
	Prefix  blob     `json:"prefix"`
	Regions []string `json:"regions"`
}

func newPlacementSetCommand() *cobra.Command {
	return policyCommand(&cobra.Command{
		Use:   "set PREFIX REGION[,REGION...]",
		Short: "Give a prefix its home region",
		Long: `Give the keys under a prefix a home region, and after it the regions that their
leases fall back to. The longest prefix wins, so one merchant can move without
changing its keys: leave out the closing brace, so that its archive moves too.
The empty prefix sets the default.`,
		Example: `  leasekeeper placement set --addr 127.0.0.1:7001 east/ east,central
  leasekeeper placement set --wait 'east/{00000042' west`,
		Args: arguments(2, 2),
	})
}

func newPlacementUnsetCommand() *cobra.Command {
	return policyCommand(&cobra.Command{
		Use:     "unset PREFIX",
		Short:   "Remove a prefix's policy, so that a shorter prefix's applies",
		Example: "  leasekeeper placement unset --addr 127.0.0.1:7001 --wait 'east/{00000042'",
		Args:    arguments(1, 1),
	})
}

// policyCommand completes a command whose arguments are a prefix and perhaps regions.
func policyCommand(cmd *cobra.Command) *cobra.Command {
	cluster := addClusterFlags(cmd, certs.Admin)
	addEscapedFlag(cmd)
	wait := cmd.Flags().Bool("wait", false, "wait until the replicas and leases under the prefix are in place")
	maxWait := cmd.Flags().Duration("max-wait", 0, "how long to wait, or 0 for as long as it takes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		prefix, err := parsePlace(cmd, args[0])
		if err != nil {
			return err
		}
		regions := strings.FieldsFunc(strings.Join(args[1:], ""), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
		if len(args) > 1 && len(regions) == 0 {
			return usagef(cmd, "name at least one region, or use 'leasekeeper placement unset'")
		}
		policy := &api.PlacementPolicy{Prefix: prefix, Regions: regions}
		_, err = ask(cmd, cluster, api.AdminClient.SetPlacement, &api.SetPlacementRequest{Policy: policy})
		if err == nil && *wait {
			err = await(cmd, *maxWait, func() (string, error) {
				p, err := ask(cmd, cluster, api.AdminClient.PlacementProgress, &api.PlacementProgressRequest{Prefix: prefix})
				if len(p.GetWaiting()) == 0 {
					return "", err
				}
				return fmt.Sprintf("%d of %s in place%s", p.GetInPlace(), count(p.GetRanges(), "range"), describeGroups(p.GetWaiting())), nil
			})
			if err == nil {
				err = checkPolicyStands(cmd, cluster, policy)
			}
		}
		if err != nil {
			return err
		}
		return printResult(cmd, policyRow{prefix, regions}, func(w io.Writer) {
			if len(regions) == 0 {
				fmt.Fprintf(w, "%s has no policy of its own\n", blob(prefix))
			} else {
				fmt.Fprintf(w, "%s belongs in %s\n", blob(prefix), strings.Join(regions, ", then "))
			}
		})
	}
	return cmd
}

// checkPolicyStands fails if the prefix has since been given another policy, since that is
// then the one by which its ranges were found to be in place.
func checkPolicyStands(cmd *cobra.Command, cluster *cluster, policy *api.PlacementPolicy) error {
	resp, err := ask(cmd, cluster, api.AdminClient.ListPlacement, &api.ListPlacementRequest{})
	if err != nil {
		return err
	}
	var regions []string
	for _, p := range resp.GetPolicies() {
		if bytes.Equal(p.GetPrefix(), policy.GetPrefix()) {
			regions = p.GetRegions()
		}
	}
	if slices.Equal(regions, policy.GetRegions()) {
		return nil
	}
	return fmt.Errorf("someone has changed the policy of %s meanwhile, to %s: 'leasekeeper placement list' shows them",
		blob(policy.GetPrefix()), cmp.Or(strings.Join(regions, ","), "none"))
}

func newPlacementListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the policies",
		Example: "  leasekeeper placement list --addr 127.0.0.1:7001",
		Args:    arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		resp, err := ask(cmd, cluster, api.AdminClient.ListPlacement, &api.ListPlacementRequest{})
		if err != nil {
			return err
		}
		rows := []policyRow{}
		for _, p := range resp.GetPolicies() {
			rows = append(rows, policyRow{p.GetPrefix(), p.GetRegions()})
		}
		return printResult(cmd, map[string][]policyRow{"policies": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "PREFIX\tREGIONS")
			for _, p := range rows {
				fmt.Fprintf(w, "%s\t%s\n", p.Prefix, strings.Join(p.Regions, ","))
			}
		})
	}
	return cmd
}
