package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
)

// defaultAddr is where a node listens unless told otherwise.
const defaultAddr = "127.0.0.1:7001"

// cluster is how a command reaches a cluster.
type cluster struct {
	addrs addrList
	// timeout bounds each request, not the whole command.
	timeout time.Duration
}

// addClusterFlags gives cmd --addr and --timeout.
func addClusterFlags(cmd *cobra.Command) *cluster {
	c := &cluster{addrs: addrList{list: []string{defaultAddr}}}
	cmd.Flags().Var(&c.addrs, "addr", "any of the cluster's nodes")
	cmd.Flags().DurationVar(&c.timeout, "timeout", 10*time.Second, "how long to wait for each request")
	return c
}

// addrList is a flag of addresses, with commas between them or repeated.
type addrList struct {
	list  []string
	given bool
}

func (l *addrList) String() string { return strings.Join(l.list, ",") }
func (l *addrList) Type() string   { return "HOST:PORT[,...]" }

func (l *addrList) Set(value string) error {
	if !l.given {
		l.list, l.given = nil, true
	}
	for addr := range strings.SplitSeq(value, ",") {
		addr = strings.TrimSpace(addr)
		if _, port, err := net.SplitHostPort(addr); err != nil || port == "" {
			return fmt.Errorf("%q is not HOST:PORT, such as %s", addr, defaultAddr)
		}
		l.list = append(l.list, addr)
	}
	return nil
}

// withAdmin calls use with the admin service of the first node that answers.
// The errors of its unary calls are ready to show.
func (c *cluster) withAdmin(use func(api.AdminClient) error) error {
	var state resolver.State
	for _, addr := range c.addrs.list {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: addr})
	}
	nodes := manual.NewBuilderWithScheme("leasekeeper")
	nodes.InitialState(state)
	conn, err := grpc.NewClient("leasekeeper:///cluster", grpc.WithResolvers(nodes),
		grpc.WithUnaryInterceptor(c.intercept), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	return use(api.NewAdminClient(conn))
}

func (c *cluster) intercept(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.explain(invoke(ctx, method, req, reply, conn, opts...))
}

// explain turns a gRPC error into one for people.
func (c *cluster) explain(err error) error {
	switch s := status.Convert(err); s.Code() {
	case codes.OK:
		return nil
	case codes.Canceled:
		return errors.New("interrupted")
	case codes.DeadlineExceeded:
		return fmt.Errorf("no answer from %s within %v: try another node with --addr, or a longer --timeout", &c.addrs, c.timeout)
	case codes.Unavailable:
		return fmt.Errorf("cannot use %s: %s\nCheck that the node is running, or name others with --addr", &c.addrs, s.Message())
	default:
		return errors.New(s.Message())
	}
}
