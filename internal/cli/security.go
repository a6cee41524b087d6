package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
)

// withSecurity calls use with a node's security service. The errors of its calls are ready to show.
func (c *cluster) withSecurity(ctx context.Context, use func(api.SecurityClient) error) error {
	return c.withNode(ctx, func(conn grpc.ClientConnInterface) error { return use(api.NewSecurityClient(conn)) })
}

// unreachedNode is one that a command could not ask.
type unreachedNode struct {
	ID    uint32 `json:"id"`
	Addr  string `json:"addr"`
	Error string `json:"error"`
}

// warnOfSilent says on standard error which nodes did not answer and what follows, and returns them for JSON.
func warnOfSilent(cmd *cobra.Command, nodes []*api.UnreachedNode, consequence string) []unreachedNode {
	silent := []unreachedNode{}
	for _, n := range nodes {
		silent = append(silent, unreachedNode{n.GetId(), n.GetAddr(), n.GetError()})
		fmt.Fprintf(cmd.ErrOrStderr(), "Node %d at %s did not answer, so %s: %s\n", n.GetId(), blob(n.GetAddr()), consequence, safeLines(n.GetError()))
	}
	return silent
}

// cell returns a caller's text as one cell of a table, which it cannot break out of.
func cell(text string) string {
	if text == "" {
		return "-"
	}
	return blob(text).String()
}
