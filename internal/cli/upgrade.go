package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

func newUpgradeCommand() *cobra.Command {
	return group("upgrade", "Follow and finish an upgrade to this release", newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
}

func newUpgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's version, each node's program, and what blocks finalizing",
		Long: `Show the cluster's version, each node's program, and what blocks finalizing.
--addr must name a node that already runs this release.`,
		Example: "  leasekeeper upgrade status --addr 127.0.0.1:7001",
		Args:    arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := askUpgrade(cmd.Context(), cluster, false)
		if err != nil {
			return err
		}
		return printResult(cmd, report, report.print)
	}
	return cmd
}

func newUpgradeFinalizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Turn on this release's formats and features, and end the way back",
		Long: `Turn on this release's formats and features. Afterwards the previous release can
neither open a node's directory nor talk to a node. A new cluster needs none of this.

Every node must be running this release, or have been decommissioned. Otherwise the
command names the nodes that block it, and exits with 3. The cluster serves
throughout, and the command is safe to repeat. The upgrade is final, and the new
guarantees hold, once the command has succeeded.`,
		Example: "  leasekeeper upgrade finalize --addr 127.0.0.1:7001",
		Args:    arguments(0, 0),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := finalize(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		if err := printResult(cmd, report, report.print); err != nil || report.Final {
			return err
		}
		return exitError{errors.New("the upgrade is not final: clear what blocks it, and repeat this command"), exitNo}
	}
	return cmd
}

// finalize gives the ranges the command's timeout to take the new version up.
func finalize(ctx context.Context, c *cluster) (*upgradeReport, error) {
	const askEvery = 500 * time.Millisecond
	for deadline := time.Now().Add(c.timeout); ; {
		report, err := askUpgrade(ctx, c, true)
		if err != nil || report.Final || report.Version < report.Target || time.Now().After(deadline) || !system.Pause(ctx, askEvery) {
			return report, err
		}
	}
}

// askUpgrade returns the status, after one try at finalizing if that is wanted. It passes over the nodes of
// the previous release, which would call the cluster final at their own version.
func askUpgrade(ctx context.Context, c *cluster, finalizing bool) (*upgradeReport, error) {
	security, err := certs.AdminDialing(c.certs)
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(security, grpc.WithUnaryInterceptor(func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout)
		defer cancel()
		return invoke(ctx, method, req, reply, conn, opts...)
	}))
	defer pool.Close()
	var passedOver string
	for addrs := slices.Clone(c.addrs.list); len(addrs) > 0; {
		best := c.awaitNode(ctx, pool, addrs)
		if best.err != nil && passedOver != "" && ctx.Err() == nil {
			return nil, fmt.Errorf("%s runs an earlier release, and no other node answered on release %s: start one on it, and name it in --addr\nAt %s: %s",
				passedOver, version.Release, strings.Join(addrs, ","), status.Convert(best.err).Message())
		} else if best.err != nil {
			return nil, c.explain(best.err)
		}
		c.id = cmp.Or(c.id, best.cluster)
		upgrades := api.NewUpgradeClient(best.conn)
		report, err := upgrades.Status(ctx, &api.UpgradeStatusRequest{})
		if earlier := status.Code(err) == codes.Unimplemented || err == nil && report.GetTarget() < uint32(version.Latest); !earlier {
			if err == nil && finalizing {
				report, err = upgrades.Finalize(ctx, &api.FinalizeRequest{})
			}
			return newUpgradeReport(report), c.explain(err)
		}
		passedOver = best.addr
		addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == best.addr })
	}
	return nil, fmt.Errorf("every node at %s runs an earlier release: restart the nodes on release %s one at a time, and name one that has been",
		&c.addrs, version.Release)
}

// upgradeReport is what the upgrade commands print.
type upgradeReport struct {
	Version   uint32        `json:"version"`
	Target    uint32        `json:"target"`
	Final     bool          `json:"final"`
	CanGoBack bool          `json:"can_go_back"`
	Nodes     []upgradeNode `json:"nodes"`
	Blockers  []string      `json:"blockers"`
}

type upgradeNode struct {
	ID      uint32 `json:"id"`
	Addr    string `json:"addr"`
	Program string `json:"program,omitempty"`
	// Version is the cluster's, as far as the node knows. It is left out for a node of release 0.2.
	Version         uint32 `json:"version,omitempty"`
	Decommissioning bool   `json:"decommissioning,omitempty"`
	Error           string `json:"error,omitempty"`
}

func newUpgradeReport(r *api.UpgradeReport) *upgradeReport {
	report := &upgradeReport{
		Version: r.GetVersion(), Target: r.GetTarget(), Final: r.GetVersion() >= r.GetTarget() && len(r.GetBlockers()) == 0, CanGoBack: !r.GetBegun(),
		Blockers: append([]string{}, r.GetBlockers()...),
	}
	for _, n := range r.GetNodes() {
		report.Nodes = append(report.Nodes, upgradeNode{n.GetId(), n.GetAddr(), n.GetProgram(), n.GetStage().GetActive(), n.GetDecommissioning(), n.GetError()})
	}
	return report
}

func (r *upgradeReport) print(w io.Writer) {
	fmt.Fprintln(w, "NODE\tADDRESS\tPROGRAM")
	for _, n := range r.Nodes {
		program := cmp.Or(n.Program, "no answer")
		if n.Decommissioning {
			program += ", decommissioning"
		}
		fmt.Fprintf(w, "%d\t%s\t%s\n", n.ID, safeLines(n.Addr), safeLines(program))
	}
	fmt.Fprintf(w, "\nThe cluster is at version %d. ", r.Version)
	switch {
	case r.Final:
		fmt.Fprintln(w, "There is nothing left to finalize.")
		return
	case r.CanGoBack:
		fmt.Fprintf(w, "Any node can still go back to release %s.\n", version.Cluster(r.Version).Release())
	default:
		fmt.Fprintf(w, "Finalizing has begun, so no node can go back to release %s.\n", version.Cluster(r.Target-1).Release())
	}
	for _, blocker := range r.Blockers {
		fmt.Fprintln(w, "Blocked:", safeLines(blocker))
	}
	if len(r.Blockers) == 0 {
		fmt.Fprintf(w, "'leasekeeper upgrade finalize' takes it to version %d.\n", r.Target)
	}
}
