package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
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
	// id is that of the cluster which the command's first admin call reached. It keeps to that one.
	id string
	// checkLedger, if it is set, comes before the command's calls to the ledger.
	checkLedger func(api.LedgerClient) error
	// connect is as in client.Options.
	connect func(ctx context.Context, addr string) (net.Conn, error)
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

// dial returns a client of the cluster. The caller closes it.
func (c *cluster) dial(ctx context.Context) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	conn, err := client.Dial(ctx, c.addrs.list, client.Options{Certs: c.certs, Timeout: c.timeout, Lazy: !c.busy, Connect: c.connect})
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
	if err := c.checkAllIn(ctx, conn.Cluster()); err != nil {
		return err
	}
	switch err := use(conn); {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitError{fmt.Errorf("%w\nThe write may have happened: read the key before you repeat it", err), exitUnknown}
	case errors.Is(err, client.ErrUnavailable):
		return fmt.Errorf("%w\n'leasekeeper status' shows what is down", err)
	default:
		return err
	}
}

// checkAllIn fails unless the addresses mean the cluster that a client has reached, which was only the first to answer.
func (c *cluster) checkAllIn(ctx context.Context, reached string) error {
	if len(c.addrs.list) == 1 {
		return nil
	}
	security, err := certs.CallerDialing(c.certs, certs.Client)
	if err != nil {
		return err
	}
	pool := rpc.NewPool(security)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, c.timeout+2*betterNodeWait)
	defer cancel()
	deadline, best := time.Now().Add(c.timeout), c.awaitNode(ctx, pool, c.addrs.list)
	// One node at least is there, but those that cannot serve turn new connections away at first.
	for status.Code(best.err) == codes.Unavailable && time.Now().Before(deadline) && ctx.Err() == nil {
		time.Sleep(betterNodeWait / 10)
		best = c.awaitNode(ctx, pool, c.addrs.list)
	}
	if best.cluster != "" && best.cluster != reached {
		return fmt.Errorf("%s is in cluster %s, and another address in %s: correct --addr", best.addr, best.cluster, reached)
	}
	return c.explain(best.err)
}

// withAdmin calls use with a node's admin service. The errors of its unary calls
// are ready to show.
func (c *cluster) withAdmin(ctx context.Context, use func(api.AdminClient) error) error {
	return c.withNode(ctx, func(conn grpc.ClientConnInterface) error { return use(api.NewAdminClient(conn)) })
}

// withNode is withAdmin for any of the services that take an admin's certificate.
func (c *cluster) withNode(ctx context.Context, use func(grpc.ClientConnInterface) error) error {
	_, err := c.withOneOf(ctx, c.addrs.list, use)
	return err
}

// withFailover is withNode for calls that are safe to repeat. If the node is lost during them, they go to
// a second one. There is no third, since a call can also time out for a cause that all nodes share.
func (c *cluster) withFailover(ctx context.Context, use func(grpc.ClientConnInterface) error) error {
	used, err := c.withOneOf(ctx, c.addrs.list, use)
	others := slices.DeleteFunc(slices.Clone(c.addrs.list), func(addr string) bool { return addr == used })
	lost := errors.As(err, new(absentError)) || errors.As(err, new(unreachableError))
	if lost && used != "" && len(others) > 0 {
		_, err = c.withOneOf(ctx, others, use)
	}
	return err
}

// withOneOf also returns the address that it chose, if any answered.
func (c *cluster) withOneOf(ctx context.Context, addrs []string, use func(grpc.ClientConnInterface) error) (used string, _ error) {
	security, err := certs.AdminDialing(c.certs)
	if err != nil {
		return "", err
	}
	pool := rpc.NewPool(security, grpc.WithUnaryInterceptor(c.intercept))
	defer pool.Close()
	best := c.awaitNode(ctx, pool, addrs)
	if best.err != nil {
		return "", best.err
	}
	c.id = cmp.Or(c.id, best.cluster)
	return best.addr, use(best.conn)
}

// betterNodeWait allows for a connection and a call to the farthest region.
const betterNodeWait = time.Second

// probed is a node's answer to a health check.
type probed struct {
	addr string
	conn *grpc.ClientConn
	// cluster is empty for a node that has yet to take its place in one.
	cluster string
	// listed has the first page of the addresses of that cluster's nodes, if they were asked for.
	listed  []string
	serving bool
	err     error
}

// awaitNode is bestNode for the command's cluster. Nodes that are starting or joining get its timeout to say which they are in.
func (c *cluster) awaitNode(ctx context.Context, pool *rpc.Pool, addrs []string) probed {
	for deadline := time.Now().Add(c.timeout); ; {
		best := bestNode(ctx, pool, addrs, c.id)
		if !errors.Is(best.err, errNoMajority) || time.Now().After(deadline) {
			return best
		}
		select {
		case <-time.After(betterNodeWait / 10):
		case <-ctx.Done():
			return best
		}
	}
}

