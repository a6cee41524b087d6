package ledgerapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/gateway/router"
	"tallybrook.example/leasekeeper/internal/rules/account"
	"tallybrook.example/leasekeeper/internal/rules/batch"
	"tallybrook.example/leasekeeper/ledger"
)

const (
	// maxCalls bounds the goroutines of the calls that a node is making. It carries 20,000 a second through a failover.
	maxCalls = 16 << 10
	// maxPaging bounds the calls that gather a page of entries, at up to 7 MB each. The others wait for their turn.
	maxPaging = 64
	// longestCall is as long as a request's ID lasts. The first statement after a recovery reads the account's whole history.
	longestCall = batch.IDLifetime
	// An aborted transaction is sent again after a pause that doubles up to the longest, as a router would.
	firstAbortPause, longestAbortPause = 4 * time.Millisecond, 250 * time.Millisecond
)

// ServeFunc is the Serve of a node's store.
type ServeFunc func(req *api.Request, ticket *admission.Ticket, done func(*api.Response))

// Holder stands in front of a node's store, and makes the ledger's calls that take more than the store's
// one evaluation. A caller sends those to the account's leaseholder, but any node can make them.
type Holder struct {
	// Follow is the node's Feed service for nodes, and is set before the first call.
	Follow client.FollowFunc

	kv      holdersStore
	server  ledger.Server
	store   ServeFunc
	route   Route
	running atomic.Int64
	paging  chan struct{}
	// doubts has a value if some range may lack the terms of the books.
	doubts chan struct{}
}

// Route takes a request to its ranges, with the node's own rights.
type Route func(context.Context, *api.Request) *api.Response

// NewHolder returns the holder of a node in the given cluster.
func NewHolder(cluster string, store ServeFunc, route Route) *Holder {
	h := &Holder{store: store, route: route, paging: make(chan struct{}, maxPaging), doubts: make(chan struct{}, 1)}
	follow := client.FollowFunc(func(ctx context.Context, req *api.FeedRequest, deliver func(*api.FeedResponse) error) error {
		return h.Follow(ctx, req, deliver)
	})
	h.kv = holdersStore{follow.Through(h.do).(*client.Client)}
	h.server = ledger.NewServer(ledger.NewInCluster(h.kv, cluster))
	return h
}

// holdersStore is asked only once the upgrade is final, since no call comes sooner.
type holdersStore struct{ *client.Client }

// LedgerSupport is the client's method.
func (holdersStore) LedgerSupport() api.LedgerSupport { return api.LedgerSupport_LEDGER_SUPPORT_OPS }

// Serve is the store's, for a request whose batch is op.
func (h *Holder) Serve(op *api.LedgerOp, req *api.Request, ticket *admission.Ticket, done func(*api.Response)) {
	if !account.MayTakeMore(op) {
		h.store(req, ticket, done)
		return
	}
	shape, err := batch.Check(req)
	if err == nil && shape.Writes && req.Id == nil {
		err = errors.New("a write needs a request ID, so that its retry is not taken for a repeat")
	}
	switch {
	case err != nil:
		done(&api.Response{Error: &api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()}})
	case op.GetWhole() != nil || h.server.Archived(op.Account):
		h.start(req, nil, ticket, done)
	default:
		h.store(req, ticket, func(resp *api.Response) {
			if results := resp.Result.GetResults(); len(results) == 1 && needsClearing(results[0].Posted.GetObstacle()) {
				h.start(req, resp, ticket, done)
			} else {
				done(resp)
			}
		})
	}
}

// needsClearing is false for what a caller can act on by itself.
func needsClearing(o api.Obstacle) bool {
	return o != api.Obstacle_OBSTACLE_NONE && o != api.Obstacle_OBSTACLE_CLOSED && o != api.Obstacle_OBSTACLE_REVISION
}

