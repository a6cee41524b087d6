// Package guard stands in front of everything that a node serves to clients and operators. It
// finds out who is calling, asks package auth whether they may, and records what it must.
//
// A call is checked twice. Its name is checked before its request is read, by BeginCall or
// BeginPage. Then each request for keys is checked by CheckRequest, whichever API it came by, and
// each call to the ledger by Intercept. That happens on the node that the caller reached, so
// whatever one node sends another has been checked already.
package guard

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
	"tallybrook.example/leasekeeper/internal/rules/auth"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// maxKnown bounds the connections whose callers are remembered. It is twice the gRPC connections that a node takes.
const maxKnown = 8192

// Guard is safe for concurrent use. Only Intercept, InterceptStream, BeginPage and what CheckRequest returns ever wait.
type Guard struct {
	// keyring is nil without TLS, when every caller is trusted as an admin.
	keyring *certs.Keyring
	log     *audit.Log
	meter   *traffic.Meter
	// loaded is closed once a starting node has read its own list of revoked keys.
	loaded chan struct{}
	// informed is false while the node may have missed a revocation.
	informed func() bool

	mu sync.RWMutex
	// known saves reading a certificate again for each call on a connection.
	known map[connection]*auth.Caller
}

// connection is two pointers, which a connection has to itself for as long as they are kept.
type connection struct {
	from net.Addr
	cert *x509.Certificate
}

// New returns a node's guard. The keyring is nil without TLS.
func New(keyring *certs.Keyring, log *audit.Log, meter *traffic.Meter, informed func() bool) *Guard {
	return &Guard{keyring: keyring, log: log, meter: meter, informed: informed, loaded: make(chan struct{}), known: map[connection]*auth.Caller{}}
}

func leafOf(state *tls.ConnectionState) *x509.Certificate {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	return state.VerifiedChains[0][0]
}

// Identify returns the other end of a connection. The state is nil without TLS.
func (g *Guard) Identify(from string, state *tls.ConnectionState) *auth.Caller {
	return g.identify(from, leafOf(state))
}

func (g *Guard) identify(from string, cert *x509.Certificate) *auth.Caller {
	var who auth.Caller
	if g.keyring == nil {
		who.Role = auth.Admin
	} else if cert != nil {
		who, _ = certs.Holder(cert) // After an error it has no role.
	}
	who.Addr = from
	return &who
}

func (g *Guard) recognize(conn connection) *auth.Caller {
	g.mu.RLock()
	who := g.known[conn]
	g.mu.RUnlock()
	if who != nil {
		return who
	}
	who = g.identify(conn.from.String(), conn.cert)
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.known) >= maxKnown {
		clear(g.known)
	}
	g.known[conn] = who
	return who
}

// checkRevoked covers the second that passes before a revoked caller's connections are closed.
func (g *Guard) checkRevoked(who *auth.Caller) error {
	if g.keyring != nil && g.keyring.Revoked(who.Key) {
		return fmt.Errorf("permission denied: the certificate of %q has been revoked", who.Name)
	}
	return nil
}

func recordOf(kind audit.Kind, who *auth.Caller, action, detail string, err error) audit.Record {
	r := audit.Record{Kind: kind, Who: who.Name, Key: who.Key.String(), From: who.Addr, Action: action, Detail: detail}
	if err != nil {
		r.Error = err.Error()
	}
	return r
}

// refused records a refusal, unless why is nil, and returns why.
func (g *Guard) refused(who *auth.Caller, action string, why error) error {
	if why != nil {
		g.log.Count(recordOf(audit.Refusal, who, action, "", why))
	}
	return why
}

// RefusedConnection records a handshake that failed for its certificate's role, or because that is revoked.
func (g *Guard) RefusedConnection(from net.Addr, cert *x509.Certificate, why error) {
	g.log.Count(recordOf(audit.Refusal, g.identify(from.String(), cert), "connect", "", why))
}

var errSystemSpace = errors.New("permission denied: only nodes may use the system space")

// CheckRequest says why a caller may not send a request for keys. If it may, and record is
// not nil, the request must not run until record has succeeded. That waits for the audit log's disk.
func (g *Guard) CheckRequest(who *auth.Caller, req *api.Request) (record func(context.Context) error, _ error) {
	g.meter.Observe(who, req)
	if who.InLedger {
		return g.recording(who, req, nil), nil // Its call has been checked, and must not be stopped half way.
	}
	if req.Space != api.Space_SPACE_USER {
		return nil, g.refused(who, "request", errSystemSpace)
	}
	deletes, err := who.MaySend(req.Batch)
	if err == nil {
		err = g.checkRevoked(who)
	}
	if err != nil {
		return nil, g.refused(who, "request", err)
	}
	who.Narrow(batch.LedgerOpOf(req.Batch))
	return g.recording(who, req, deletes), nil
}

// recordTimeout is how long a request waits for its record, before its client is sent to another node.
// An operator's call is not retried by itself, so it waits as long as its caller does.
const recordTimeout = 5 * time.Second

// recording returns the wait for the records of a request that could delete the given spans, or nil if it needs none.
func (g *Guard) recording(who *auth.Caller, req *api.Request, deletes []keys.Span) func(context.Context) error {
	op := batch.LedgerOpOf(req.Batch)
	g.countReversal(who, op)
	changes := ruleChanges(who, op)
	if len(changes)+len(deletes) == 0 || malformed(req) {
		return nil
	}
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, recordTimeout)
		defer cancel()
		inGroups, wider := recordsOfDeletes(who, deletes)
		for _, records := range [][]audit.Record{changes, inGroups, wider} {
			if err := g.log.Commit(ctx, records...); err != nil {
				return g.refused(who, records[0].Action, err)
			}
		}
		return nil
	}
}

// recordsOfDeletes returns one record for each different span, by whether it is within a key group.
func recordsOfDeletes(who *auth.Caller, deletes []keys.Span) (inGroups, wider []audit.Record) {
	seen := map[audit.Record]bool{}
	for _, span := range deletes {
		kind, records := audit.SpanDelete, &wider
		if !span.Contains(span.Start) || keys.GroupSpan(span.Start).Covers(span) {
			kind, records = audit.GroupDelete, &inGroups
		}
		if r := recordOf(kind, who, "delete", auth.Brief(span), nil); !seen[r] {
			*records, seen[r] = append(*records, r), true
		}
	}
	return inGroups, wider
}

// malformed reports whether the store is sure to refuse req, which must then not be
// recorded. It leaves out the fields that a router may drop, since the request could pass without them.
func malformed(req *api.Request) bool {
	_, err := batch.Check(&api.Request{Batch: req.Batch, Id: req.Id})
	return err != nil
}

// CheckLookup says, as a gRPC status, why a caller may not ask where keys are, or returns nil.
func (g *Guard) CheckLookup(who *auth.Caller) error {
	informed := g.informed() // It comes first, so that the check below has the list.
	if err := g.checkCall(who, api.KV_Locate_FullMethodName); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	if !informed {
		return status.Error(codes.Unavailable, ErrUninformed.Error())
	}
	return nil
}

// ledgerItself is the caller of the work that the ledger's service starts by itself, such as archiving.
var ledgerItself = &auth.Caller{Name: "(the ledger's upkeep)", Role: auth.Client, InLedger: true}

// ForLedger returns the context for a request that the ledger's service makes. Every call from
// outside has a caller, so a context that has none is of the service's own work.
func ForLedger(ctx context.Context) context.Context {
	if auth.CallerOf(ctx) == auth.Unknown {
		return auth.WithCaller(ctx, ledgerItself)
	}
	return ctx
}