// bestNode returns the first node to answer that it is serving. Failing that it returns the first that has its
// place in a cluster, then the first to answer at all, which init needs, or else a refusal of the certificate, or the last failure.
//
// Addresses change hands, so nodes that are not of the given cluster count as failures.
// If none is given, it hears the other addresses out, and fails if they disagree or if the cluster lacks most of them.
func bestNode(ctx context.Context, pool *rpc.Pool, addrs []string, cluster string) probed {
	asking := ctx
	if cluster == "" && len(addrs) > 1 {
		asking = rpc.AskAddresses(ctx, "")
	}
	best, members := hearOut(asking, pool, addrs, cluster)
	if best.err == nil && cluster == "" && len(members) > 0 {
		if err := checkMajority(ctx, addrs, members); err != nil {
			return probed{err: err}
		}
	}
	return best
}

// hearOut returns the best answer, and those that have named a cluster.
func hearOut(ctx context.Context, pool *rpc.Pool, addrs []string, cluster string) (best probed, members []probed) {
	answers := make(chan probed, len(addrs))
	for _, addr := range addrs {
		go func() { answers <- probe(ctx, pool, addr, cluster) }()
	}
	var patience <-chan time.Time // is set once a node has answered
	for range addrs {
		select {
		case <-patience:
			return best, members
		case next := <-answers:
			if next.cluster != "" {
				if members = append(members, next); members[0].cluster != next.cluster {
					return probed{err: fmt.Errorf("%s is in cluster %s, and %s in another, %s: correct --addr", members[0].addr, members[0].cluster, next.addr, next.cluster)}, nil
				}
			}
			saysLess := next.err != nil && best.err != nil && follow.CertificateRefused(best.err)
			knowsMore := next.err == nil && next.cluster != "" && best.cluster == "" && !best.serving
			if patience == nil && !saysLess || knowsMore || next.serving && !best.serving {
				best = next
			}
			if best.serving && cluster != "" {
				return best, members
			}
			if patience == nil && next.err == nil {
				patience = time.After(betterNodeWait)
			}
		}
	}
	return best, members
}

func probe(ctx context.Context, pool *rpc.Pool, addr, cluster string) probed {
	conn, err := pool.Conn(addr)
	if err != nil {
		return probed{err: err}
	}
	var header metadata.MD
	reply, err := health.NewHealthClient(conn).Check(ctx, &health.HealthCheckRequest{}, grpc.Header(&header))
	named := rpc.NamedCluster(header)
	if cluster != "" && named != "" && named != cluster {
		return probed{err: fmt.Errorf("%s is now in cluster %s, and the command began in %s", addr, named, cluster)}
	}
	return probed{addr, conn, named, rpc.NamedAddresses(header), reply.GetStatus() == health.HealthCheckResponse_SERVING, err}
}

// adminCall is a method of the admin service, such as api.AdminClient.Status.
type adminCall[Req, Resp any] func(api.AdminClient, context.Context, Req, ...grpc.CallOption) (Resp, error)

// ask makes an admin call that is safe to repeat, as in ask(cmd, c, api.AdminClient.Status, req).
func ask[Req, Resp any](cmd *cobra.Command, c *cluster, method adminCall[Req, Resp], req Req) (resp Resp, err error) {
	err = c.withFailover(cmd.Context(), func(conn grpc.ClientConnInterface) error {
		resp, err = method(api.NewAdminClient(conn), cmd.Context(), req)
		return err
	})
	return resp, err
}

// askOnce makes an admin call whose repeat could do more, or answer differently.
func askOnce[Req, Resp any](cmd *cobra.Command, c *cluster, method adminCall[Req, Resp], req Req) (resp Resp, err error) {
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

// absentError means that nothing answered, as when a node has yet to start. A failed handshake is an answer.
type absentError struct{ error }

// unreachableError means that no connection to a node could be made or kept.
type unreachableError struct{ error }

// unknownCallError means that the node does not offer the call.
type unknownCallError struct{ error }

// explain turns a gRPC error into one for people.
func (c *cluster) explain(err error) error {
	switch s := status.Convert(err); s.Code() {
	case codes.OK:
		return nil
	case codes.Canceled:
		return errors.New("interrupted")
	case codes.DeadlineExceeded:
		return absentError{fmt.Errorf("no answer from %s within %v: try another node with --addr, or a longer --timeout", &c.addrs, c.timeout)}
	case codes.Unavailable:
		// gRPC keeps only the text of a dial's error.
		if strings.Contains(s.Message(), "Error while dialing") {
			return absentError{c.unreachable(s.Message())}
		}
		return c.unreachable(s.Message())
	case codes.Unimplemented:
		return unknownCallError{errors.New(s.Message())}
	default:
		return errors.New(s.Message())
	}
}

func (c *cluster) unreachable(why string) error {
	tlsAdvice := "If it uses TLS, give --certs"
	if c.certs != "" {
		tlsAdvice = "It must use TLS, with the authority in " + c.certs + ", and the certificate must not have been revoked"
	}
	return unreachableError{fmt.Errorf("cannot use %s: %s\nCheck that the node is running, or name others with --addr. %s", &c.addrs, why, tlsAdvice)}
}