// start makes req's call on another goroutine. begun is the store's answer to it, or nil.
func (h *Holder) start(req *api.Request, begun *api.Response, ticket *admission.Ticket, done func(*api.Response)) {
	c := &call{op: batch.LedgerOpOf(req.Batch), caller: req.Caller, epoch: req.RecoveryEpoch, proof: req.ProvedEpoch, wantsSpan: req.WantEpochSpan, after: req.After}
	var posted *api.Posted
	if begun != nil {
		posted = begun.Result.Results[0].Posted
		c.note(begun, true)
	}
	if h.running.Add(1) > maxCalls {
		h.running.Add(-1)
		code := api.Code_CODE_OVERLOADED
		if posted.GetAdded() > 0 {
			code = api.Code_CODE_OUTCOME_UNKNOWN
		}
		done(&api.Response{Error: &api.Error{Code: code, Message: fmt.Sprintf("the node is already making %d calls of the ledger", maxCalls)}})
		return
	}
	// The call's requests can outlast it, and so must share no message with req.
	timeout := min(cmp.Or(time.Duration(c.op.TimeoutMillis)*time.Millisecond, router.DefaultTimeout), longestCall)
	c.op, c.id = &api.LedgerOp{Account: c.op.Account, Call: c.op.Call}, &api.RequestID{UnixMilli: req.Id.GetUnixMilli(), Nonce: req.Id.GetNonce()}
	ticket.Park() // Or it would hold a place that its own requests are waiting for.
	go func() {
		defer h.running.Add(-1)
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), callKey{}, c), timeout)
		defer cancel()
		done(h.run(ctx, c, posted))
	}()
}

func (h *Holder) run(ctx context.Context, c *call, begun *api.Posted) *api.Response {
	if whole := c.op.GetWhole(); whole.GetStatement() != nil || whole.GetOlder() != nil || whole.GetRetired() != nil {
		select {
		case h.paging <- struct{}{}:
			defer func() { <-h.paging }()
		case <-ctx.Done():
			return c.respond(nil, &api.Error{Code: api.Code_CODE_OVERLOADED, Message: fmt.Sprintf("the node is already reading %d pages of entries", maxPaging)})
		}
	}
	return c.respond(h.server.Serve(ctx, c.op, c.id, begun))
}

type callKey struct{}

// call is one copy of a caller's call, as its requests need to know it.
type call struct {
	op *api.LedgerOp
	id *api.RequestID
	// These are from the caller's request.
	caller    uint32
	epoch     uint64
	proof     *api.EpochSpan
	wantsSpan bool
	after     int64

	mu sync.Mutex
	// latest is the highest timestamp that a range has given the call. Unlike after, which nothing has checked, it can be passed on.
	latest int64
	// source has what the responses from the account's range have said of that.
	source api.Response
	// behind is the refusal of a replica that is in a lower recovery epoch than the caller, which can prove its own.
	behind *api.Error
	// untimely is the refusal of posts for the time of the call's ID, and posted means that others have applied.
	untimely *api.Error
	posted   bool
	// sent counts the transactions that have been sent, by their digests.
	sent map[[sha256.Size]byte]uint64
}

// do runs one of the ledger's requests, for the call in ctx or in the background.
func (h *Holder) do(ctx context.Context, req *api.Request) (*api.Response, error) {
	c, _ := ctx.Value(callKey{}).(*call)
	if c == nil {
		return h.route(ctx, req), nil
	}
	shape, _ := batch.Check(req) // The router reports an error.
	own := !shape.Before && string(keys.Group(shape.Key)) == string(c.op.Account)
	if own {
		req.RecoveryEpoch, req.ProvedEpoch, req.WantEpochSpan = c.epoch, c.proof, true
	}
	c.mu.Lock()
	if req.Caller = c.caller; shape.Writes {
		req.After = max(c.after, c.latest)
	}
	c.mu.Unlock()
	var resp *api.Response
	if batch.LedgerOpOf(req.Batch).GetPosts() != nil && len(c.id.Nonce) > 0 {
		// It is as old as the call, so a range that would refuse a late copy of that refuses this too.
		req.Id = &api.RequestID{UnixMilli: c.id.UnixMilli, Nonce: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64())}
	}
	if batch.TransactionOf(req.Batch) != nil && len(c.id.Nonce) > 0 {
		resp = h.transact(ctx, c, req)
	} else {
		resp = h.route(ctx, req)
	}
	c.note(resp, own)
	return resp, nil
}

