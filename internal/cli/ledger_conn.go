package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/follow"
	"tallybrook.example/leasekeeper/internal/ledgerapi"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
)

const (
	// firstLedgerPause doubles with each failure of a call, up to a second.
	firstLedgerPause = 50 * time.Millisecond
	// longestProbe keeps a command with a long --timeout from waiting as long for a node that is silent.
	longestProbe = 10 * time.Second
)

// ledgerReads are the calls that move no money, so that their failure is never an unknown outcome.
var ledgerReads = []string{
	api.Ledger_GetAccount_FullMethodName, api.Ledger_ListAccounts_FullMethodName, api.Ledger_Lookup_FullMethodName, api.Ledger_TornTransfers_FullMethodName,
	api.Ledger_Statement_FullMethodName, api.Ledger_Reconcile_FullMethodName, api.Ledger_TrialBalance_FullMethodName,
	api.Ledger_Balance_FullMethodName, api.Ledger_GetBooks_FullMethodName, api.Ledger_GetRetention_FullMethodName,
	api.Ledger_GetTransfer_FullMethodName, api.Ledger_ListHolds_FullMethodName,
}

// withLedger calls use with the nodes' Ledger service, which is all that a certificate for the ledger may call.
// Each call is repeated until it has a final answer or --timeout has passed. Its errors are ready to show.
func (c *cluster) withLedger(use func(api.LedgerClient) error) error {
	return c.withLedgerAs(certs.Client, use)
}

// withLedgerAs is withLedger for calls that need the given role.
func (c *cluster) withLedgerAs(need certs.Role, use func(api.LedgerClient) error) error {
	security, err := certs.CallerDialing(c.certs, need)
	if err != nil {
		return err
	}
	pool := rpc.NewPool(security)
	defer pool.Close()
	books := api.NewLedgerClient(&ledgerConn{cluster: c, pool: pool})
	if c.checkLedger != nil {
		if err := c.checkLedger(books); err != nil {
			return err
		}
	}
	return use(books)
}

// ledgerConn sends calls to one node, and chooses again when one fails.
type ledgerConn struct {
	cluster *cluster
	pool    *rpc.Pool

	mu sync.Mutex
	// node has no connection until the first call, or after a failure. It keeps its cluster.
	node probed
}

// ledgerError is an answer from the service that holds for all of a command's attempts.
type ledgerError struct{ name, message string }

func (e *ledgerError) Error() string { return e.message }

// ledgerErrorName returns the service's name for err, or nothing if that is no ledgerError.
func ledgerErrorName(err error) string {
	if e, ok := errors.AsType[*ledgerError](err); ok {
		return e.name
	}
	return ""
}

var errLacksCall = errors.New("runs an earlier release, which lacks this call: upgrade it, or name another node with --addr")

var ledgerExits = map[string]int{"declined": exitNo, "hold-ended": exitNo, "period-closed": exitNo, "exceeds-original": exitNo, "invalid": exitUsage}

func (l *ledgerConn) Invoke(ctx context.Context, method string, req, reply any, opts ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, l.cluster.timeout)
	defer cancel()
	var failure error
	writes, mayHaveHappened := !slices.Contains(ledgerReads, method), false
	for pause := time.Duration(0); failure == nil || system.Pause(ctx, pause); pause = min(max(2*pause, firstLedgerPause), time.Second) {
		node, err := l.choose(ctx, failure != nil)
		if err != nil && node.cluster == "" && failure == nil {
			return err // No node has ever answered, so the address is probably wrong.
		}
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		var trailer metadata.MD
		err = node.conn.Invoke(rpc.ForCluster(ctx, node.cluster), method, req, reply, append(opts, grpc.Trailer(&trailer))...)
		name, code := strings.Join(trailer.Get(ledgerapi.ErrorTrailer), ""), status.Code(err)
		failure = errors.New(status.Convert(err).Message())
		switch {
		case err == nil:
			return nil
		case name == "unavailable" || name == "overloaded" || name == "disk-full":
			failure = namedError{failure, name}
		case name == "outcome-unknown":
			failure, mayHaveHappened = namedError{failure, "unavailable"}, writes
		case mayHaveHappened && !ledgerapi.IsFinal(name) && (name != "" || code == codes.PermissionDenied || code == codes.Unimplemented):
			cancel() // Repeating will not help, and this answer says nothing of the earlier attempt.
		case name != "":
			return exitError{&ledgerError{name, strings.TrimPrefix(failure.Error(), name+": ")}, cmp.Or(ledgerExits[name], exitFailed)}
		case code == codes.PermissionDenied:
			return namedError{failure, "denied"}
		case code == codes.Unimplemented:
			return fmt.Errorf("%s %w", node.addr, errLacksCall)
		default:
			failure, mayHaveHappened = namedError{l.cluster.explain(err), "unavailable"}, writes
		}
	}
	if mayHaveHappened {
		return exitError{fmt.Errorf("%w\nIt may have happened: run the same command again, which never applies it twice", failure), exitUnknown}
	}
	return failure
}

func (*ledgerConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.New("a stream cannot be repeated as a call is")
}

// choose returns the node to call. Even with an error, it names the cluster that the command has reached.
func (l *ledgerConn) choose(ctx context.Context, again bool) (probed, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.node.conn != nil && !again {
		return l.node, nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestProbe)
	defer cancel()
	best := bestNode(ctx, l.pool, l.cluster.addrs.list, l.node.cluster)
	best.cluster = cmp.Or(l.node.cluster, best.cluster)
	if l.node = best; best.err == nil {
		return best, nil
	}
	l.node.conn = nil
	if follow.CertificateRefused(best.err) || status.Code(best.err) == codes.PermissionDenied {
		return best, namedError{l.cluster.explain(best.err), "denied"}
	}
	return best, namedError{l.cluster.explain(best.err), "unavailable"}
}
