package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/bootstrap"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/admin"
)

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init [FILE]",
		Short: "Create a cluster from nodes that have been started",
		Long: `Create a cluster from nodes that have been started, and wait until every range
has a lease. Repeating it changes nothing. FILE, or - for standard input, gives
split keys and placement:

` + bootstrap.LayoutExample,
		Example: `  leasekeeper init --addr 127.0.0.1:7001
  leasekeeper init --addr 10.0.0.1:7001 --nodes 90 layout.txt`,
		Args: arguments(0, 1),
	}
	cluster := addClusterFlags(cmd, certs.Admin)
	file := cmd.Flags().String("file", "", "the file, in place of the argument")
	nodes := cmd.Flags().Uint32("nodes", 0, "wait for this many nodes (default those that --join names)")
	maxWait := cmd.Flags().Duration("max-wait", 5*time.Minute, "how long to wait for the nodes, and then for the leases")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *file != "" {
			args = append(args, *file)
		}
		req, err := readLayout(cmd, args)
		if err != nil {
			return err
		}
		req.Nodes = *nodes
		resp, err := sendInit(cmd, cluster, req, *maxWait)
		if err != nil {
			return err
		}
		if err := awaitLeases(cmd, cluster, resp.GetUserRanges(), *maxWait); err != nil {
			return fmt.Errorf("cluster %s exists, but: %w", resp.GetClusterId(), err)
		}
		return printResult(cmd, struct {
			Cluster string `json:"cluster"`
			Existed bool   `json:"existed"`
			Nodes   uint32 `json:"nodes,omitempty"`
			Ranges  uint64 `json:"user_ranges,omitempty"`
		}{resp.GetClusterId(), resp.GetExisted(), resp.GetNodes(), resp.GetUserRanges()}, func(w io.Writer) {
			if resp.GetExisted() {
				fmt.Fprintf(w, "cluster %s exists already, and was not changed: use 'range split' and 'placement set' on it\n", resp.GetClusterId())
			} else {
				fmt.Fprintf(w, "created cluster %s with %s and %s\n", resp.GetClusterId(), count(resp.GetNodes(), "node"), count(resp.GetUserRanges(), "user range"))
			}
		})
	}
	return cmd
}

func readLayout(cmd *cobra.Command, files []string) (*api.InitRequest, error) {
	if len(files) == 0 {
		return &api.InitRequest{}, nil
	}
	if len(files) > 1 {
		return nil, usagef(cmd, "give the file once, as an argument or with --file")
	}
	text, err := readInput(cmd, files[0], admin.MaxInitBytes)
	if err != nil {
		return nil, err
	}
	layout, err := bootstrap.ParseLayout(bytes.NewReader(text))
	if err != nil {
		return nil, usagef(cmd, "%s: %w", files[0], err)
	}
	return layout.Proto(), nil
}

// sendInit creates a cluster, after a dry run that says what it would not survive.
func sendInit(cmd *cobra.Command, cluster *cluster, req *api.InitRequest, limit time.Duration) (*api.InitResponse, error) {
	req.DryRun = true
	planned, err := callInit(cmd, cluster, req, limit)
	if err != nil || planned.GetExisted() {
		return planned, err
	}
	if err := warnFirst(cmd, planned.GetWarning()); err != nil {
		return nil, err
	}
	req.DryRun = false
	return callInit(cmd, cluster, req, limit)
}

func callInit(cmd *cobra.Command, cluster *cluster, req *api.InitRequest, limit time.Duration) (*api.InitResponse, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(cmd.Context(), limit)
	defer cancel()
	var reached atomic.Bool
	status := func() string {
		if !reached.Load() {
			return fmt.Sprintf("waiting for a node to answer at %s", &cluster.addrs)
		}
		return "waiting for the nodes to gather and write their ranges"
	}
	resp, err := meanwhile(cmd, status, func() (resp *api.InitResponse, err error) {
		for {
			err = cluster.withAdmin(ctx, func(node api.AdminClient) error {
				reached.Store(true)
				resp, err = admin.SendInit(ctx, node, req)
				return cluster.explain(err)
			})
			if _, absent := errors.AsType[absentError](err); !absent || reached.Load() || !system.Pause(ctx, firstPoll) {
				return resp, err
			}
		}
	})
	if err != nil && ctx.Err() != nil && !reached.Load() {
		return nil, cluster.unreachable(fmt.Sprintf("no node answered in %v", time.Since(began).Round(time.Second)))
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("no cluster was confirmed after %v: check that every node is running, and that their --join lists meet, then repeat init", time.Since(began).Round(time.Second))
	}
	return resp, err
}

// awaitLeases waits until every key is in a range that has a lease. userRanges is how
// many there are at least, which is zero if that is not known.
func awaitLeases(cmd *cobra.Command, cluster *cluster, userRanges uint64, limit time.Duration) error {
	return await(cmd, limit, func() (string, error) {
		resp, err := ask(cmd, cluster, api.AdminClient.Status, &api.StatusRequest{})
		user, system := resp.GetUser(), resp.GetSystem()
		wanted := max(1, userRanges, user.GetTotal())
		if user.GetLeased() >= wanted && system.GetLeased() >= max(1, system.GetTotal()) && resp.GetMissingCount() == 0 {
			return "", err
		}
		// The node that took the call may itself still be starting.
		return fmt.Sprintf("%d of %s have a lease", user.GetLeased()+system.GetLeased(), count(wanted+system.GetTotal(), "range")), nil
	})
}
