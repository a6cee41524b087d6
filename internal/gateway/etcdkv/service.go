// Package etcdkv serves etcd's v3 KV API by translating each call into batches.
//
// A call gets etcd's answer, etcd's error, or a refusal that says what we cannot
// honour. It differs from etcd in that revisions are comparable only within a key
// group, and that a plain DeleteRange goes range by range. A write that
// may have happened fails with codes.DataLoss, and with no other code.
package etcdkv

import (
	"cmp"
	"context"
	"hash/fnv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/base/ranges"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// Backend is the node's own KV service for users, which bounds, routes and
// retries each request.
type Backend interface {
	Do(context.Context, *api.Request) (*api.Response, error)
	Locate(context.Context, *api.LocateRequest) (*api.LocateResponse, error)
}

// Register adds etcd's services to a node's server.
func Register(server grpc.ServiceRegistrar, backend Backend, follow Follow, controller *admission.Controller, writes *Interrupter, cluster string, node ranges.NodeID) {
	id := fnv.New64a()
	id.Write([]byte(cluster))
	s := &service{backend: backend, controller: controller, writes: writes, cluster: id.Sum64(), member: uint64(node)}
	pb.RegisterKVServer(server, s)
	pb.RegisterMaintenanceServer(server, maintenance{header: s.header(0)})
	pb.RegisterWatchServer(server, watches{service: s, follow: follow})
	pb.RegisterLeaseServer(server, keyLeases{})
}

type service struct {
	pb.UnimplementedKVServer
	backend         Backend
	cluster, member uint64
	// controller counts the memory of calls that read more than one page.
	controller *admission.Controller
	writes     *Interrupter
}

func (s *service) header(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: s.cluster, MemberId: s.member, Revision: revision}
}

// earliest combines the revisions of the ranges behind one answer, where 0 is none. Clients watch
// a key from its answer's revision on, and would miss events if that were above its own range's.
func earliest(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// run returns a response with a result, or an error for etcd's clients.
func (s *service) run(ctx context.Context, b *api.Batch) (*api.Response, error) {
	resp, err := s.backend.Do(ctx, &api.Request{Batch: b, WantRevision: true})
	switch {
	case err != nil:
		return nil, unknownOutcome(err.Error())
	case resp.Error != nil:
		return nil, failure(resp.Error)
	}
	return resp, nil
}

// answer is the result of a batch of one operation.
type answer struct {
	*api.OpResult
	rangeRevision
	// epoch is the range's recovery epoch, and lease the sequence of the lease under which it ran.
	epoch, lease uint64
}

// sameHistory reports whether no recovery can have come between two answers for the same keys. A
// recovery that had no epoch, as in release 0.2, shows only as a new lease.
func (a answer) sameHistory(b answer) bool {
	return a.epoch == b.epoch && (a.epoch != 0 || a.lease == b.lease)
}

func (s *service) runOne(ctx context.Context, op *api.Op) (answer, error) {
	resp, err := s.run(ctx, &api.Batch{ThenOps: []*api.Op{op}})
	if err != nil {
		return answer{}, err
	}
	return answer{resp.Result.Results[0], rangeRevision{resp.RangeId, resp.Revision}, resp.RecoveryEpoch, resp.LeaseSequence}, nil
}

func (s *service) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	if err := checkPut(r); err != nil {
		return nil, err
	}
	if err := checkSize(&pb.InternalRaftRequest{Put: r}); err != nil {
		return nil, err
	}
	op, err := putOp(r)
	if err != nil {
		return nil, err
	}
	ctx, end, err := s.writes.begin(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	got, err := s.runOne(ctx, op)
	if err != nil {
		return nil, err
	}
	return putResponse(got.OpResult, s.header(got.revision)), nil
}

func (s *service) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := checkTxn(r); err != nil {
		return nil, err
	}
	b, err := txnBatch(r)
	if err != nil {
		return nil, err
	}
	if len(b.Conditions) == 0 && len(b.ElseOps) == 0 {
		// A scan or range delete that is alone in its batch may cross groups and stop
		// part way. This branch never runs, and keeps the transaction whole.
		b.ElseOps = []*api.Op{nested(&api.Batch{})}
	}
	divided, err := batch.Divide(b)
	if err != nil {
		return nil, failure(&api.Error{Code: api.Code_CODE_INVALID, Message: err.Error()})
	}
	ctx, end, err := s.writes.begin(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	if divided != nil {
		return s.txnAcrossGroups(ctx, r, divided)
	}
	resp, err := s.run(ctx, b)
	if err != nil {
		return nil, err
	}
	txn := txnResponse(r, resp.Result, resp.Revision)
	txn.Header = s.header(resp.Revision)
	return txn, nil
}
