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
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/certs"
	"tallybrook.example/leasekeeper/internal/rpc"
)

// defaultAddr is where a node listens unless told otherwise.
const defaultAddr = "127.0.0.1:7001"

// cluster is how a command reaches a cluster.
type cluster struct {
	addrs addrList
	// certs is a certificate directory, or empty for plain text.
	certs string
	// timeout bounds each request, not the whole command.
	timeout time.Duration
	// busy means that the command makes enough requests to load the whole directory.
	busy bool
}

// addClusterFlags gives --addr, --certs, --timeout and --json to a command that
// needs the given role.
func addClusterFlags(cmd *cobra.Command, need certs.Role) *cluster {
	whose := "an admin's"
	if need == certs.Client {
		whose = "a client's or an admin's"
	}
	c := &cluster{addrs: addrList{list: []string{defaultAddr}}}
	cmd.Flags().Var(&c.addrs, "addr", "any of the cluster's nodes")
	cmd.Flags().StringVar(&c.certs, "certs", "", "a directory with ca.crt and "+whose+" certificate, for a cluster that uses TLS")
	cmd.Flags().DurationVar(&c.timeout, "timeout", 10*time.Second, "how long to wait for each request")
	addJSONFlag(cmd)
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

// dial returns a client of the cluster. The caller closes it.
func (c *cluster) dial(ctx context.Context) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	conn, err := client.Dial(ctx, c.addrs.list, client.Options{Certs: c.certs, Timeout: c.timeout, Lazy: !c.busy})
	if errors.Is(err, client.ErrUnavailable) {
		return nil, c.unreachable(err.Error())
	}
	return conn, err
}

// withClient calls use with a client, and adds advice to its error.
func (c *cluster) withClient(ctx context.Context, use func(*client.Client) error) error {
	conn, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	switch err := use(conn); {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitError{fmt.Errorf("%w\nThe write may have happened: read the key before you repeat it", err), exitUnknown}
	case errors.Is(err, client.ErrUnavailable):
		return fmt.Errorf("%w\n'leasekeeper status' shows what is down", err)
	default:
		return err
	}
}

// withAdmin calls use with the admin service of the first node that answers that it
// is serving, or failing that of any that answers, which init needs.
// The errors of its unary calls are ready to show.
func (c *cluster) withAdmin(ctx context.Context, use func(api.AdminClient) error) error {
	security, err := certs.AdminDialing(c.certs)
	if err != nil {
		return err
	}
	pool := rpc.NewPool(security, grpc.WithUnaryInterceptor(c.intercept))
	defer pool.Close()
	type answer struct {
		conn    *grpc.ClientConn
		serving bool
		err     error
	}
	answers := make(chan answer, len(c.addrs.list))
	for _, addr := range c.addrs.list {
		go func() {
			conn, err := pool.Conn(addr)
			var reply *health.HealthCheckResponse
			if err == nil {
				reply, err = health.NewHealthClient(conn).Check(ctx, &health.HealthCheckRequest{})
			}
			answers <- answer{conn, reply.GetStatus() == health.HealthCheckResponse_SERVING, err}
		}()
	}
	var best answer
	var patience <-chan time.Time // for a better answer, once there is one
	for range c.addrs.list {
		select {
		case next := <-answers:
			if patience == nil || next.serving {
				best = next
			}
			if best.err == nil && patience == nil {
				patience = time.After(betterNodeWait)
			}
			if !best.serving {
				continue
			}
		case <-patience:
		}
		break
	}
	if best.err != nil {
		return best.err
	}
	return use(api.NewAdminClient(best.conn))
}

// betterNodeWait allows for a connection and a call to the farthest region.
const betterNodeWait = time.Second

// ask makes one admin call, as in ask(cmd, c, api.AdminClient.Status, req).
func ask[Req, Resp any](cmd *cobra.Command, c *cluster, method func(api.AdminClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (resp Resp, err error) {
	err = c.withAdmin(cmd.Context(), func(node api.AdminClient) error {
		resp, err = method(node, cmd.Context(), req)
		return err
	})
	return resp, err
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
		return c.unreachable(s.Message())
	default:
		return errors.New(s.Message())
	}
}

func (c *cluster) unreachable(why string) error {
	tlsAdvice := "If it uses TLS, give --certs"
	if c.certs != "" {
		tlsAdvice = "It must use TLS, with the authority in " + c.certs
	}
	return fmt.Errorf("cannot use %s: %s\nCheck that the node is running, or name others with --addr. %s", &c.addrs, why, tlsAdvice)
}