// transact sends a transaction under an ID that follows from the call's own. If this node fails, the next copy of the
// call then drives the same transaction to its end at once. A new one would wait for the old one's locks.
func (h *Holder) transact(ctx context.Context, c *call, req *api.Request) *api.Response {
	content, err := req.Batch.MarshalVT()
	if err != nil {
		return h.route(ctx, req)
	}
	digest := sha256.Sum256(append(content, c.id.Nonce...))
	under := func(id *api.RequestID) *api.Response {
		return h.route(ctx, &api.Request{
			Batch: req.Batch, Id: id, Caller: req.Caller, After: req.After, RecoveryEpoch: req.RecoveryEpoch, ProvedEpoch: req.ProvedEpoch, WantEpochSpan: req.WantEpochSpan,
		})
	}
	for pause := firstAbortPause; ; pause = min(2*pause, longestAbortPause) {
		resp := under(c.nextID(digest))
		switch {
		case resp.Error.GetIdUnixMilli() != 0:
			return under(nil) // The caller's clock is wrong. The transfer's own ID keeps it from applying twice.
		case resp.Error.GetCode() != api.Code_CODE_ABORTED:
			return resp
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
			return resp
		}
	}
}

// nextID returns the ID for one more sending of the transaction with the given digest.
func (c *call) nextID(digest [sha256.Size]byte) *api.RequestID {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent == nil {
		c.sent = map[[sha256.Size]byte]uint64{}
	}
	c.sent[digest]++
	nonce := binary.BigEndian.AppendUint64(append(make([]byte, 0, batch.NonceBytes), digest[:8]...), binary.BigEndian.Uint64(digest[8:])+c.sent[digest])
	return &api.RequestID{UnixMilli: c.id.UnixMilli, Nonce: nonce}
}

// note takes the response to one of the call's requests, which is own if that was about the call's account.
func (c *call) note(resp *api.Response, own bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest = max(c.latest, resp.Timestamp)
	if own && resp.Error.GetCode() == api.Code_CODE_OLDER_EPOCH {
		c.behind = resp.Error
	}
	if results := resp.Result.GetResults(); c.op.GetPosts() != nil && resp.Error.GetIdUnixMilli() != 0 {
		c.untimely = resp.Error
	} else if len(results) == 1 && results[0].Posted.GetAdded() > 0 {
		c.posted = true
	}
	if s := &c.source; own && resp.RangeId != 0 {
		s.RangeId, s.NodeId, s.LeaseSequence, s.RecoveryEpoch = resp.RangeId, resp.NodeId, resp.LeaseSequence, resp.RecoveryEpoch
		if s.Revision = max(s.Revision, resp.Revision); resp.EpochSpan != nil {
			s.EpochSpan = resp.EpochSpan
		}
	}
}

// respond answers in the name of the account's holder, so that the caller sends its next call there.
func (c *call) respond(result *api.OpResult, failure *api.Error) *api.Response {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.source
	if failure != nil && c.behind != nil && s.RangeId == 0 {
		failure = c.behind
	} else if failure != nil && c.untimely != nil && !c.posted {
		failure = c.untimely // A caller that has made no other attempt then takes a new ID.
	}
	resp := &api.Response{
		Error: failure, Timestamp: c.latest, Revision: s.Revision,
		RangeId: s.RangeId, NodeId: s.NodeId, LeaseSequence: s.LeaseSequence, RecoveryEpoch: s.RecoveryEpoch,
	}
	if c.wantsSpan || s.EpochSpan.GetEpoch() > c.epoch {
		resp.EpochSpan = s.EpochSpan
	}
	if result != nil {
		resp.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}
	}
	return resp
}
