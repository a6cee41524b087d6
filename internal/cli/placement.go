package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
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
	Only    bool     `json:"only,omitempty"`
}

func newPolicyRow(p *api.PlacementPolicy) policyRow {
	return policyRow{p.GetPrefix(), p.GetRegions(), p.GetOnly()}
}

// regionsText is as 'placement set' takes it.
func (p policyRow) regionsText() string {
	if p.Only {
		return strings.Join(p.Regions, ",") + " --only"
	}
	return strings.Join(p.Regions, ",")
}

func (p policyRow) print(w io.Writer) {
	switch regions := strings.Join(p.Regions, ", then "); {
	case len(p.Regions) == 0:
		fmt.Fprintf(w, "%s has no policy of its own\n", p.Prefix)
	case p.Only:
		fmt.Fprintf(w, "%s belongs in %s, and nowhere else\n", p.Prefix, regions)
	default:
		fmt.Fprintf(w, "%s belongs in %s\n", p.Prefix, regions)
	}
}

func newPlacementSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set PREFIX REGION[,REGION...]",
		Short: "Give a prefix its home region",
		Long: `Give the keys under a prefix a home region, and after it the regions that their
leases fall back to. The longest prefix wins, and the empty prefix sets the default.
For one account use 'ledger move', or leave out the closing brace, so that its
archive moves too.

With --only, every copy of the keys stays in those regions, spread over their zones.
A range does with fewer replicas rather than leave. That takes five nodes in three
zones. --wait then also waits until the other nodes have erased what they had.`,
		Example: `  leasekeeper placement set --addr 127.0.0.1:7001 east/ east,central
  leasekeeper placement set --wait 'east/{00000042' west
  leasekeeper placement set --wait eu/ eu --only`,
		Args: arguments(2, 2),
	}
	only := cmd.Flags().Bool("only", false, "keep every copy of the keys inside these regions")
	explicit(cmd.Flags(), "only")
	return policyCommand(cmd, only)
}

func newPlacementUnsetCommand() *cobra.Command {
	return policyCommand(&cobra.Command{
		Use:     "unset PREFIX",
		Short:   "Remove a prefix's policy, so that a shorter prefix's applies",
		Example: "  leasekeeper placement unset --addr 127.0.0.1:7001 --wait 'east/{00000042'",
		Args:    arguments(1, 1),
	}, new(false))
}

// policyCommand completes a command whose arguments are a prefix and perhaps regions.
func policyCommand(cmd *cobra.Command, only *bool) *cobra.Command {
	placing := addPlacingFlags(cmd, false)
	addEscapedFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		prefix, err := parsePlace(cmd, args[0])
		if err != nil {
			return err
		}
		regions := strings.FieldsFunc(strings.Join(args[1:], ""), func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
		if len(args) > 1 && len(regions) == 0 {
			return usagef(cmd, "name at least one region, or use 'leasekeeper placement unset'")
		}
		policy := &api.PlacementPolicy{Prefix: prefix, Regions: regions, Only: *only}
		if err := placing.set(cmd, policy); err != nil {
			return err
		}
		return printResult(cmd, newPolicyRow(policy), newPolicyRow(policy).print)
	}
	return cmd
}

// placing has the flags of a command that changes a policy.
type placing struct {
	cluster *cluster
	wait    *bool
	maxWait *time.Duration
}

func addPlacingFlags(cmd *cobra.Command, waits bool) placing {
	return placing{
		addClusterFlags(cmd, certs.Admin),
		cmd.Flags().Bool("wait", waits, "wait until the replicas and leases are in place"),
		cmd.Flags().Duration("max-wait", 0, "how long to wait, or 0 for as long as it takes"),
	}
}

func (p placing) set(cmd *cobra.Command, policy *api.PlacementPolicy) error {
	if _, err := askOnce(cmd, p.cluster, api.AdminClient.SetPlacement, &api.SetPlacementRequest{Policy: policy}); err != nil {
		return err
	}
	if policy.GetOnly() {
		// A node of release 0.4 takes the policy, and drops what it does not know of it.
		if err := p.checkStands(cmd, policy); err != nil {
			return err
		}
	}
	if !*p.wait {
		return nil
	}
	err := await(cmd, *p.maxWait, func() (string, error) {
		progress, err := ask(cmd, p.cluster, api.AdminClient.PlacementProgress, &api.PlacementProgressRequest{Prefix: policy.GetPrefix()})
		if len(progress.GetWaiting()) == 0 {
			return "", err
		}
		return fmt.Sprintf("%d of %s in place%s", progress.GetInPlace(), count(progress.GetRanges(), "range"), describeGroups(progress.GetWaiting())), nil
	})
	if err != nil {
		return err
	}
	return p.checkStands(cmd, policy)
}

// checkStands fails if the prefix has since been given another policy, since that is
// then the one by which its ranges were found to be in place.
func (p placing) checkStands(cmd *cobra.Command, policy *api.PlacementPolicy) error {
	resp, err := ask(cmd, p.cluster, api.AdminClient.ListPlacement, &api.ListPlacementRequest{})
	if err != nil {
		return err
	}
	var stored policyRow
	for _, each := range resp.GetPolicies() {
		if bytes.Equal(each.GetPrefix(), policy.GetPrefix()) {
			stored = newPolicyRow(each)
		}
	}
	switch same := slices.Equal(stored.Regions, policy.GetRegions()); {
	case same && stored.Only == policy.GetOnly():
		return nil
	case same && policy.GetOnly():
		return fmt.Errorf("the keys under %s are not confined: the policy was stored without --only, which needs 'leasekeeper upgrade finalize'", stored.Prefix)
	}
	return fmt.Errorf("someone has changed the policy of %s meanwhile, to %s: 'leasekeeper placement list' shows them",
		blob(policy.GetPrefix()), cmp.Or(stored.regionsText(), "none"))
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
			rows = append(rows, newPolicyRow(p))
		}
		return printResult(cmd, map[string][]policyRow{"policies": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "PREFIX\tREGIONS")
			for _, p := range rows {
				fmt.Fprintf(w, "%s\t%s\n", p.Prefix, p.regionsText())
			}
		})
	}
	return cmd
}
